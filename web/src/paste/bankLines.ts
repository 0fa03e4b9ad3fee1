// Splits pasted text into the lines of a bank statement: each reference with its amounts.
import type { Genesis } from "../verify/board.ts";
import { type Amount, findAmounts } from "./amounts.ts";
import { hasWholeNumber } from "./marks.ts";
import { findReferences, type Reading } from "./references.ts";

const DATE_OR_TIME =
  /(?<![A-Z\d.,-])(?:\d{4}-\d\d-\d\d(?:T[\d:.]+Z?)?|\d\d?([./-])\d\d?\1(?:\d{4}|\d\d)|\d\d\.\d\d\.(?=\s)|\d\d?:\d\d(?::\d\d)?)(?!\d)/g;

/** Stands for the digits of a line's amount. */
export const AMOUNT = "\ufffc";

export interface BankLine {
  start: number;
  end: number;
  /** Those that are known, or else every way to read the reference. */
  readings: Reading[];
  unknown?: string;
  amounts: Amount[];
  /** The text of its rows, and of those around it that may belong to it. */
  words: string;
  /** The same as it was written, with its amounts marked, and a slash for each date, reference or other amount. */
  context: string;
  /** A whole number on another row may be the amount that was booked. */
  unsure: boolean;
}

export interface BankLines {
  lines: BankLine[];
  /** The rows of the text that have an amount and belong to no reference. */
  unreferenced: string[];
}

interface Span {
  start: number;
  end: number;
}

function blanked(text: string, spans: Span[], blank = " "): string {
  const units = text.split("");
  for (const { start, end } of spans)
    for (let at = start; at < end; at++) if (units[at] !== "\n") units[at] = blank;
  return units.join("");
}

/** @param known says whether a reading is in the statement, which settles where a reference ends */
export function readBankLines(
  pasted: string,
  genesis: Genesis,
  known: (reading: Reading) => boolean,
  lanes = genesis.lanes,
): BankLines {
  const written = pasted
    // A space that does not break is a thousands separator beyond doubt.
    .replace(/(?<=\d)[\u00a0\u202f\u2019](?=\d{3}(?!\d)[.,]\d)/g, "'")
    .normalize("NFKC")
    .replace(/\p{Cf}|\r/gu, "")
    .replace(/[\p{Pd}\u2212]/gu, "-")
    // So that each letter keeps its place in capitals.
    .replace(/\p{L}/gu, (letter) => {
      const capital = letter.toUpperCase();
      return capital.length === letter.length ? letter : capital.toLowerCase();
    });
  const text = written.toUpperCase();
  const undated = text.replace(DATE_OR_TIME, (date) => " ".repeat(date.length));
  // In a table, the amount's column can stand between the two halves of a wrapped reference.
  const columns = findAmounts(undated).filter(
    ({ start, number }) => /\s/.test(undated[start - 1] ?? " ") && /^[^ ]*[.,]\d\d$/.test(number),
  );
  const bare = blanked(undated, columns);
  const lines = findReferences(bare, genesis, lanes).map((mention): BankLine => {
    const found = mention.readings.filter(known);
    const readings = found.length > 0 ? found : mention.readings;
    const end = readings[0]?.end ?? mention.start + (mention.unknown?.length ?? 0);
    return { ...mention, readings, end, amounts: [], words: "", context: "", unsure: false };
  });
  const unnamed = withoutReferences(undated, bare, lines);
  const amounts = findAmounts(unnamed);
  const words = blanked(unnamed, amounts);
  const left = assign(
    words,
    lines,
    amounts.filter((amount) => !amount.balance),
  );
  const others = left.map((amount) => rowsOf(text, amount));
  addSurroundings(words, lines, others);
  addContexts(slashed(written, unnamed), lines, amounts, others);
  const rows = others.map(({ start, end }) => text.slice(start, end).trim());
  return { lines: withoutEchoes(text, lines), unreferenced: [...new Set(rows)] };
}

/** Blanks the references' own characters, and keeps any column that stands inside one. */
function withoutReferences(text: string, bare: string, lines: BankLine[]): string {
  const rest = blanked(text, lines);
  return text
    .split("")
    .map((unit, at) => (bare[at] === " " ? unit : rest[at]))
    .join("");
}

