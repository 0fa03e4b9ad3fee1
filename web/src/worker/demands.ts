// Filing demands from the page, and showing how they go.
import type { CertifiedConviction } from "../verify/conviction.ts";
import type { Passbook } from "../verify/decision.ts";
import {
  type Demand,
  entryDemand,
  inclusionDemand,
  readEntryAnswer,
  receiptIn,
} from "../verify/demand.ts";
import { bytesOf, fieldsOf } from "../verify/fields.ts";
import { LaneHistory, readProvenCount, readProvenEntry } from "../verify/history.ts";
import type { PublicPart } from "../verify/receipt.ts";
import {
  historyOf,
  listBeyondCounts,
  noteConvictions,
  type Statement,
  verdictOn,
  windowsToCount,
} from "../verify/statement.ts";
import { type Bytes, ensure, parse, versioned } from "../verify/wire.ts";
import { convictionCard } from "../view/conviction.ts";
import { card, element, fill } from "../view/dom.ts";
import { followDemand, type Settled } from "../watch/followDemand.ts";
import type { Watches } from "../watch/watches.ts";
import type { Opened } from "./open.ts";
import { forgetDemand, openDemands, rememberDemand } from "./openDemands.ts";
import { staleAndAnswered } from "./verdict.ts";

type Answered = Extract<Settled, { state: "answered" }>;

/** Within what a watch lets one caller have waiting. */
const DEMANDS_AT_ONCE = 8;

/** No account has this many entries, so only its count can answer. */
const BEYOND_ANY_COUNT = Number.MAX_SAFE_INTEGER;

/** Shows the demand's progress in `out`, and a refusal if it ends in one. */
async function follow(
  watches: Watches,
  tag: Bytes,
  asked: Demand,
  out: HTMLElement,
): Promise<Settled> {
  const sending = () =>
    card("wait", "Sending your demand to the board", "It is not filed yet. Keep this page open.");
  fill(out, sending());
  rememberDemand(tag, asked);
  const settled = await followDemand(watches, asked, (pending) =>
    fill(
      out,
      pending.state === "open"
        ? card(
            "wait",
            "Your demand is filed",
            `The operator has about ${Math.max(1, Math.ceil(pending.msLeft / 60_000))} min left to answer, or it loses its bond. You can close this page, and open it again later to see how that went.`,
          )
        : pending.state === "unreachable"
          ? card(
              "warn",
              "No watch can be reached",
              "Your demand may not be filed. Check your connection, and keep this page open.",
            )
          : sending(),
    ),
  );
  forgetDemand(tag, asked);
  if (settled.state === "refused") fill(out, refusalCard(settled.detail));
  return settled;
}

function refusalCard(detail: string): HTMLElement {
  return card("warn", "The demand was refused", detail);
}

/** Gives the conviction, if the demand ends in one. */
export async function demandInclusion(
  watches: Watches,
  part: PublicPart,
  tag: Bytes,
  out: HTMLElement,
): Promise<CertifiedConviction | undefined> {
  const answered = await follow(watches, tag, inclusionDemand(part), out);
  if (answered.state === "refused") return undefined;
  if (answered.state === "convicted") {
    fill(out, convictionCard(answered.conviction));
    return answered.conviction;
  }
  fill(
    out,
    element(
      "p",
      "summary",
      "Your demand was answered. The board has a proof that this decision is sealed in the log, exactly as on your receipt. That does not say whether it was paid.",
    ),
  );
  return undefined;
}

/** A part of a statement that was just fetched. */
export type Fetched = Opened & { passbook: Passbook; statement: Statement };

export function isFetched(part: Opened): part is Fetched {
  return !!part.passbook && !!part.statement;
}

/** Whether the board can make the operator show something that this part lacks. */
export function isDemandable(part: Fetched): boolean {
  return !part.countFell && nextWanted(part.statement).length > 0;
}

/**
 * Takes up the demands that were still open when the page was last closed, and goes on as that
 * page would have.
 */
export async function resumeDemands(parts: Fetched[], out: HTMLElement): Promise<void> {
  const ownPlace = () => out.appendChild(element("div", ""));
  const open = new Map(parts.map((part) => [part, openDemands(part.passbook.tag)]));
  const wanted = (part: Fetched) => (open.get(part) ?? []).flatMap((each) => wantedIn(each) ?? []);
  await Promise.all([
    parts.some((part) => wanted(part).length > 0) && demandMissing(parts, ownPlace(), wanted),
    ...[...open].flatMap(([{ watches, passbook, statement }, demands]) =>
      demands.map(async (demand) => {
        const part = receiptIn(demand);
        const conviction = part && (await demandInclusion(watches, part, passbook.tag, ownPlace()));
        if (conviction) noteConvictions(statement, [conviction]);
      }),
    ),
  ]);
}

/**
 * Demands what any part lacks, side by side, and tells how that ended once all have.
 * @param filed a part's demands from before a reload
 */
export async function demandMissing(
  parts: Fetched[],
  out: HTMLElement,
  filed: (part: Fetched) => Wanted[] = () => [],
): Promise<void> {
  const ends = (await Promise.all(parts.map((part) => demandFor(part, out, filed(part))))).flat();
  fill(out, endingCard(parts, ends));
}

