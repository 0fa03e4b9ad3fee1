// An account's history over all lanes, and the one verdict on it.
import type { Certificate, Genesis } from "./board.ts";
import type { Entry, Gap, LaneHistory } from "./history.ts";
import type { Bytes } from "./wire.ts";

export interface Statement {
  genesis: Genesis;
  tag: Bytes;
  /** The statement is whole only if every count is as new as this. */
  board: Certificate;
  /** One for each lane that has a count, by rising lane. */
  lanes: LaneHistory[];
}

export interface Verdict {
  complete: boolean;
  asOfMs: number;
  missing: Gap[];
  staleLanes: number[];
  unreadable: number;
  uncounted: number;
}

export function historyOf(statement: Statement, lane: number): LaneHistory | undefined {
  return statement.lanes.find((history) => history.window.lane === lane);
}

export function isUncounted(statement: Statement, entry: Entry): boolean {
  return entry.leaf.ordinal > (historyOf(statement, entry.window.lane)?.count ?? 0);
}

/** Oldest first. */
export function entriesOf(statement: Statement): Entry[] {
  return statement.lanes
    .flatMap((history) => history.entries)
    .sort(
      (a, b) =>
        a.window.sealedAtMs - b.window.sealedAtMs ||
        a.window.lane - b.window.lane ||
        a.leaf.slot - b.leaf.slot,
    );
}

export function verdictOn(statement: Statement): Verdict {
  const { status } = statement.board;
  const entries = entriesOf(statement);
  const missing = statement.lanes.flatMap((history) => history.gaps());
  const staleLanes = status.lanes.flatMap(({ records }, lane) =>
    (historyOf(statement, lane)?.window.window ?? -1) + 1 < records.size ? [lane] : [],
  );
  const unreadable = entries.filter((entry) => !entry.opened).length;
  const uncounted = entries.filter((entry) => isUncounted(statement, entry)).length;
  const sealedAt = statement.lanes.map((history) => history.window.sealedUtcMs);
  return {
    complete: missing.length + staleLanes.length + unreadable + uncounted === 0,
    asOfMs: sealedAt.length > 0 ? Math.min(...sealedAt) : status.utcMs,
    missing,
    staleLanes,
    unreadable,
    uncounted,
  };
}
