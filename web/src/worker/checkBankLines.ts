// Checking the lines of a bank statement against the statement.
import { type Amount, equals } from "../paste/amounts.ts";
import { type BankLine, readBankLines } from "../paste/bankLines.ts";
import { unreadDirectionIn } from "../paste/direction.ts";
import { leftoverIn } from "../paste/leftovers.ts";
import { wordAgainst } from "../paste/marks.ts";
import { findReferences, type Reading } from "../paste/references.ts";
import { MAX_LANES, referenceOf } from "../verify/board.ts";
import type { Decision } from "../verify/decision.ts";
import { type Entry, outcomeOf, returnedOf } from "../verify/history.ts";
import { WINDOW_SIZE } from "../verify/merkle.ts";
import { entriesOf, historyOf, type Statement, verdictOn } from "../verify/statement.ts";
import type { Tone } from "../view/dom.ts";
import { count, describe, entryWords, money, outcomeWords } from "../view/words.ts";

/** No lane seals windows faster than the board makes blocks. */
const MOST_WINDOWS_A_SECOND = 20;

export interface Finding {
  tone: Tone;
  title: string;
  sentences: string[];
  entry?: Entry;
  /** Whether a newer statement may list it, or give it another outcome. */
  mayBeNewer?: boolean;
}

function finding(tone: Tone, title: string, ...sentences: string[]): Finding {
  return { tone, title, sentences };
}

/**
 * One finding for each line, and one for the lines that have no reference.
 * @param fresh whether the statement's outcomes are recent enough to vouch for a line
 */
export function checkBankLines(text: string, statement: Statement, fresh: boolean): Finding[] {
  const entries = new Map(
    entriesOf(statement).map((entry) => [`${entry.window.lane}-${entry.leaf.slot}`, entry]),
  );
  const entryAt = ({ lane, slot }: Reading) => entries.get(`${lane}-${slot}`);
  const { lines, unreferenced } = readBankLines(
    text,
    statement.genesis,
    (at) => !!entryAt(at),
    statement.board.status.lanes.length,
  );
  const booked = new Set<Entry>();
  const findings = lines.map((line) => {
    const [entry, ...others] = line.readings.flatMap((reading) => entryAt(reading) ?? []);
    if (!entry) return notListed(line, statement);
    const reference = referenceOf(statement.genesis, entry.window.lane, entry.leaf.slot);
    if (others.length > 0)
      return finding(
        "warn",
        "This reference can be read in two ways",
        `It is ${reference}, or that with the digits which follow. Take out any space inside it, put a comma after it, and check again.`,
      );
    const found = compare(line, entry, booked.has(entry), fresh);
    booked.add(entry);
    return { ...found, sentences: [...found.sentences, reference], entry };
  });
  if (unreferenced.length > 0 && lines.length > 0)
    findings.push(
      finding(
        "warn",
        `${count(unreferenced.length, "line")} with no reference`,
        "Whatever the platform pays or takes carries a reference that starts with TW. If one of these is from the platform, ask your bank why it acted.",
        ...unreferenced,
      ),
    );
  return findings;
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

function compare(line: BankLine, entry: Entry, again: boolean, fresh: boolean): Finding {
  const { amounts, words, unsure } = line;
  const decision = entry.opened?.decision;
  if (!decision)
    return finding(
      "bad",
      "This line's decision cannot be read",
      "No bank may act on such a decision. Ask your bank why it did.",
    );
  const outcome = outcomeOf(entry);
  const decided = `The platform decided: ${describe(decision)}.`;
  const fits = amounts.map((amount) => equals(amount, decision.amount_minor, decision.currency));
  const shown = amounts
    .map(({ number, currency }) => `${number} ${currency ?? ""}`.trim())
    .join(" and ");
  const matching = amounts[fits.indexOf("yes")];
  const showsPartBack = amounts.some(
    (amount) =>
      returnedOf(entry) > 0 && equals(amount, returnedOf(entry), decision.currency) !== "no",
  );
  if (amounts.length > 0 && fits.every((fit) => fit === "no") && !showsPartBack)
    return finding(
      "bad",
      "The amount is not the one decided",
      `The line shows ${shown}. ${decided}`,
      "Ask your bank about the difference.",
    );
  if (["cancelled", "rejected", "not_sent"].includes(outcome))
    return finding(
      outcome === "not_sent" ? "warn" : "bad",
      "This should not be on your bank statement",
      `${decided} ${outcomeWords(outcome, decision.kind).meaning}`,
      "Reload the page and check again. If it stays so, ask your bank why it acted.",
    );
  if (outcome === "returned")
    return finding(
      "warn",
      "This money came back",
      `${decided} ${outcomeWords(outcome, decision.kind).meaning}`,
    );
  if (showsPartBack)
    return finding(
      "warn",
      "Part of this money came back",
      `${decided} ${entryWords(entry).meaning}`,
    );
  if (matching && goesTheWrongWay(matching, decision))
    return finding(
      "bad",
      "The money went the other way",
      `The line shows money ${matching.direction === "out" ? "leaving" : "coming into"} your account. ${decided}`,
    );
  if (again)
    return finding(
      "bad",
      "This reference is on two lines",
      decided,
      "It may be carried out only once. Unless you pasted the line twice, ask your bank.",
    );
  const word = wordAgainst(words, decision.kind);
  if (word)
    return finding(
      "warn",
      "The reference is in your statement, but check it by hand",
      `The text says "${word}", so the money may have gone the other way, or been taken back. ${decided}`,
    );
  if (amounts.length === 0)
    return finding(
      "warn",
      "The reference is in your statement, but compare the amount",
      `No amount could be read for this line. ${decided}`,
    );
  if (unsure || fits.some((fit) => fit !== "yes"))
    return finding(
      "warn",
      "The reference is in your statement, but compare the amount",
      `The line shows ${shown}. Check that ${money(decision.amount_minor, decision.currency)} is what was booked, and not a balance or part of the text.`,
      decided,
    );
  const leftover = leftoverIn(line, decision);
  if (leftover)
    return finding(
      "warn",
      "The reference is in your statement, but check it by hand",
      `"${leftover}" stands with the amount, and may change what it means. ${decided}`,
    );
  const unread = unreadDirectionIn(line, decision);
  if (unread)
    return finding(
      "warn",
      "The reference is in your statement, but check it by hand",
      `The amount has no sign, and "${unread}" may say which way the money went. ${decided}`,
    );
  if (outcome === "unknown")
    return finding(
      "warn",
      "The amount is the one decided, but the outcome is not known",
      `${decided} The payment side did not say what became of it, so it may have been cancelled. Reload the page later, and check again.`,
    );
  const agreeing = fresh
    ? finding(
        "good",
        "This line is in your statement",
        `${describe(decision)}. The amount is the same.`,
        ...(returnedOf(entry) > 0 ? [entryWords(entry).meaning] : []),
      )
    : finding(
        "warn",
        "The amount is the one decided, but this statement is out of date",
        `${decided} The money may have come back since. Open your link, and check again.`,
      );
  return { ...agreeing, mayBeNewer: true };
}

/** Banks show a hold either way. */
function goesTheWrongWay({ direction }: Amount, { kind }: Decision): boolean {
  return (kind === "pay" && direction === "out") || (kind === "clawback" && direction === "in");
}
