// The list of decisions, and their totals.
import { referenceOf } from "../verify/board.ts";
import type { Decision } from "../verify/decision.ts";
import type { Entry } from "../verify/history.ts";
import { entriesOf, isUncounted, type Statement } from "../verify/statement.ts";
import { byId, element, fill } from "../view/dom.ts";
import { count, KINDS, money, when } from "../view/words.ts";

export function showEntries(statement: Statement): void {
  const entries = entriesOf(statement).reverse();
  const decisions = entries.flatMap((entry) => entry.opened?.decision ?? []);
  const [newest] = decisions;
  fill(
    byId("account"),
    newest
      ? `${count(entries.length, "decision")} about account ${newest.account} at ${newest.bank}, newest first`
      : "No decision about this account can be shown.",
  );
  fill(byId("totals"), ...totals(decisions));
  const rows = document.createDocumentFragment();
  for (const entry of entries) rows.append(row(statement, entry));
  fill(byId("entries"), rows);
}

function totals(decisions: Decision[]): HTMLElement[] {
  return Object.entries(KINDS).flatMap(([kind, label]) => {
    const sums = new Map<string, bigint>();
    for (const { currency, amount_minor } of decisions.filter(
      (decision) => decision.kind === kind,
    )) {
      sums.set(currency, (sums.get(currency) ?? 0n) + BigInt(amount_minor));
    }
    const amounts = [...sums].map(([currency, sum]) => element("dd", "", money(sum, currency)));
    return sums.size > 0
      ? element("div", "", element("dt", "", `${label} in all`), ...amounts)
      : [];
  });
}

function row(statement: Statement, entry: Entry): HTMLElement {
  const decision = entry.opened?.decision;
  const reference = referenceOf(statement.genesis, entry.window.lane, entry.leaf.slot);
  return element(
    "li",
    decision?.kind ?? "unreadable",
    element("span", "kind", decision ? KINDS[decision.kind] : "Unreadable"),
    element("span", "amount", decision && money(decision.amount_minor, decision.currency)),
    // bdi keeps a reason's right-to-left marks from reordering the amounts around it.
    !!decision?.reason && element("bdi", "reason", decision.reason),
    isUncounted(statement, entry) &&
      element("strong", "reason", "The operator left this out of your count."),
    element(
      "span",
      "detail",
      `${when(entry.window.sealedUtcMs)} · `,
      element("span", "reference", reference),
    ),
  );
}
