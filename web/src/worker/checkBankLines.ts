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

/** One for each reference. */
export function findLines(pasted: string, statement: Statement): Line[] {
  const entries = new Map(
    entriesOf(statement).map((entry) => [`${entry.window.lane}-${entry.leaf.slot}`, entry]),
  );
  const entryAt = ({ lane, slot }: Reading) => entries.get(`${lane}-${slot}`);
  const lines = readBankLines(
    pasted,
    statement.genesis,
    (at) => !!entryAt(at),
    statement.board.status.lanes.length,
  );
  const byEntry = new Map<Entry, BankLine[]>();
  for (const line of lines)
    for (const entry of line.readings.flatMap((reading) => entryAt(reading) ?? []))
      byEntry.set(entry, [...(byEntry.get(entry) ?? []), line]);
  return lines.flatMap((line): Line | [] => {
    const [entry, ...others] = line.readings.flatMap((reading) => entryAt(reading) ?? []);
    if (!entry) return { text: line.text, fault: notListed(line, statement) };
    if (others.length > 0) return { text: line.text, fault: ambiguous(entry, statement) };
    const alike = byEntry.get(entry) ?? [];
    if (alike.length === 1) return { text: line.text, entry };
    if (line !== alike.find(({ readings }) => readings.length === 1)) return [];
    return { text: alike.map(({ text }) => text).join("\n"), fault: repeated(entry) };
  });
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
    "bad",
    "This reference is there more than once",
    decidedIn(entry),
    "It may be carried out only once. If this is one booking, paste its reference once. If your bank booked it twice, ask it why.",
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

function notListed({ readings, unknown }: BankLine, statement: Statement): Finding {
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
  const windowsAhead = ({ lane, slot }: Reading) =>
    Math.floor(slot / WINDOW_SIZE) + 1 - (historyOf(statement, lane)?.windows ?? 0);
  const secondsOld = Math.max(1, (Date.now() - statement.board.status.utcMs) / 1000);
  const mayBeNewer = (reading: Reading) =>
    windowsAhead(reading) > 0 &&
    (reading === shortest || windowsAhead(reading) <= secondsOld * MOST_WINDOWS_A_SECOND);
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
  return finding(
    "bad",
    "This line is not in your statement",
    "No decision about your account has this reference. Ask your bank why it acted, and whether this link is yours.",
    reference,
  );
}

/** Whether the bank carried it out, and none of it came back. */
export function standsPaid(entry: Entry): boolean {
  return !!entry.opened && outcomeOf(entry) === "paid" && returnedOf(entry) === 0;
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
  if (!standsPaid(entry)) return unpaid(entry, decided);
  if (!current) return notAskedAgain(decisionIn(decision));
  return booking
    ? finding("good", "What you entered is in your statement", decided)
    : finding("warn", "The reference is in your statement. Now compare the amount", decided);
}

function unpaid(entry: Entry, decided: string): Finding {
  const outcome = outcomeOf(entry);
  switch (outcome) {
    case "cancelled":
    case "rejected":
    case "recorded":
    case "not_sent":
      return finding(
        outcome === "not_sent" ? "warn" : "bad",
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
