// Checking whatever was pasted: every receipt in it, and every line of a bank statement.
import { findReceipts } from "../paste/receipts.ts";
import { findReferences } from "../paste/references.ts";
import { type Genesis, referenceOf, type Status } from "../verify/board.ts";
import type { Entry } from "../verify/history.ts";
import { latestStatus } from "../verify/moment.ts";
import {
  checkPublicPart,
  checkReceipt,
  NotSigned,
  type PublicPart,
  type PublicReceipt,
  type Receipt,
  Stray,
} from "../verify/receipt.ts";
import { findReceipt, type Statement } from "../verify/statement.ts";
import { Invalid, same, Unreadable } from "../verify/wire.ts";
import { button, type Child, card, element, fill } from "../view/dom.ts";
import { isStale } from "../view/standing.ts";
import { count, describe, entryWords, when } from "../view/words.ts";
import type { Booking } from "./booking.ts";
import { bookingForm } from "./bookingForm.ts";
import {
  type Finding,
  finding,
  findLines,
  judgeLine,
  type Line,
  notAskedAgain,
  standsPaid,
  takesBooking,
} from "./checkBankLines.ts";
import { failureCard } from "./verdict.ts";

/** Room for a year of a busy account's lines, and little enough to check at once on a phone. */
const MAX_PASTED_CHARACTERS = 200_000;

export interface Checking {
  genesis: Genesis;
  statement: Statement | undefined;
  /** The further parts of a joint statement. */
  others?: Statement[];
  /** Whether the statement was fetched after the text was pasted. */
  justFetched: boolean;
  /** The receipt in hand came with a private part that is not its own. */
  isAltered?: boolean;
  /** Fetches an entry's outcome again, and says whether that worked. */
  askAgain(entry: Entry): Promise<boolean>;
  /** The board's status of this moment, if it can be had. */
  currentStatus(): Promise<Status | undefined>;
  /** A button that shows its progress in `place`. */
  offerDemand(receipt: PublicReceipt, place: HTMLElement): Child;
  /** Is told of a receipt that the sealed log contradicts. */
  onBroken(receipt: Receipt): void;
  /** Is told that a newer statement may give another result. */
  onNewer(): void;
  showRow(entry: Entry): void;
}

export function checkCards(text: string, checking: Checking): HTMLElement[] {
  if (text.length > MAX_PASTED_CHARACTERS)
    return [
      card(
        "warn",
        "That is too much at once",
        "Nothing was checked. Paste it in parts of up to a thousand lines.",
      ),
    ];
  const { genesis, statement } = checking;
  const { receipts, altered, rest } = findReceipts(text);
  const cards = receipts.map((receipt) =>
    receiptPlace(receipt, { ...checking, isAltered: altered.includes(receipt) }),
  );
  if (statement) {
    const lines = findLines(rest, statement, checking.justFetched, checking.others);
    if (lines.some((line) => "fault" in line && line.fault.mayBeNewer)) checking.onNewer();
    cards.push(...lines.map((line) => linePlace(line, checking)));
  } else if (findReferences(rest, genesis).length > 0) {
    cards.push(
      card("warn", "Open your statement first", "A bank line is checked against your statement."),
    );
  }
  if (cards.length === 0)
    return [
      card(
        "warn",
        "Nothing to check here",
        "Paste a receipt, which starts with tw1, or a bank line with a reference that starts with TW.",
      ),
    ];
  return cards.length > 1 ? [summary(cards), ...cards] : cards;
}

/** What each result's entry had come to when it was drawn. */
const drawnFrom = new WeakMap<Element, { entry: Entry; meaning: string }>();

function about(entry: Entry, result: HTMLElement): HTMLElement {
  drawnFrom.set(result, { entry, meaning: entryWords(entry).meaning });
  return result;
}

/** Takes back each tick that has grown old, and each result whose outcome has changed. */
export function expireResults(results: HTMLElement): void {
  for (const result of results.querySelectorAll<HTMLElement>(".card:not(.wait)")) {
    const why = whyOutOfDate(result);
    const quote = result.querySelector(".quoted") ?? undefined;
    if (why)
      result.replaceWith(
        card("warn", "This result is out of date", `${why} Check it again.`, quote),
      );
  }
}