function rowsOf(text: string, { start, end }: Span): Span {
  const after = text.indexOf("\n", end);
  return { start: text.lastIndexOf("\n", start) + 1, end: after < 0 ? text.length : after };
}

function within(outer: Span, inner: Span): boolean {
  return inner.start >= outer.start && inner.start < outer.end;
}

/** A row between two references may belong to either, unless it is one of the other bookings. */
function addSurroundings(words: string, lines: BankLine[], others: Span[]): void {
  const around = blanked(words, others);
  for (const [at, line] of lines.entries()) {
    const rows = rowsOf(words, line);
    const [previous, next] = [lines[at - 1], lines[at + 1]];
    line.words = [
      around.slice(previous ? rowsOf(words, previous).end : 0, rows.start),
      words.slice(rows.start, rows.end),
      around.slice(rows.end, next && rowsOf(words, next).start),
    ].join("");
    const borrowed = line.amounts.some((amount) => !within(rows, amount));
    line.unsure ||= borrowed && hasWholeNumber(line.words);
  }
}

/** The text, with a slash wherever `blank` lacks one of its characters. */
function slashed(text: string, blank: string): string {
  return text.replace(/[^ ]/g, (unit, at: number) => (blank[at] === " " ? "/" : unit));
}

function addContexts(text: string, lines: BankLine[], amounts: Amount[], others: Span[]): void {
  const around = blanked(text, [...amounts, ...others], "/");
  for (const [at, line] of lines.entries()) {
    const rows = rowsOf(text, line);
    const [previous, next] = [lines[at - 1], lines[at + 1]];
    let from = Math.min(rows.start, previous ? rowsOf(text, previous).end : 0);
    for (const { start, end, number } of line.amounts) {
      line.context += around.slice(from, start) + text.slice(start, end).replace(number, AMOUNT);
      from = end;
    }
    const to = Math.max(rows.end, next ? rowsOf(text, next).start : text.length);
    line.context += around.slice(from, to);
  }
}

/**
 * Gives each amount to its reference, and returns those that have none.
 * @param text with amounts, references and dates blanked out
 */
function assign(text: string, lines: BankLine[], amounts: Amount[]): Amount[] {
  const free = new Set(amounts);
  const give = (line: BankLine, span: Span) => {
    line.amounts = [...free].filter((amount) => within(span, amount));
    for (const amount of line.amounts) free.delete(amount);
  };
  for (const [at, line] of lines.entries()) {
    const rows = rowsOf(text, line);
    const shared = [lines[at - 1], lines[at + 1]].some((other) => other && within(rows, other));
    if (shared) continue;
    give(line, rows);
    line.unsure = line.amounts.length === 0 && hasWholeNumber(text.slice(rows.start, rows.end));
  }
  // The rest have their amounts on other rows: all before them, or all after.
  const waiting = lines.filter((line) => line.amounts.length === 0);
  const before = [...free].some((amount) => amount.start < (waiting[0]?.start ?? 0));
  const after = [...free].some((amount) => amount.start > (waiting.at(-1)?.start ?? Infinity));
  for (const line of waiting) {
    if (before && after && waiting.length > 1) break;
    if (line.unsure) continue;
    const at = lines.indexOf(line);
    give(line, {
      start: before ? (lines[at - 1]?.end ?? 0) : line.start,
      end: after ? (lines[at + 1]?.start ?? text.length) : line.end,
    });
  }
  return [...free];
}

/** Banks often print a reference twice in one booking. Twice with an amount each is two bookings. */
function withoutEchoes(text: string, lines: BankLine[]): BankLine[] {
  const nameOf = ({ readings: [first], start, end }: BankLine) =>
    first ? `${first.lane}-${first.slot}` : text.slice(start, end);
  const seen = new Map(
    lines.filter((line) => line.amounts.length > 0).map((line) => [nameOf(line), line]),
  );
  return lines.filter((line) => {
    const original = line.amounts.length === 0 ? seen.get(nameOf(line)) : undefined;
    if (original) {
      if (original.words !== line.words) original.words += `\n${line.words}`;
      original.unsure ||= line.unsure;
    } else seen.set(nameOf(line), line);
    return !original;
  });
}
