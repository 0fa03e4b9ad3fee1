// An account's history over all lanes, and the one verdict on it.
import type { Certificate, Genesis, Status } from "./board.ts";
import { type CertifiedConviction, heldUpSlot, namesTag } from "./conviction.ts";
import { type Decision, KIND_CODES } from "./decision.ts";
import {
  type Entry,
  type Gap,
  type LaneHistory,
  Listing,
  misnumberedIn,
  outcomeOf,
  returnedOf,
} from "./history.ts";
import { type Held, Holds, type Told } from "./holds.ts";
import type { JointPart } from "./joint.ts";
import { WINDOW_SIZE } from "./merkle.ts";
import { isSignedByLeavers, latestStatus } from "./moment.ts";
import type { PublicReceipt, Receipt } from "./receipt.ts";
import { type Bytes, same } from "./wire.ts";
import { OUTCOMES, type Outcome, type RelevantConvictions } from "./word.ts";

export const STATEMENT_VERSIONS = [1, 2, 3, 4, 5, 6] as const;

export interface Statement {
  /** A statement of version 1 has no census, outcome or offence. */
  version: (typeof STATEMENT_VERSIONS)[number];
  /** It is one part of a joint statement. Only those are of version 6. */
  joint?: JointPart | undefined;
  genesis: Genesis;
  tag: Bytes;
  /** The moment that the statement speaks of. It is whole only if every count is as new as this. */
  board: Certificate;
  /** One for each lane that has a count, by rising lane. */
  lanes: LaneHistory[];
  /** An operator can keep a count from being proved. These hold what was sealed beyond one. */
  beyond: Listing[];
  /** The operator's convictions, whomever they concern, oldest first. */
  convictions: CertifiedConviction[];
  /** A watch's word that stands for the convictions that are not listed. */
  relevant?: RelevantConvictions;
  /** By lane, the ordinal from which no watch answered. That says nothing against the operator. */
  unfetchedFrom: Map<number, number>;
  /** Receipts that were checked against it. */
  receipts: Receipt[];
  /** It was saved with the word of a watch that the trust file does not list, which is left out. */
  unlistedSigner?: boolean;
}

export interface Verdict {
  complete: boolean;
  /** The same, but for `signedByLeavers` and `unlistedSigner`, which can come about later. */
  completeWhenSaved: boolean;
  /** Whether the list of entries is whole, whatever is known of the convictions. */
  whole: boolean;
  /** Whether it is all that its counts promise, however old they are. */
  countedLanesWhole: boolean;
  asOfMs: number;
  /** How many entries were sealed after the statement's certificate, and came with a newer count. */
  later: number;
  missing: Gap[];
  unfetched: { lane: number; first: number }[];
  staleLanes: number[];
  /** The newest status among those of the statement, its counts and its convictions. */
  latest: Status;
  /** The convictions that concern this account. */
  offences: CertifiedConviction[];
  unreadConvictions: number;
  /** Those of the statement's receipts that the sealed log contradicts. */
  brokenReceipts: Receipt[];
  signedByLeavers: boolean;
  /** Lanes whose census is of fewer windows, or of other entries, than the statement. */
  unconfirmedLanes: number[];
  /** Lanes with no census, which rest on the operator's own count. */
  unwatchedLanes: number[];
  unreadable: number;
  uncounted: Set<Entry>;
  misnumbered: Set<Entry>;
}

export interface Total {
  currency: string;
  kind: Decision["kind"];
  outcome: Outcome;
  entries: number;
  amountMinor: bigint;
  /** The part of that which came back while it stayed paid. */
  returnedMinor: bigint;
}

export function historyOf(statement: Statement, lane: number): LaneHistory | undefined {
  return statement.lanes.find((history) => history.window.lane === lane);
}

export function listingsOf({ lanes, beyond }: Statement): Listing[] {
  return [...lanes, ...beyond];
}

/** Gives each stale lane a listing of its later windows. A newer count takes over what it spans. */
export function listBeyondCounts(statement: Statement): void {
  const { board, tag } = statement;
  const listed = statement.beyond.flatMap(({ entries }) => entries);
  statement.beyond = lanesToCount(board, [])
    .map((lane) => {
      const counted = historyOf(statement, lane)?.windows ?? 0;
      return new Listing(tag, lane, counted, sealedWindows(board, lane));
    })
    .filter(({ fromWindow, windows }) => fromWindow < windows);
  for (const { window, certificate, proven, opened } of listed)
    listingOf(statement, window)?.accept(certificate, proven, opened?.key);
}

