// Entries for a spreadsheet, where text must stay text and amounts be numbers.
import type { Decision } from "../verify/decision.ts";
import { type Entry, outcomeOf, returnedOf } from "../verify/history.ts";
import { instant } from "../verify/saved.ts";
import { localDate, majorUnits } from "../view/words.ts";
import type { Catalogue } from "./selection.ts";

/** Tells a spreadsheet that the file is UTF-8. */
const BYTE_ORDER_MARK = "\uFEFF";

/** What a spreadsheet could take for a formula, a number, a date or a truth value. */
const NOT_PLAIN_TEXT =
  /^(?:\P{L}|(?:true|false)$|(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\W*\d)/iu;

function quoted(text: string): string {
  return `"${text.replaceAll('"', '""')}"`;
}

/** The text, behind an apostrophe if a spreadsheet would otherwise make something else of it. */
function asText(text = ""): string {
  return quoted(NOT_PLAIN_TEXT.test(text) ? `'${text}` : text);
}

/** The columns of `tallyway statement --csv`. */
function cellsOf(catalogue: Catalogue, entry: Entry): Record<string, string | number> {
  const decision = entry.opened?.decision;
  return {
    sealed_at: quoted(instant(entry.window.sealedUtcMs)),
    kind: quoted(decision?.kind ?? "unreadable"),
    amount: decision ? majorUnits(decision.amount_minor, decision.currency) : "",
    amount_minor: decision?.amount_minor ?? "",
    currency: asText(decision?.currency),
    reason: asText(decision?.reason),
    id: asText(decision?.id),
    worker: asText(decision?.worker),
    payee_name: asText(decision?.payee_name),
    ref: asText(decision?.ref),
    bank: asText(decision?.bank),
    account: asText(decision?.account),
    reference: quoted(catalogue.referenceOf(entry)),
    lane: entry.window.lane,
    slot: entry.leaf.slot,
    ordinal: entry.leaf.ordinal,
    outcome: quoted(outcomeOf(entry)),
    returned_minor: returnedOf(entry) || '""',
    local_date: quoted(localDate(entry.window.sealedUtcMs)),
    paid: carriedOut(entry, "pay"),
    held: carriedOut(entry, "hold"),
    taken_back: carriedOut(entry, "clawback"),
    released: carriedOut(entry, "release"),
    replaces: asText(decision?.replaces),
  };
}

/** What the bank carried out of that kind, less any part that came back, so a column adds up. */
function carriedOut(entry: Entry, kind: Decision["kind"]): string {
  const decision = entry.opened?.decision;
  return decision?.kind === kind && outcomeOf(entry) === "paid"
    ? majorUnits(Math.max(0, decision.amount_minor - returnedOf(entry)), decision.currency)
    : '""';
}

/** Oldest first. There must be at least one entry. */
export function csvOf(catalogue: Catalogue, newestFirst: Entry[]): string {
  const rows = newestFirst.map((entry) => cellsOf(catalogue, entry)).reverse();
  const lines = [Object.keys(rows[0] ?? {}).map(quoted), ...rows.map(Object.values)];
  return BYTE_ORDER_MARK + lines.map((cells) => `${cells.join(",")}\r\n`).join("");
}
