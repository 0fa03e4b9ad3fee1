// Checking a receipt, or a line of a bank statement, against the statement.
import { type Genesis, referenceOf } from "../verify/board.ts";
import { WINDOW_SIZE } from "../verify/merkle.ts";
import { checkReceipt, type Receipt } from "../verify/receipt.ts";
import { entriesOf, historyOf, type Statement, verdictOn } from "../verify/statement.ts";
import { same } from "../verify/wire.ts";
import { type Child, card } from "../view/dom.ts";
import { describe, when } from "../view/words.ts";

const RECEIPT = /tw1\.[\w-]*\.?[\w-]*/;
const REFERENCE = /TW[0-9A-F]{6}-(\d{1,2})-(\d{1,16})/;

export function checkCard(
  text: string,
  genesis: Genesis,
  statement: Statement | undefined,
  offerDemand: (receipt: Receipt) => Child,
): HTMLElement {
  // Mail and chat programs break a long receipt across lines.
  const receipt = RECEIPT.exec(text.replace(/\s/g, ""));
  if (receipt)
    return receiptCard(
      checkReceipt(receipt[0], genesis, statement?.board.status),
      statement,
      offerDemand,
    );
  const reference = REFERENCE.exec(text.toUpperCase());
  if (!reference)
    return card(
      "warn",
      "Nothing to check here",
      "Paste a receipt, which starts with tw1, or a bank line with a reference that starts with TW.",
    );
  if (!statement)
    return card(
      "warn",
      "Open your statement first",
      "A bank line is checked against your statement.",
    );
  return referenceCard(reference[0], Number(reference[1]), Number(reference[2]), statement);
}

function receiptCard(
  receipt: Receipt,
  statement: Statement | undefined,
  offerDemand: (receipt: Receipt) => Child,
): HTMLElement {
  const { part, leaf, decision } = receipt;
  const sealed =
    statement &&
    historyOf(statement, part.lane)?.entries.find(
      (entry) => entry.leaf.slot === part.slot && same(entry.leaf.commitment, leaf.commitment),
    );
  if (sealed)
    return card(
      "good",
      "This receipt is in your statement",
      `${describe(decision)}, sealed on ${when(sealed.window.sealedUtcMs)}.`,
      offerDemand(receipt),
    );
  const expected =
    statement && same(statement.tag, leaf.tag) && covers(statement, part.lane, part.slot);
  const advice = "A demand makes the operator prove that it recorded this, or lose its bond.";
  return card(
    expected ? "bad" : "warn",
    expected ? "This receipt is not in your statement" : "Signed, but not yet proven",
    `The operator signed this: ${describe(decision)}.`,
    advice,
    offerDemand(receipt),
  );
}

function referenceCard(
  reference: string,
  lane: number,
  slot: number,
  statement: Statement,
): HTMLElement {
  if (reference !== referenceOf(statement.genesis, lane, slot))
    return card(
      "warn",
      "This reference is from somewhere else",
      "It was mistyped, or it comes from another platform's log.",
    );
  const entry = entriesOf(statement).find(
    (each) => each.window.lane === lane && each.leaf.slot === slot,
  );
  if (entry?.opened)
    return card(
      "good",
      "This line is in your statement",
      `${describe(entry.opened.decision)}. Check that your bank shows the same amount.`,
    );
  if (covers(statement, lane, slot) && verdictOn(statement).complete) {
    return card(
      "bad",
      "This line is not in your statement",
      "No decision about your account has this reference. Ask your bank why it acted, and whether this link is yours.",
    );
  }
  return card(
    "warn",
    "This line is not shown yet",
    "It is newer than this statement, or among what is missing. Reload the page and check again.",
  );
}

function covers(statement: Statement, lane: number, slot: number): boolean {
  return Math.floor(slot / WINDOW_SIZE) <= (historyOf(statement, lane)?.window.window ?? -1);
}
