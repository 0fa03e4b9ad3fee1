// The one verdict at the top of the page.
import type { Gap } from "../verify/history.ts";
import { type Statement, verdictOn } from "../verify/statement.ts";
import { Invalid } from "../verify/wire.ts";
import { type Child, card } from "../view/dom.ts";
import { count, when } from "../view/words.ts";
import { Unreachable } from "../watch/watch.ts";

/** The board certifies several times a second. This leaves room for a phone's clock being off. */
const STALE_AFTER_MS = 5 * 60_000;

/** `live` is for a statement just fetched, where an old certificate would hide newer decisions. */
export function verdictCard(statement: Statement, live: boolean, action: Child): HTMLElement {
  const verdict = verdictOn(statement);
  const { status } = statement.board;
  const asOf = when(verdict.asOfMs);
  const record =
    status.convictions.size > 0 &&
    `The operator has ${count(status.convictions.size, "conviction")}${status.standing === "suspended" ? " and is suspended" : ""}.`;
  if (!verdict.complete) {
    const faults = [
      ...verdict.missing.map((gap) => missingText(gap, statement.genesis.lanes)),
      verdict.staleLanes.length > 0 &&
        "This server has not shown the newest records, so later decisions may be missing.",
      verdict.uncounted > 0 &&
        `The operator left ${count(verdict.uncounted, "decision")} out of your count.`,
      verdict.unreadable > 0 &&
        `${count(verdict.unreadable, "decision")} cannot be read. No bank may act on such a decision.`,
    ];
    return card("bad", "This statement is not complete", ...faults, record, action);
  }
  if (live && Date.now() - status.utcMs > STALE_AFTER_MS) {
    return card(
      "warn",
      "This statement is out of date",
      `It was complete on ${asOf}, but later decisions would not show. Check your phone's clock, or try another watch.`,
      record,
    );
  }
  return card(
    "good",
    "Complete and verified",
    `This is every decision about your account as of ${asOf}. Nothing was left out or changed.`,
    record,
  );
}

function missingText({ lane, first, last }: Gap, lanes: number): string {
  const place = lanes > 1 ? ` in part ${lane + 1} of the log` : "";
  return first === last
    ? `Your decision number ${first}${place} is missing.`
    : `Your decisions ${first} to ${last}${place} are missing.`;
}

export function failureCard(error: unknown): HTMLElement {
  if (error instanceof Unreachable)
    return card(
      "warn",
      "The watch cannot be reached",
      `Nothing was checked: ${error.message}. Try again in a moment.`,
    );
  if (error instanceof Invalid)
    return card("bad", "This could not be verified", `Do not rely on it: ${error.message}.`);
  return card(
    "bad",
    "This could not be read",
    "Nothing was checked. The data is not in the expected form.",
  );
}
