// Checking whatever was pasted: every receipt in it, and every line of a bank statement.
import { findReceipts } from "../paste/receipts.ts";
import { findReferences } from "../paste/references.ts";
import { type Genesis, referenceOf, type Status } from "../verify/board.ts";
import type { Entry } from "../verify/history.ts";
import { latestStatus } from "../verify/moment.ts";
import { checkReceipt, NotSigned, type Receipt } from "../verify/receipt.ts";
import { findReceipt, type Statement } from "../verify/statement.ts";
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
} from "./checkBankLines.ts";
import { failureCard } from "./verdict.ts";

/** Room for a year of a busy account's lines, and little enough to check at once on a phone. */
const MAX_PASTED_CHARACTERS = 200_000;

export interface Checking {
  genesis: Genesis;
  statement: Statement | undefined;
  /** Fetches an entry's outcome again, and says whether that worked. */
  askAgain(entry: Entry): Promise<boolean>;
  /** The board's status of this moment, if it can be had. */
  currentStatus(): Promise<Status | undefined>;
  /** A button that shows its progress in `place`. */
  offerDemand(receipt: Receipt, place: HTMLElement): Child;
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
  const { receipts, rest } = findReceipts(text);
  const cards = receipts.map((receipt) => receiptPlace(receipt, checking));
  if (statement) {
    const lines = findLines(rest, statement);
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

/** Takes back each tick whose outcome has grown old. */
export function expireTicks(results: HTMLElement): void {
  for (const tick of results.querySelectorAll<HTMLElement>("[data-ticked-at]"))
    if (isStale({ utcMs: Number(tick.dataset.tickedAt) }))
      tick.replaceWith(
        card(
          "warn",
          "This result is out of date",
          "The money may have come back since. Check it again.",
          tick.querySelector(".quoted") ?? undefined,
        ),
      );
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
  const draw = (found: Finding) => fill(result, findingCard(found, text, rowLink(entry, checking)));
  let current = false;
  /** Counts the worker's steps, so that a late answer is not shown for values that have changed. */
  let step = 0;
  const compare = async (booking?: Booking) => {
    const own = ++step;
    draw(ASKING);
    current = await checking.askAgain(entry);
    if (own !== step) return;
    draw(judgeLine(entry, booking, current));
    form.hidden = !standsPaid(entry);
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

function receiptPlace(text: string, checking: Checking): HTMLElement {
  const place = element("div", "");
  const draw = (status: Status | undefined, isCurrent: boolean) => {
    try {
      const receipt = checkReceipt(text, checking.genesis, status);
      showReceipt(receipt, checking, place);
    } catch (error) {
      if (isCurrent || !mayHaveNewerKey(error, status)) return fill(place, failureCard(error));
      fill(
        place,
        card(
          "warn",
          "This receipt is not checked yet",
          "It may be signed with a newer key than this page knows, so the board must be asked. If this stays, try again later.",
        ),
      );
      checking.currentStatus().then((current) => current && draw(current, true));
    }
  };
  draw(checking.statement && latestStatus(checking.statement), false);
  return place;
}

/** A status settles which key signs a window once it shows that window as sealed. */
function mayHaveNewerKey(error: unknown, status: Status | undefined): boolean {
  return (
    error instanceof NotSigned &&
    error.part.header.window >= (status?.lanes[error.part.lane]?.records.size ?? 0)
  );
}

function showReceipt(receipt: Receipt, checking: Checking, place: HTMLElement): void {
  const { part, decision } = receipt;
  const { statement } = checking;
  const reference = referenceOf(checking.genesis, part.lane, part.slot);
  const draw = (found: Finding) =>
    fill(place, findingCard(found, reference, checking.offerDemand(receipt, place)));
  const { sealed, expected, broken } = statement ? findReceipt(statement, receipt) : {};
  if (sealed) {
    fill(place, findingCard(ASKING, reference));
    checking.askAgain(sealed).then((current) => draw(judgeReceipt(receipt, sealed, current)));
    return;
  }
  if (broken) checking.onBroken(receipt);
  draw(
    finding(
      expected ? "bad" : "warn",
      expected ? "This receipt is not in your statement" : "Signed, but not yet proven",
      `The operator signed this: ${describe(decision)}.`,
      "A demand makes the operator prove that it recorded this, or lose its bond.",
    ),
  );
}

/** @param current whether the entry's outcome has just been fetched */
function judgeReceipt({ decision }: Receipt, entry: Entry, current: boolean): Finding {
  const decided = `${describe(decision)}, sealed on ${when(entry.window.sealedUtcMs)}.`;
  if (standsPaid(entry) && !current) return notAskedAgain(decided);
  return finding(
    standsPaid(entry) ? "good" : "warn",
    "This receipt is in your statement",
    `${decided} ${entryWords(entry).meaning}`,
    ...(current ? [] : ["That could not be checked just now, so it may have changed."]),
  );
}
