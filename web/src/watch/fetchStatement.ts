import { milestonesOf, seatChangesIn } from "../verify/amendments.ts";
import type { Certificate } from "../verify/board.ts";
import type { CertifiedConviction } from "../verify/conviction.ts";
import type { Passbook } from "../verify/decision.ts";
import { LaneHistory } from "../verify/history.ts";
import { ensureOneBoard, latestStatus } from "../verify/moment.ts";
import {
  historyOf,
  lanesToCount,
  listBeyondCounts,
  listingsOf,
  noteConvictions,
  type Statement,
  verdictOn,
  windowsToCount,
} from "../verify/statement.ts";
import { LaneFetch } from "./fetchLane.ts";
import { fetchRelevantConvictions } from "./fetchRelevant.ts";
import { noAnswer, type Watch } from "./watch.ts";
import type { Watches } from "./watches.ts";

/** An operator that has lost its bond can add convictions for nothing, and without end. */
const CONVICTIONS_PATIENCE_MS = 10_000;

/** The operator's record on the board. */
export interface OperatorRecord {
  certificate: Certificate;
  /** The board did not answer, and the certificate is the last that a watch holds. */
  boardSilent: boolean;
  /** All of them, or nothing if they could not be read. */
  convictions: CertifiedConviction[] | undefined;
}

/**
 * Keys that have left the board can sign any height, but cannot undo a change of seats. What the
 * newest certificate shows is then required of every other, however old the trust file is.
 */
async function newest(watches: Watches, ask: (watch: Watch) => Promise<Certificate>) {
  const best = (await watches.every(ask)).reduce((a, b) =>
    (seatChangesIn(b.status) - seatChangesIn(a.status) || b.status.height - a.status.height) > 0
      ? b
      : a,
  );
  const { genesis } = watches.trust;
  if (milestonesOf(best.status).length > genesis.milestones.length)
    genesis.milestones = milestonesOf(best.status);
  return best;
}

/** The board's certificate of this moment. */
export function fetchCertificate(watches: Watches): Promise<Certificate> {
  return newest(watches, (watch) => watch.certificate());
}

export async function fetchRecord(watches: Watches): Promise<OperatorRecord> {
  let certificate: Certificate;
  try {
    certificate = await fetchCertificate(watches);
  } catch (error) {
    const last = await newest(watches, (watch) => watch.lastCertificate()).catch(noAnswer);
    if (!last) throw error;
    const convictions = last.status.convictions.size === 0 ? [] : undefined;
    return { certificate: last, boardSilent: true, convictions };
  }
  const convictions = await watches
    .first((watch) => watch.convictions(0, certificate.status.convictions.size))
    .catch(noAnswer);
  return { certificate, boardSilent: false, convictions };
}

/** Fetches and verifies every lane. What the watches leave out shows in the verdict. */
export async function fetchStatement(
  watches: Watches,
  passbook: Passbook,
  record: OperatorRecord,
  report: (checked: number, counted: number) => void,
): Promise<Statement> {
  const statement: Statement = {
    version: 5,
    genesis: watches.trust.genesis,
    tag: passbook.tag,
    board: record.certificate,
    lanes: [],
    beyond: [],
    convictions: [],
    unfetchedFrom: new Map(),
    receipts: [],
  };
  await fetchCounts(watches, passbook, statement);
  const { lanes } = statement;
  const onPage = () =>
    report(
      lanes.reduce((sum, history) => sum + history.entries.length, 0),
      lanes.reduce((sum, history) => sum + history.count, 0),
    );
  await Promise.all(
    lanes.map(async (history) => {
      const { lane } = history.window;
      const unanswered = await new LaneFetch(watches, passbook, lane).entries(history, onPage);
      statement.unfetchedFrom.set(lane, unanswered);
    }),
  );
  await confirm(watches, passbook, record, statement);
  const [falsehood] = watches.falsehoods.values();
  if (watches.falsehoods.size === watches.inOrder.length && !verdictOn(statement).whole)
    throw falsehood;
  return statement;
}

/** A count for each lane, and then for each further lane that those counts show. */
async function fetchCounts(watches: Watches, passbook: Passbook, statement: Statement) {
  const asked = new Set<number>();
  const unasked = () =>
    lanesToCount(statement.board, statement.lanes).filter((lane) => !asked.has(lane));
  const count = async (lane: number) => {
    asked.add(lane);
    const wanted = windowsToCount(statement.board, lane);
    const { history, answered } = await new LaneFetch(watches, passbook, lane).count(wanted);
    if (history) statement.lanes.push(history);
    if (!answered) statement.unfetchedFrom.set(lane, 1);
  };
  while (unasked().length > 0) await Promise.all(unasked().map(count));
  statement.lanes.sort((a, b) => a.window.lane - b.window.lane);
}

/**
 * Asks for the convictions that came while the entries were loading, and reads on until the
 * statement has every one that any of its certificates shows.
 */
async function fetchNewerConvictions(watches: Watches, statement: Statement): Promise<void> {
  const inTurn = () => statement.convictions.filter(({ proven }, at) => proven.index === at).length;
  const newer = await watches.first((watch) => watch.convictionsFrom(inTurn())).catch(noAnswer);
  noteConvictions(statement, newer ?? []);
  let fewestUnread = Infinity;
  let deadline = Infinity;
  for (;;) {
    const held = inTurn();
    const { size } = latestStatus(statement).convictions;
    if (held >= size) return;
    if (size - held < fewestUnread) {
      fewestUnread = size - held;
      deadline = performance.now() + CONVICTIONS_PATIENCE_MS;
    } else if (performance.now() > deadline) return;
    const more = await watches.first((watch) => watch.convictions(held, size)).catch(noAnswer);
    if (!more) return;
    noteConvictions(statement, more);
  }
}

/** Adds what others than the operator say of the entries: the watches, the ledger and the board. */
export async function confirm(
  watches: Watches,
  passbook: Passbook,
  record: OperatorRecord,
  statement: Statement,
): Promise<void> {
  listBeyondCounts(statement);
  await Promise.all(
    listingsOf(statement).map(async (listing) => {
      const lane = new LaneFetch(watches, passbook, listing.lane);
      if (listing instanceof LaneHistory) await lane.census(listing);
      else
        await lane.beyond(
          listing,
          (historyOf(statement, listing.lane)?.entries.at(-1)?.leaf.ordinal ?? 0) + 1,
        );
      await lane.outcomes(statement, listing.entries);
    }),
  );
  noteConvictions(statement, record.convictions ?? []);
  if (record.convictions && !record.boardSilent) await fetchNewerConvictions(watches, statement);
  if (!record.boardSilent && verdictOn(statement).unreadConvictions > 0)
    await fetchRelevantConvictions(watches, passbook, statement);
  ensureOneBoard(statement);
}
