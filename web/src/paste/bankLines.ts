// Finds the references in pasted lines of a bank statement. Their other text decides nothing.
import type { Genesis } from "../verify/board.ts";
import { findReferences, type Reading } from "./references.ts";

const CURRENCY = String.raw`(?:(?!TW)[A-Z]{3}\b|[A-Z]{0,2}\p{Sc}|[円元원]|zł|Kč|kr\b|Ft\b)`;
const SIDE = String.raw`(?:[CD]R\b|[CDHS](?=\s)|[+-](?=\s))`;
const PUNCTUATED = String.raw`\d+(?:[.,:/'’]\d+)+`;
const SYMBOL = String.raw`[\p{Sc}円元원]`;

/** An amount, date or time. In a table, one can stand between the halves of a wrapped reference. */
const OTHER_COLUMN = new RegExp(
  String.raw`(?<=\s)(?:\d{4}-\d\d-\d\d|[+-]?(?:(?:${CURRENCY} ?[+-]?)?${PUNCTUATED}(?: ?${CURRENCY})?|${SYMBOL}\d+|\d+${SYMBOL})(?: ?${SIDE})?)(?!\d)`,
  "gu",
);

/** The label of a SEPA field. A bank prints the reference in several fields of one booking. */
const SEPA_FIELD = /[A-Z]{4}\+/g;

/** How much of a row is kept on each side of its reference. */
const CHARACTERS_AROUND = 100;

export interface BankLine {
  /** Those that are known, or else every way to read the reference. */
  readings: Reading[];
  unknown?: string;
  /** The rows that the reference stands on, for the worker to read. */
  text: string;
  /** Whether it is in the same booking as the reference before it. */
  continues: boolean;
  /** Whether it breaks before its slot begins, so that those digits may be another column's. */
  broken: boolean;
}

/** @param known says whether a reading is in the statement, which settles where a reference ends */
export function readBankLines(
  pasted: string,
  genesis: Genesis,
  known: (reading: Reading) => boolean,
  lanes = genesis.lanes,
): BankLine[] {
  const text = pasted
    .normalize("NFKC")
    .replace(/\p{Cf}|\r/gu, "")
    .replace(/[\p{Pd}\u2212]/gu, "-");
  const bare = text.replace(OTHER_COLUMN, (column) => " ".repeat(column.length));
  let lastEnd: number | undefined;
  let bookingFields: string[] = [];
  return findReferences(bare, genesis, lanes).map(({ start, ...mention }) => {
    const found = mention.readings.filter(known);
    const readings = found.length > 0 ? found : mention.readings;
    const end = readings[0]?.end ?? start;
    const before = text.slice(Math.max(0, start - CHARACTERS_AROUND), start).split("\n");
    const after = text.slice(end, end + CHARACTERS_AROUND).split("\n");
    const between = text.slice(lastEnd, start);
    const field = between.match(SEPA_FIELD)?.at(-1);
    const continues = lastEnd !== undefined && staysInBooking(between, field, bookingFields);
    bookingFields = [...(continues ? bookingFields : []), ...(field ? [field] : [])];
    lastEnd = end;
    const written = text.slice(start, end);
    const row = before.at(-1) + written + after[0];
    return { ...mention, readings, text: row, continues, broken: /\s/.test(written) };
  });
}

/**
 * Only the labels of different fields show one booking, since a bank prints a reference in the same
 * fields each time. Without them, a table that was copied by columns looks no different.
 */
function staysInBooking(between: string, field: string | undefined, had: string[]): boolean {
  return !/\d/.test(between) && !!field && had.length > 0 && !had.includes(field);
}