function whyOutOfDate(result: HTMLElement): string | undefined {
  const then = drawnFrom.get(result);
  const { tickedAt } = result.dataset;
  if (then && entryWords(then.entry).meaning !== then.meaning) return "Its outcome has changed.";
  return tickedAt && isStale({ utcMs: Number(tickedAt) })
    ? "The money may have come back since."
    : undefined;
}

/** @param quoted what the worker knows it by: their line, or the receipt's reference */
function findingCard({ tone, title, sentences }: Finding, quoted: string, ...more: Child[]) {
  const quote = element("p", "quoted", element("bdi", "", quoted));
  const made = card(tone, title, quote, ...sentences, ...more);
  if (tone === "good") made.dataset.tickedAt = String(Date.now());
  return made;
}

const ASKING = finding("wait", "Asking what became of it…");

function linePlace(line: Line, checking: Checking): HTMLElement {
  if ("fault" in line) return findingCard(line.fault, line.text);
  const { entry, text } = line;
  const result = element("div", "");
  const draw = (found: Finding) =>
    fill(result, about(entry, findingCard(found, text, rowLink(entry, checking))));
  let current = false;
  /** Counts the worker's steps, so that a late answer is not shown for values that have changed. */
  let step = 0;
  const compare = async (booking?: Booking) => {
    const own = ++step;
    draw(ASKING);
    current = await checking.askAgain(entry);
    if (own !== step) return;
    draw(judgeLine(entry, booking, current));
    form.hidden = !takesBooking(entry);
  };
  const drawAtOnce = (found: Finding) => {
    step++;
    draw(found);
  };
  const form = bookingForm({
    onEntered: compare,
    onRefused: (why) => drawAtOnce(finding("warn", "Nothing was compared", why)),
    onChanged: () => drawAtOnce(judgeLine(entry, undefined, current)),
  });
  form.hidden = true;
  compare();
  return element("div", "", result, form);
}

function rowLink(entry: Entry, checking: Checking): HTMLElement {
  const link = button("Show it in the list", () => checking.showRow(entry));
  link.className = "related";
  return link;
}

/** Follows the results as they come in and change. */
function summary(places: HTMLElement[]): HTMLElement {
  const line = element("p", "summary");
  const tally = () => {
    const ticked = places.filter((place) => place.querySelector(".card.good")).length;
    fill(
      line,
      `${count(places.length, "result")}, and ${ticked.toLocaleString()} with a tick. Lines with no reference are not checked.`,
    );
  };
  const observer = new MutationObserver(tally);
  for (const place of places) observer.observe(place, { childList: true, subtree: true });
  tally();
  return line;
}

/** The same, with the part of a joint statement that a receipt is about. */
function forReceipt({ leaf }: PublicReceipt, checking: Checking): Checking {
  const own = checking.others?.find(({ tag }) => same(tag, leaf.tag));
  return own ? { ...checking, statement: own } : checking;
}

function receiptPlace(text: string, checking: Checking): HTMLElement {
  const place = element("div", "");
  const askBoard = (...why: string[]) => {
    fill(place, card("warn", "This receipt is not checked yet", ...why, ASKING_THE_BOARD));
    checking.currentStatus().then((current) => current && draw(current, true));
  };
  const draw = (status: Status | undefined, isCurrent: boolean) => {
    const isSettled = (part: PublicPart) => isCurrent || showsSealed(status, part);
    try {
      const receipt = genuine(text, checking.genesis, status);
      const own = forReceipt(receipt, checking);
      if (own.statement && isNewer(receipt, own.statement)) checking.onNewer();
      if (isSettled(receipt.part)) showReceipt(receipt, own, place);
      else
        askBoard(
          `It says: ${contentOf(receipt)}.`,
          "Its signature is true, but its key may have been retired, or its lane may not exist.",
        );
    } catch (error) {
      if (error instanceof NotSigned && !isSettled(error.part)) {
        askBoard("It may be signed with a newer key than this page knows.");
        checking.onNewer();
      } else if (error instanceof Stray) showStray(error.receipt, checking, place);
      else if (error instanceof Unreadable) fill(place, unreadableCard());
      else if (error instanceof NotSigned) fill(place, notSignedCard());
      else fill(place, failureCard(error));
    }
  };
  draw(checking.statement && latestStatus(checking.statement), false);
  return place;
}

