// References as banks print them: in any case, cut by spaces or line breaks, or without their dashes.
import { type Genesis, referenceOf } from "../verify/board.ts";

const PREFIX_LENGTH = 8;
const MAX_DIGITS = 18;
const FOREIGN = /TW[0-9A-F]{6}\s*-\s*\d{1,2}\s*-\s*\d+/gi;

/** One way to read a reference, and where it would end. */
export interface Reading {
  lane: number;
  slot: number;
  end: number;
}

export interface Mention {
  start: number;
  /** The shortest first. Digits after a space may be the rest of the slot, or something else. */
  readings: Reading[];
  /** Set for a reference that cannot be this deployment's. */
  unknown?: string;
}

export function findReferences(text: string, genesis: Genesis, lanes = genesis.lanes): Mention[] {
  const prefix = [...referenceOf(genesis, 0, 0).slice(0, PREFIX_LENGTH)].join(String.raw`[\s-]*`);
  const own = [...text.matchAll(new RegExp(prefix, "gi"))].map((found): Mention => {
    const readings = readingsAt(text, found.index + found[0].length, lanes);
    const written = /^\S{0,40}/.exec(text.slice(found.index))?.[0] ?? "";
    return { start: found.index, readings, ...(readings.length === 0 && { unknown: written }) };
  });
  const foreign = [...text.matchAll(FOREIGN)]
    .filter((found) => !own.some(({ start }) => start === found.index))
    .map((found) => ({ start: found.index, readings: [], unknown: found[0] }));
  return [...own, ...foreign].sort((a, b) => a.start - b.start);
}

function readingsAt(text: string, start: number, lanes: number): Reading[] {
  const piece = /([\s-]*)(\d+)/y;
  piece.lastIndex = start;
  const readings: Reading[] = [];
  let written = "";
  for (
    let found = piece.exec(text);
    found && written.length < MAX_DIGITS;
    found = piece.exec(text)
  ) {
    const [, gap = "", digits] = found;
    // Once the slot has begun, a dash is a hyphen only at the end of a line.
    const dash = gap.includes("-") && written !== "";
    if (dash && written.includes("-") && !/^-\s*\n/.test(gap)) break;
    written += (dash && !written.includes("-") ? "-" : "") + digits;
    for (const pattern of [/^(\d\d?)-(\d+)$/, /^(\d)(\d+)$/, /^([1-9]\d)(\d+)$/]) {
      const [, lane, slot] = (pattern.exec(written) ?? []).map(Number);
      if (lane !== undefined && lane < lanes && slot !== undefined && Number.isSafeInteger(slot))
        readings.push({ lane, slot, end: piece.lastIndex });
    }
  }
  return readings;
}
