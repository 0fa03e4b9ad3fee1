// Finds the references in pasted lines of a bank statement. Their other text decides nothing.
import type { Genesis } from "../verify/board.ts";
import { findReferences, type Reading } from "./references.ts";

/** An amount, date or time. In a table, one can stand between the halves of a wrapped reference. */
const OTHER_COLUMN =
  /(?<=\s)(?:\d{4}-\d\d-\d\d|[+-]?\d+(?:[.,:/']\d+)+(?: ?(?:(?!TW)[A-Z]{3}\b|\p{Sc}))?)(?!\d)/gu;

/** How much of a row is kept on each side of its reference. */
const CHARACTERS_AROUND = 100;

export interface BankLine {
  /** Those that are known, or else every way to read the reference. */
  readings: Reading[];
  unknown?: string;
  /** The rows that the reference stands on, for the worker to read. */
  text: string;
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
  return findReferences(bare, genesis, lanes).map(({ start, ...mention }) => {
    const found = mention.readings.filter(known);
    const readings = found.length > 0 ? found : mention.readings;
    const end = readings[0]?.end ?? start;
    const before = text.slice(Math.max(0, start - CHARACTERS_AROUND), start).split("\n");
    const after = text.slice(end, end + CHARACTERS_AROUND).split("\n");
    return { ...mention, readings, text: before.at(-1) + text.slice(start, end) + after[0] };
  });
}
