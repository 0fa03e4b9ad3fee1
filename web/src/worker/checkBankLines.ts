// Checking the lines of a bank statement against the statement.
import { type BankLine, readBankLines } from "../paste/bankLines.ts";
import { findReferences, type Reading } from "../paste/references.ts";
import { MAX_LANES, referenceOf } from "../verify/board.ts";
import type { Decision } from "../verify/decision.ts";
import { type Entry, outcomeOf, returnedOf } from "../verify/history.ts";
import { WINDOW_SIZE } from "../verify/merkle.ts";
import { entriesOf, historyOf, type Statement, verdictOn } from "../verify/statement.ts";
import type { Tone } from "../view/dom.ts";
import { describe, entryWords } from "../view/words.ts";
import { type Booking, differenceOf, directionOf } from "./booking.ts";

/** No lane seals windows faster than the board makes blocks. */
const MOST_WINDOWS_A_SECOND = 20;

export interface Finding {
  tone: Tone;
  title: string;
  sentences: string[];
  /** Whether a newer statement may list it. */
  mayBeNewer?: boolean;
}

/** A pasted line that names one decision, once, or else why it does not. */
export type Line = { text: string } & ({ entry: Entry } | { fault: Finding });

export function finding(tone: Tone, title: string, ...sentences: string[]): Finding {
  return { tone, title, sentences };
}

/** For a decision that stood as carried out when the statement was made. */
export function notAskedAgain(decided: string): Finding {
  return finding(
    "warn",
    "What became of this could not be checked just now",
    decided,
    "It is in your statement as carried out, but the money may have come back since. Open your link with a working connection, and try again. If it stays so, check your phone's clock.",
  );
}

/**
 * One for each booking.
 * @param justFetched whether the statement was fetched after the text was pasted
 * @param others the further parts of a joint statement
 */
export function findLines(
  pasted: string,
  statement: Statement,
  justFetched = false,
  others: Statement[] = [],
): Line[] {
  const entries = new Map(
    entriesOf(statement, ...others).map((entry) => [
      `${entry.window.lane}-${entry.leaf.slot}`,
      entry,
    ]),
  );
  const entryAt = ({ lane, slot }: Reading) => entries.get(`${lane}-${slot}`);
  const lines = readBankLines(
    pasted,
    statement.genesis,
    (at) => !!entryAt(at),
    statement.board.status.lanes.length,
  ).filter((line, at, all) => !(line.continues && isSameReference(line, all[at - 1])));
  const byEntry = new Map<Entry, BankLine[]>();
  for (const line of lines)
    for (const entry of line.readings.flatMap((reading) => entryAt(reading) ?? []))
      byEntry.set(entry, [...(byEntry.get(entry) ?? []), line]);
  return lines.flatMap((line): Line | [] => {
    const [entry, ...rivals] = line.readings.flatMap((reading) => entryAt(reading) ?? []);
    if (!entry) {
      const faults = [statement, ...others].map((each) => notListed(line, each, justFetched));
      // It is proved absent only if it is from every part.
      return { text: line.text, fault: faults.reduce((a, b) => (a.tone === "bad" ? b : a)) };
    }
    if (rivals.length > 0) return { text: line.text, fault: ambiguous(entry, statement) };
    const alike = byEntry.get(entry) ?? [];
    if (alike.length === 1) return { text: line.text, entry };
    if (line !== alike.find(({ readings }) => readings.length === 1)) return [];
    return { text: alike.map(({ text }) => text).join("\n"), fault: repeated(entry) };
  });
}

function isSameReference({ readings }: BankLine, other: BankLine | undefined): boolean {
  const named = (each: Reading[] = []) => each.map(({ lane, slot }) => `${lane}-${slot}`).join();
  return readings.length > 0 && named(readings) === named(other?.readings);
}

function ambiguous({ window, leaf }: Entry, { genesis }: Statement): Finding {
  return finding(
    "warn",
    "This reference can be read in two ways",
    `It is ${referenceOf(genesis, window.lane, leaf.slot)}, or that with the digits which follow. Paste the reference alone, with no space in it.`,
  );
}

function repeated(entry: Entry): Finding {
  return finding(
    "warn",
    "This reference is there more than once",
    decidedIn(entry),
    "It may be carried out only once. If this is one booking, or a booking and its return, paste one line. If your bank booked it twice in one direction, ask it why.",
  );
}

function decidedIn(entry: Entry): string {
  const decision = entry.opened?.decision;
  return decision
    ? `${decisionIn(decision)} ${entryWords(entry).meaning}`
    : "The decision cannot be read.";
}

function decisionIn(decision: Decision): string {
  const way = directionOf(decision) === "in" ? "into" : "out of";
  return `The platform decided: ${describe(decision)}, which is money ${way} your account.`;
}

/** Whether a slot from `from` up to `to` is written as `slot` with further digits. */
function isStartOfOneIn(slot: number, from: number, to: number): boolean {
  for (let scale = 10; slot > 0 && slot * scale < to; scale *= 10)
    if ((slot + 1) * scale > from) return from < to;
  return false;
}

