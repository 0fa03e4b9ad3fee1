// What the bank carried out, and apart from it what it did not.
import { KIND_CODES } from "../verify/decision.ts";
import type { Entry } from "../verify/history.ts";
import type { Held } from "../verify/holds.ts";
import { type Total, totalsOf } from "../verify/statement.ts";
import { type Child, element } from "../view/dom.ts";
import { byCaveat, KINDS, money, outcomeWords } from "../view/words.ts";

const HEADINGS = {
  pay: "Paid to you",
  hold: "Held",
  clawback: "Taken back",
  release: "Released to you",
};

/**
 * What is still held is of the whole statement, also beside a `selection` of its entries.
 * @param takesOfHold whether an entry is a recorded claw-back of a hold, which leaves no debt
 */
export function totalsView(
  all: Entry[],
  { heldAtMost, entries: everyEntry }: { heldAtMost: Held[]; entries: Entry[] },
  selection: boolean,
  takesOfHold: (entry: Entry) => boolean,
): Child[] {
  const entries = all.filter(({ outside }) => !outside);
  const totals = totalsOf(entries);
  const recordedHolds = totals.filter(
    ({ kind, outcome }) => kind === "hold" && outcome === "recorded",
  );
  const holds = everyEntry.filter(
    ({ opened }) => opened?.decision.kind === "hold" && heldAtMost.length > 0,
  );
  const fromHolds = new Set(entries.filter(takesOfHold));
  const figures = KIND_CODES.flatMap((kind) => {
    const ofKind = totals.filter((total) => total.kind === kind);
    const currencies = [...new Set(ofKind.map((total) => total.currency))];
    const paid = new Set(currencies.map((currency) => paidIn(currency, ofKind)));
    const sums = [...paid].map((sum) => element("dd", "", sum));
    return sums.length > 0 ? element("div", "", element("dt", "", HEADINGS[kind]), ...sums) : [];
  });
  const rest = totalsOf(entries.filter((entry) => !fromHolds.has(entry))).filter(
    (total) => !isCounted(total),
  );
  const kept = totalsOf([...fromHolds]);
  const partsBack = totals.filter((total) => total.returnedMinor > 0);
  return [
    element("dl", "figures", ...figures),
    recordedHolds.length > 0 &&
      element(
        "p",
        "detail",
        `Of what was held, ${recordedHolds.map(({ amountMinor, currency }) => money(amountMinor, currency)).join(" and ")} was never sent to your account.`,
      ),
    ...heldAtMost.map(([currency, minor]) =>
      element(
        "p",
        "still-held",
        minor === null
          ? `It is not known how much ${currency} is still held.`
          : heldWords(minor, currency, selection),
      ),
    ),
    ...byCaveat(holds).map(([words]) =>
      element("p", "detail", `What is still held takes in holds ${words}.`),
    ),
    rest.length + partsBack.length + kept.length > 0 &&
      element(
        "table",
        "rest",
        element("caption", "", "Decided, but not counted above"),
        ...partsBack.map(partBackRow),
        ...kept.map((total) => restRow(total, "kept out of a hold")),
        ...rest.map((total) => restRow(total)),
      ),
    ...byCaveat(all).map(([words, some]) => outsideTable(words, totalsOf(some))),
  ];
}

function outsideTable(words: string, totals: Total[]): HTMLElement {
  return element(
    "table",
    "rest outside",
    element("caption", "", `Not counted above: ${words}`),
    ...totals.map((total) =>
      restRow(total, outcomeWords(total.outcome, total.kind).label.toLowerCase()),
    ),
    ...totals.filter((total) => total.returnedMinor > 0).map(partBackRow),
  );
}

/**
 * A payment to another account can end a hold, and no passbook opens both accounts. So the entries
 * prove only the most that is held.
 */
function heldWords(minor: bigint, currency: string, selection: boolean): string {
  const scope = selection ? ", over all your decisions" : "";
  const bound = minor > 0n ? ", less any of it that was paid to another account" : "";
  return `Still held: ${money(minor, currency)}${scope}${bound}`;
}

/** Money that a recorded hold holds was never sent, and is held all the same. */
function isCounted({ kind, outcome }: Total): boolean {
  return outcome === "paid" || (kind === "hold" && outcome === "recorded");
}

/** An unknown outcome may have been paid, so it must not pass for nothing. */
function paidIn(currency: string, totals: Total[]): string {
  const own = totals.filter((total) => total.currency === currency);
  const counted = own.filter(isCounted);
  const unknown = own.some((total) => total.outcome === "unknown");
  if (unknown && counted.length === 0) return "Not known";
  const net = counted.reduce((sum, total) => sum + total.amountMinor - total.returnedMinor, 0n);
  const kept = net > 0n ? net : 0n;
  return `${unknown ? "At least " : ""}${money(kept, currency)}`;
}

function partBackRow({ kind, returnedMinor, currency }: Total): HTMLElement {
  return element(
    "tr",
    "",
    element("td", "", `${KINDS[kind]}, parts that came back`),
    element("td", "", money(returnedMinor, currency)),
  );
}

function restRow(
  { kind, outcome, entries, amountMinor, currency }: Total,
  label = outcome === "recorded"
    ? "recorded as your debt"
    : outcomeWords(outcome, kind).label.toLowerCase(),
): HTMLElement {
  return element(
    "tr",
    "",
    element("td", "", `${KINDS[kind]}, ${label} (${entries.toLocaleString()})`),
    element("td", "", money(amountMinor, currency)),
  );
}
