// Checking whatever was pasted: every receipt in it, and every line of a bank statement.
import { findReceipts } from "../paste/receipts.ts";
import { findReferences } from "../paste/references.ts";
import { type Genesis, referenceOf, type Status } from "../verify/board.ts";
import type { Entry } from "../verify/history.ts";
import { latestStatus } from "../verify/moment.ts";
import { checkReceipt, NotSigned, type Receipt } from "../verify/receipt.ts";
import { findReceipt, type Statement } from "../verify/statement.ts";
import { button, type Child, card, element, fill } from "../view/dom.ts";
import { count, describe, entryWords, when } from "../view/words.ts";
import { checkBankLines } from "./checkBankLines.ts";
import { failureCard } from "./verdict.ts";

/** Room for a year of a busy account's lines, and little enough to check at once on a phone. */
const MAX_PASTED_CHARACTERS = 200_000;

export interface Checking {
  genesis: Genesis;
  statement: Statement | undefined;
  /** Whether the statement's outcomes are recent. */
  fresh: boolean;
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
    const findings = checkBankLines(rest, statement, checking.fresh);
    if (findings.some((finding) => finding.mayBeNewer)) checking.onNewer();
    for (const { tone, title, sentences, entry } of findings)
      cards.push(card(tone, title, ...sentences, entry && rowLink(entry, checking)));
  } else if (findReferences(rest.toUpperCase(), genesis).length > 0) {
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

function rowLink(entry: Entry, checking: Checking): HTMLElement {
  const link = button("Show it in the list", () => checking.showRow(entry));
  link.className = "related";
  return link;
}

function summary(cards: HTMLElement[]): HTMLElement {
  const open = cards.filter((each) => !each.matches(".good, :has(> .good)")).length;
  return element(
    "p",
    "summary",
    open === 0
      ? `All ${cards.length} are in order.`
      : `${count(cards.length, "result")}. Look closely at ${open}.`,
  );
}

function receiptPlace(text: string, checking: Checking): HTMLElement {
  const place = element("div", "");
  const draw = (status: Status | undefined, isCurrent: boolean) => {
    try {
      const receipt = checkReceipt(text, checking.genesis, status);
      fill(place, receiptCard(receipt, checking, checking.offerDemand(receipt, place)));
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

function receiptCard(receipt: Receipt, checking: Checking, demand: Child): HTMLElement {
  const { part, decision } = receipt;
  const { statement } = checking;
  const reference = referenceOf(checking.genesis, part.lane, part.slot);
  const { sealed: inSlot, expected, broken } = statement ? findReceipt(statement, receipt) : {};
  if (inSlot) {
    const { tone, meaning } = entryWords(inSlot);
    if (!checking.fresh) checking.onNewer();
    return card(
      tone === "good" && checking.fresh ? "good" : "warn",
      "This receipt is in your statement",
      `${describe(decision)}, sealed on ${when(inSlot.window.sealedUtcMs)}. ${meaning}`,
      !checking.fresh && "This statement is out of date, so that may have changed.",
      reference,
      demand,
    );
  }
  if (broken) checking.onBroken(receipt);
  return card(
    expected ? "bad" : "warn",
    expected ? "This receipt is not in your statement" : "Signed, but not yet proven",
    `The operator signed this: ${describe(decision)}.`,
    "A demand makes the operator prove that it recorded this, or lose its bond.",
    reference,
    demand,
  );
}