/** The slots of a lane that may have been paid, and are too new for the statement. */
function newerSlots(statement: Statement, lane: number, justFetched: boolean): [number, number] {
  const { utcMs, lanes } = statement.board.status;
  const secondsOld = justFetched ? 0 : Math.max(1, (Date.now() - utcMs) / 1000);
  const reserved = (lanes[lane]?.records.size ?? 0) + (lanes[lane]?.open.length ?? 0);
  return [
    (historyOf(statement, lane)?.windows ?? 0) * WINDOW_SIZE,
    (reserved + secondsOld * MOST_WINDOWS_A_SECOND) * WINDOW_SIZE,
  ];
}

function notListed(
  { readings, unknown, broken }: BankLine,
  statement: Statement,
  justFetched: boolean,
): Finding {
  const [shortest] = readings;
  if (!shortest)
    return {
      ...finding(
        "warn",
        "This reference is from somewhere else",
        `${unknown} was mistyped or cut short, or it comes from another platform's log.`,
      ),
      // Its lane may have been added since.
      mayBeNewer: findReferences(unknown ?? "", statement.genesis, MAX_LANES).some(
        (mention) => mention.readings.length > 0,
      ),
    };
  const reference = referenceOf(statement.genesis, shortest.lane, shortest.slot);
  const mayBeNewer = (reading: Reading) => {
    const { lane, slot } = reading;
    const [from, to] = newerSlots(statement, lane, justFetched);
    return (slot >= from && (reading === shortest || slot < to)) || isStartOfOneIn(slot, from, to);
  };
  const mayBeCut = ({ lane, slot }: Reading) =>
    historyOf(statement, lane)?.entries.some(({ leaf }) =>
      isStartOfOneIn(slot, leaf.slot, leaf.slot + 1),
    );
  if (readings.some(mayBeCut))
    return {
      ...finding(
        "warn",
        "This reference may be cut short",
        "A longer one in your statement begins like it. Paste the whole reference alone, with no space in it. If your bank shows no more of it, look for the amount in the list.",
        reference,
      ),
      mayBeNewer: readings.some(mayBeNewer),
    };
  if (readings.some(mayBeNewer) || !verdictOn(statement).whole)
    return {
      ...finding(
        "warn",
        "This line is not shown yet",
        "It is newer than this statement, among what is missing, or mistyped. Check again in a minute.",
        reference,
      ),
      mayBeNewer: readings.some(mayBeNewer),
    };
  const mayRunOn = historyOf(statement, shortest.lane)?.entries.some(({ leaf }) =>
    isStartOfOneIn(leaf.slot, shortest.slot, shortest.slot + 1),
  );
  if (broken || mayRunOn)
    return finding(
      "warn",
      "This reference could not be read whole",
      "An amount or a date may have run into it. Paste the reference alone, with no space in it. If this is all of it, it is not in your statement, so ask your bank why it acted.",
      reference,
    );
  return finding(
    "bad",
    "This line is not in your statement",
    "No decision about your account has this reference. Ask your bank why it acted, and whether this link is yours.",
    reference,
  );
}

/** Whether the bank carried it out, and none of it came back. */
export function standsPaid(entry: Entry): boolean {
  return !!entry.opened && !entry.outside && outcomeOf(entry) === "paid" && returnedOf(entry) === 0;
}

/** @param current whether the entry's outcome has just been fetched */
export function judgeLine(entry: Entry, booking: Booking | undefined, current: boolean): Finding {
  const decision = entry.opened?.decision;
  if (!decision)
    return finding(
      "bad",
      "This line's decision cannot be read",
      "No bank may act on such a decision. Ask your bank why it did.",
    );
  const decided = decidedIn(entry);
  const difference = booking && differenceOf(booking, decision);
  if (difference)
    return finding("bad", difference, decided, "If you entered it rightly, ask your bank why.");
  if (entry.outside === "mirror")
    return finding("warn", "This was handled outside Tallyway", decided);
  if (entry.outside) return finding("warn", "No bank is known to have confirmed this", decided);
  if (!standsPaid(entry)) return unpaid(entry, decided, !!booking && current);
  if (!current) return notAskedAgain(decisionIn(decision));
  return booking
    ? finding("good", "What you entered is in your statement", decided)
    : finding("warn", "The reference is in your statement. Now compare the amount", decided);
}

/** Whether the worker may say what their bank booked for it. */
export function takesBooking(entry: Entry): boolean {
  const neverBooked = ["cancelled", "rejected", "recorded"].includes(outcomeOf(entry));
  return standsPaid(entry) || (neverBooked && !!entry.opened && !entry.outside);
}

/** @param booked whether the worker says that their bank booked it. An email has its reference too. */
function unpaid(entry: Entry, decided: string, booked: boolean): Finding {
  const outcome = outcomeOf(entry);
  switch (outcome) {
    case "cancelled":
    case "rejected":
    case "recorded":
      return booked
        ? finding(
            "bad",
            "This should not be on your bank statement",
            decided,
            "Ask your bank why it acted.",
          )
        : finding(
            "warn",
            "No money moved for this",
            decided,
            "If your bank did book it, enter what it booked.",
          );
    case "not_sent":
      return finding(
        "warn",
        "This should not be on your bank statement",
        decided,
        "Check again in a minute. If it stays so, ask your bank why it acted.",
      );
    case "returned":
      return finding("warn", "This money came back", decided);
    case "paid":
      return finding("warn", "Part of this money came back", decided);
    case "at_bank":
    case "in_doubt":
    case "unknown":
      return finding("warn", "This is not known to be carried out", decided, "Check again later.");
  }
}