function genuine(text: string, genesis: Genesis, status?: Status): Receipt | PublicReceipt {
  let publicReceipt: PublicReceipt;
  try {
    publicReceipt = checkPublicPart(text, genesis, status);
  } catch (error) {
    const isGarbled = error instanceof Invalid && !(error instanceof NotSigned);
    throw isGarbled ? new Unreadable(error.message) : error;
  }
  return text.split(".").length === 2 ? publicReceipt : checkReceipt(text, genesis, status);
}

function unreadableCard(): HTMLElement {
  return card(
    "warn",
    "This receipt could not be read",
    "It is cut short or changed, so nothing was checked. Paste it whole, from tw1 to its last letter.",
  );
}

function notSignedCard(): HTMLElement {
  return card(
    "warn",
    "This is not this operator's receipt",
    "It was changed in copying, or somebody else made it. Do not rely on it. Paste it again from the original.",
  );
}

function isNewer(receipt: PublicReceipt, statement: Statement): boolean {
  const { sealed, expected } = findReceipt(statement, receipt);
  return same(statement.tag, receipt.leaf.tag) && !sealed && !expected;
}

const ASKING_THE_BOARD = "So the board must be asked. If this stays, try again later.";

/** A status settles which key signs a window once it shows that window as sealed. */
function showsSealed(status: Status | undefined, part: PublicPart): boolean {
  return part.header.window < (status?.lanes[part.lane]?.records.size ?? 0);
}

function contentOf(receipt: Receipt | PublicReceipt, sealed?: Entry): string {
  const decision = "decision" in receipt ? receipt.decision : sealed?.opened?.decision;
  return decision ? describe(decision) : "A decision whose details are not in this receipt";
}

function showStray(receipt: PublicReceipt, checking: Checking, place: HTMLElement): void {
  const demand = element("div", "");
  fill(demand, checking.offerDemand(receipt, demand));
  const found = card(
    "bad",
    "This receipt is false",
    "One of the operator's keys made it, for a place in the log where that key has no say. Nobody will pay it.",
    "Demand proof at once. That can cost the operator its bond.",
  );
  fill(place, found, demand);
}

function showReceipt(
  receipt: Receipt | PublicReceipt,
  checking: Checking,
  place: HTMLElement,
): void {
  const { part } = receipt;
  const { statement } = checking;
  const reference = referenceOf(checking.genesis, part.lane, part.slot);
  const { sealed, expected, broken } = statement ? findReceipt(statement, receipt) : {};
  const what = contentOf(receipt, sealed);
  // A demand shows only that it is sealed, so it has a place of its own beside the outcome.
  const [result, demand] = [element("div", ""), element("div", "")];
  fill(demand, checking.offerDemand(receipt, demand));
  fill(place, result, demand);
  if (sealed) {
    fill(result, findingCard(ASKING, reference));
    checking
      .askAgain(sealed)
      .then((current) =>
        fill(
          result,
          about(sealed, findingCard(judgeReceipt(what, sealed, current, checking), reference)),
        ),
      );
    return;
  }
  if (broken && "decision" in receipt) checking.onBroken(receipt);
  const isAnothers = statement && !same(statement.tag, receipt.leaf.tag);
  const [title, ...advice]: [string, ...string[]] = isAnothers
    ? ["This receipt is for another account", "Open that account's link to see what became of it."]
    : expected
      ? ["This receipt is not in your statement"]
      : ["Signed, but not yet proven", "If it is new, check it again in a minute."];
  const found = finding(
    broken ? "bad" : "warn",
    title,
    `The operator signed this: ${what}.`,
    ...advice,
    "A demand makes the operator prove that it recorded this, or lose its bond.",
  );
  fill(result, findingCard(found, reference));
}

/** @param current whether the entry's outcome has just been fetched */
function judgeReceipt(
  what: string,
  entry: Entry,
  current: boolean,
  { isAltered }: Checking,
): Finding {
  const decided = `${what}, sealed on ${when(entry.window.sealedUtcMs)}.`;
  if (isAltered)
    return finding(
      "warn",
      "The end of this receipt is cut short or changed",
      `Its beginning is true, and is for this in your statement: ${decided} ${entryWords(entry).meaning}`,
    );
  if (standsPaid(entry) && !current) return notAskedAgain(decided);
  return finding(
    standsPaid(entry) ? "good" : "warn",
    "This receipt is in your statement",
    `${decided} ${entryWords(entry).meaning}`,
    ...(current ? [] : ["That could not be checked just now, so it may have changed."]),
  );
}
