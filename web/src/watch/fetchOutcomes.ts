// A payment can come back at any time, so an outcome is fetched again before it earns a tick.
import type { Passbook } from "../verify/decision.ts";
import type { Entry } from "../verify/history.ts";
import type { Statement } from "../verify/statement.ts";
import { isStale } from "../view/standing.ts";
import { LaneFetch } from "./fetchLane.ts";
import { fetchCertificate } from "./fetchStatement.ts";
import { noAnswer } from "./watch.ts";
import type { Watches } from "./watches.ts";

/** Gives those of the entries whose outcome is now of this moment. */
export async function fetchOutcomesAgain(
  watches: Watches,
  passbook: Passbook,
  statement: Statement,
  entries: Entry[],
): Promise<Set<Entry>> {
  // Only a new certificate tells a new word from a replay of the one that the statement has.
  const fetched = (await fetchCertificate(watches).catch(noAnswer))?.status;
  if (!fetched) return new Set();
  // A board node can be a block behind the one that answered for the statement.
  const status = fetched.height < statement.board.status.height ? statement.board.status : fetched;
  const answered = await Promise.all(
    [...new Set(entries.map(({ window }) => window.lane))].map((lane) => {
      const own = [...new Set(entries)]
        .filter(({ window }) => window.lane === lane)
        .sort((a, b) => a.leaf.slot - b.leaf.slot);
      return new LaneFetch(watches, passbook, lane).outcomes(statement, own, status);
    }),
  );
  return new Set(isStale(status) ? [] : answered.flat());
}
