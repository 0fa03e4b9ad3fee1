// Entries for a spreadsheet, where text must stay text and amounts be numbers.
import type { Decision } from "../verify/decision.ts";
import { type Entry, outcomeOf, returnedOf } from "../verify/history.ts";
import { type Held, Holds } from "../verify/holds.ts";
import { instant } from "../verify/saved.ts";
import { toldOf } from "../verify/statement.ts";
import { localDate, majorUnits, OUTSIDE } from "../view/words.ts";
import type { Catalogue } from "./selection.ts";

type Row = Record<string, string | number>;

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
function cellsOf(catalogue: Catalogue, entry: Entry): Row {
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
    outcome: quoted(outcomeOf(entry) + (entry.outside ? ` (${OUTSIDE[entry.outside]})` : "")),
    returned_minor: returnedOf(entry) || '""',
    local_date: quoted(localDate(entry.window.sealedUtcMs)),
    paid: carriedOut(entry, "pay"),
    held: asText(),
    taken_back: carriedOut(entry, "clawback"),
    released: carriedOut(entry, "release"),
    replaces: asText(decision?.replaces),
  };
}

/** What the bank carried out of that kind, less any part that came back, so a column adds up. */
function carriedOut(entry: Entry, kind: Decision["kind"]): string {
  const decision = entry.opened?.decision;
  return decision?.kind === kind && outcomeOf(entry) === "paid" && !entry.outside
    ? majorUnits(Math.max(0, decision.amount_minor - returnedOf(entry)), decision.currency)
    : '""';
}

/** A hold that is paid out in another currency ends in a row of its own, so each currency adds up. */
function rowsOf(catalogue: Catalogue, entry: Entry, change?: Held): Row[] {
  const row = cellsOf(catalogue, entry);
  if (!change) return [row];
  const [currency, held] = [asText(change[0]), heldCell(change)];
  if (currency === row.currency) return [{ ...row, held }];
  const kept = ["sealed_at", "ref", "local_date"];
  const cells = Object.entries(row).map(([name, cell]) => [
    name,
    kept.includes(name) ? cell : asText(),
  ]);
  return [row, { ...Object.fromEntries(cells), kind: quoted("exchange"), currency, held }];
}

/** Below zero for what ends a hold, so the column adds up to what is still held. */
function heldCell([currency, minor]: Held): string {
  if (minor === null) return quoted("unknown");
  return (minor < 0n ? "-" : "") + majorUnits(Math.abs(Number(minor)), currency);
}

/** What the entries that were not chosen did to holds, so that the column still adds up. */
function otherRows(columns: string[], changes: Held[]): Row[] {
  const sums = new Map<string, bigint | null>();
  for (const [currency, minor] of changes) {
    const before = sums.has(currency) ? (sums.get(currency) ?? null) : 0n;
    sums.set(currency, before === null || minor === null ? null : before + minor);
  }
  return [...sums]
    .filter(([, minor]) => minor !== 0n)
    .map((sum) => ({
      ...Object.fromEntries(columns.map((name) => [name, asText()])),
      kind: quoted("other_decisions"),
      currency: asText(sum[0]),
      held: heldCell(sum),
    }));
}

/** Oldest first. There must be at least one entry. */
export function csvOf(catalogue: Catalogue, entries: Entry[]): string {
  const holds = new Holds();
  const chosen = new Set(entries);
  const unchosen: Held[] = [];
  const rows = [...catalogue.entries].reverse().flatMap((entry) => {
    const told = toldOf(entry);
    const change = told && holds.add(told);
    if (change && !chosen.has(entry)) unchosen.push(change);
    return chosen.has(entry) ? rowsOf(catalogue, entry, change) : [];
  });
  const columns = Object.keys(rows[0] ?? {});
  const lines = [
    columns.map(quoted),
    ...[...rows, ...otherRows(columns, unchosen)].map(Object.values),
  ];
  return BYTE_ORDER_MARK + lines.map((cells) => `${cells.join(",")}\r\n`).join("");
}