export function listingOf(statement: Statement, window: { lane: number; window: number }) {
  return listingsOf(statement).find((each) => each.lane === window.lane && each.spans(window));
}

/** Oldest first. */
export function entriesOf(...statements: Statement[]): Entry[] {
  return statements
    .flatMap(listingsOf)
    .flatMap((history) => history.entries)
    .sort(
      (a, b) =>
        a.window.sealedAtMs - b.window.sealedAtMs ||
        a.window.lane - b.window.lane ||
        a.leaf.slot - b.leaf.slot,
    );
}

/** Adds those of the convictions that are not listed yet. */
export function noteConvictions(statement: Statement, convictions: CertifiedConviction[]): void {
  const byIndex = new Map(
    [...convictions, ...statement.convictions].map((each) => [each.proven.index, each]),
  );
  statement.convictions = [...byIndex.values()].sort((a, b) => a.proven.index - b.proven.index);
}

export function holdsConviction({ convictions }: Statement, index: number): boolean {
  return convictions.some(({ proven }) => proven.index === index);
}

/** Whether a word is as new as the statement and its counts, and all that it names is listed. */
export function standsForTheRest(word: RelevantConvictions, statement: Statement): boolean {
  return (
    [statement.board, ...statement.lanes.map((history) => history.certificate)].every(
      ({ status }) => status.convictions.size <= word.convictions,
    ) && word.indexes.every((index) => holdsConviction(statement, index))
  );
}

/** The convictions that concern the account. */
export function offencesIn(statement: Statement, citedAlone = false): CertifiedConviction[] {
  return statement.convictions.filter(
    ({ proven }) =>
      namesTag(proven.item, statement.tag) ||
      listingsOf(statement).some(({ lane, entries }) =>
        entries.some(({ leaf }) => heldUpSlot(proven.item, lane, leaf.slot, citedAlone)),
      ),
  );
}

/** The entry in a receipt's slot, and whether it is the receipt's own. */
export function findReceipt(statement: Statement, { part, leaf }: PublicReceipt) {
  const own = same(statement.tag, leaf.tag) ? statement : undefined;
  const history = own && historyOf(own, part.lane);
  const listing =
    own && listingOf(own, { lane: part.lane, window: Math.floor(part.slot / WINDOW_SIZE) });
  const inSlot = listing?.entries.find((entry) => entry.leaf.slot === part.slot);
  const isOwn =
    inSlot?.leaf.ordinal === leaf.ordinal && same(inSlot.leaf.commitment, leaf.commitment);
  const expected = !!history && Math.floor(part.slot / WINDOW_SIZE) < history.windows;
  return {
    sealed: isOwn ? inSlot : undefined,
    /** The statement is new enough to list it. */
    expected,
    broken: !isOwn && (!!inSlot || (expected && history.gaps().length === 0)),
  };
}

/** The lanes that must be counted: every one in which `board`, or any count's certificate, shows a seal. */
export function lanesToCount(board: Certificate, counts: LaneHistory[]): number[] {
  const sealed = [board, ...counts.map((history) => history.certificate)].flatMap(({ status }) =>
    status.lanes.flatMap(({ records }, lane) => (records.size > 0 ? [lane] : [])),
  );
  return [...new Set(sealed)].sort((a, b) => a - b);
}

export function sealedWindows({ status }: Certificate, lane: number): number {
  return status.lanes[lane]?.records.size ?? 0;
}

/** How many windows the count of one of those lanes must cover. */
export function windowsToCount(board: Certificate, lane: number): number {
  return Math.max(1, sealedWindows(board, lane));
}

/** A count may be newer than the certificate, which alone says what lanes there were. */
export function asOfMs({ board, lanes }: Statement): number {
  return Math.min(board.status.utcMs, ...lanes.map((history) => history.window.sealedUtcMs));
}