/**
 * Demands the newest count of each lane that lacks one, then each missing decision. The answers go
 * into the statement. Gives the demands that ended otherwise.
 */
async function demandFor(part: Fetched, out: HTMLElement, filed: Wanted[]): Promise<Settled[]> {
  const { watches, passbook, statement } = part;
  let wanted = filed.length > 0 ? filed : nextWanted(statement);
  for (; wanted.length > 0 && !part.countFell; wanted = nextWanted(statement)) {
    const ends = await Promise.all(
      wanted.map(async (asked) => {
        const demand = entryDemand(asked.lane, passbook.tag, asked.ordinal, asked.windows);
        const settled = await follow(watches, passbook.tag, demand, out);
        if (settled.state === "convicted") noteConvictions(statement, [settled.conviction]);
        if (settled.state === "answered" && !addAnswer(statement, asked, settled, passbook))
          part.countFell = true;
        return settled;
      }),
    );
    const unanswered = ends.filter((end) => end.state !== "answered");
    if (unanswered.length > 0) return unanswered;
  }
  return [];
}

function endingCard(parts: Fetched[], unanswered: Settled[]): HTMLElement {
  const refused = unanswered.find((end) => end.state === "refused");
  if (unanswered.some((end) => end.state === "convicted"))
    return card(
      "bad",
      "Your demand ended in a conviction",
      "The operator did not show in time what you asked for.",
    );
  if (parts.some((part) => part.countFell))
    return card(
      "bad",
      "The operator contradicted itself",
      "It answered with a lower count than it sealed before.",
    );
  if (refused) return refusalCard(refused.detail);
  const isPartial = parts.some(({ statement }) => verdictOn(statement).unfetched.length > 0);
  return card(
    isPartial ? "warn" : "good",
    "Your demand was answered",
    isPartial
      ? "Part of your statement could not be loaded, so check it again."
      : "What was missing was shown on the board, and is now in this statement.",
  );
}

interface Wanted {
  lane: number;
  ordinal: number;
  /** How many of the lane's windows are known to be sealed. */
  windows: number;
}

/** What a demand asks for, unless it is about a receipt. */
function wantedIn({ item }: Demand): Wanted | undefined {
  const { lane, ordinal, sealed_windows, receipt } = fieldsOf(item);
  return receipt
    ? undefined
    : { lane: Number(lane), ordinal: Number(ordinal), windows: Number(sealed_windows) };
}

function nextWanted(statement: Statement): Wanted[] {
  const verdict = verdictOn(statement);
  const { missing } = verdict;
  const counts = staleAndAnswered(verdict).map((lane) => ({
    lane,
    ordinal: BEYOND_ANY_COUNT,
    windows: windowsToCount(statement.board, lane),
  }));
  const entries = missing.flatMap(({ lane, first, last }) =>
    Array.from({ length: Math.min(last - first + 1, DEMANDS_AT_ONCE) }, (_, at) => ({
      lane,
      ordinal: first + at,
      windows: historyOf(statement, lane)?.windows ?? 0,
    })),
  );
  return (counts.length > 0 ? counts : entries).slice(0, DEMANDS_AT_ONCE);
}

/**
 * False if the answer is a count below one that was sealed before. After a reload, the statement
 * may be newer or older than the one that the demand was made from.
 */
function addAnswer(
  statement: Statement,
  asked: Wanted,
  { result, window, certificate }: Answered,
  passbook: Passbook,
): boolean {
  const rule = "the answer is to another demand";
  const answer = parse(bytesOf(result.answer), readEntryAnswer);
  const history = historyOf(statement, asked.lane);
  if (answer.kind === "entries") {
    const [body] = answer.bodies;
    ensure(body, rule);
    const proven = parse(versioned(window.raw, answer.proof.raw, body.raw), readProvenEntry);
    ensure(asked.ordinal !== BEYOND_ANY_COUNT, rule);
    // It is demanded again once the statement has a count that covers it.
    if (!history || history.windows < asked.windows) return true;
    const { leaf } = history.accept(certificate, proven, passbook.bodyKey(body.salt));
    ensure(leaf.ordinal === asked.ordinal, rule);
    return true;
  }
  const proven = parse(versioned(window.raw, answer.proof.raw), readProvenCount);
  const newer = new LaneHistory(passbook.tag, certificate, proven);
  ensure(
    newer.window.lane === asked.lane &&
      newer.windows >= asked.windows &&
      newer.count < asked.ordinal,
    rule,
  );
  if (asked.ordinal !== BEYOND_ANY_COUNT) return false;
  if (newer.windows < (history?.windows ?? 0)) return true;
  if (newer.count < (history?.count ?? 0)) return false;
  // The outcomes are asked for again, since a watch may no longer be pinned by the newer count's time.
  for (const entry of history?.entries ?? []) newer.entries.push({ ...entry, word: undefined });
  statement.lanes = [...statement.lanes.filter((each) => each !== history), newer].sort(
    (a, b) => a.window.lane - b.window.lane,
  );
  listBeyondCounts(statement);
  return true;
}