export function verdictOn(statement: Statement): Verdict {
  const { board, lanes, unfetchedFrom } = statement;
  const lanesWhere = (holds: (history: LaneHistory) => unknown) =>
    lanes.filter(holds).map((history) => history.window.lane);
  const gaps = lanes.flatMap((history) => history.gaps());
  const staleLanes = lanesToCount(board, lanes).filter(
    (lane) => (historyOf(statement, lane)?.windows ?? 0) < windowsToCount(board, lane),
  );
  const latest = latestStatus(statement);
  const entries = listingsOf(statement).flatMap((listing) => listing.entries);
  const found = {
    asOfMs: asOfMs(statement),
    later: lanes
      .flatMap((history) => history.entries)
      .filter(({ window }) => window.window >= sealedWindows(board, window.lane)).length,
    missing: gaps
      .map((gap) => ({
        ...gap,
        last: Math.min(gap.last, (unfetchedFrom.get(gap.lane) ?? Infinity) - 1),
      }))
      .filter((gap) => gap.first <= gap.last),
    unfetched: [...unfetchedFrom]
      .map(([lane, first]) => ({ lane, first }))
      .filter(({ lane, first }) =>
        historyOf(statement, lane)
          ? gaps.some((gap) => gap.lane === lane && gap.last >= first)
          : staleLanes.includes(lane),
      )
      .sort((a, b) => a.lane - b.lane),
    staleLanes,
    latest,
    offences: offencesIn(statement),
    unreadConvictions:
      statement.relevant && standsForTheRest(statement.relevant, statement)
        ? 0
        : Math.max(0, latest.convictions.size - statement.convictions.length),
    brokenReceipts: statement.receipts.filter((each) => findReceipt(statement, each).broken),
    signedByLeavers: isSignedByLeavers(statement),
    unconfirmedLanes: lanesWhere(
      (history) => history.census && !history.agreesWith(history.census),
    ),
    unwatchedLanes: lanesWhere((history) => statement.version > 1 && !history.census),
    unreadable: entries.filter((entry) => !entry.opened).length,
    uncounted: new Set(
      lanes.flatMap(({ entries, count }) => entries.filter((entry) => entry.leaf.ordinal > count)),
    ),
    misnumbered: new Set(misnumberedIn(listingsOf(statement))),
  };
  const faults = [
    gaps.length,
    found.unconfirmedLanes.length,
    found.unwatchedLanes.length,
    found.unreadable,
    found.uncounted.size,
    found.misnumbered.size,
  ];
  const countedLanesWhole = faults.every((fault) => fault === 0);
  const whole = countedLanesWhole && staleLanes.length === 0;
  const completeWhenSaved = whole && found.unreadConvictions === 0;
  return {
    ...found,
    countedLanesWhole,
    whole,
    completeWhenSaved,
    complete: completeWhenSaved && !found.signedByLeavers && !statement.unlistedSigner,
  };
}

/** One for each currency, kind and outcome that occurs among the readable entries, in that order. */
export function totalsOf(entries: Entry[]): Total[] {
  const totals = new Map<string, Total>();
  for (const entry of entries) {
    if (!entry.opened) continue;
    const { currency, kind, amount_minor } = entry.opened.decision;
    const outcome = outcomeOf(entry);
    const place = `${currency}${KIND_CODES.indexOf(kind)}${OUTCOMES.indexOf(outcome)}`;
    const total = totals.get(place) ?? {
      currency,
      kind,
      outcome,
      entries: 0,
      amountMinor: 0n,
      returnedMinor: 0n,
    };
    total.entries++;
    total.amountMinor += BigInt(amount_minor);
    total.returnedMinor += BigInt(returnedOf(entry));
    totals.set(place, total);
  }
  return [...totals].sort(([a], [b]) => (a < b ? -1 : 1)).map(([, total]) => total);
}

export function toldOf(entry: Entry): Told | undefined {
  const decision = entry.opened?.decision;
  return decision && { decision, outcome: outcomeOf(entry), returnedMinor: returnedOf(entry) };
}

/** An entry that is not there may have ended any hold. */
export function heldAtMostIn(...statements: Statement[]): Held[] {
  const holds = new Holds();
  for (const told of entriesOf(...statements).map(toldOf)) if (told) holds.add(told);
  const lacking = statements
    .map(verdictOn)
    .some(
      ({ missing, unfetched, staleLanes, unreadable }) =>
        missing.length + unfetched.length + staleLanes.length + unreadable > 0,
    );
  return holds.left().map(([currency, minor]) => [currency, lacking ? null : minor]);
}
