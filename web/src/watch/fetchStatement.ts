import type { Passbook } from "../verify/decision.ts";
import { LaneHistory } from "../verify/history.ts";
import type { Statement } from "../verify/statement.ts";
import { ensure } from "../verify/wire.ts";
import { PAGE_ENTRIES, pause, type Watch } from "./watch.ts";

/** A watch is normally under a second behind the board. */
const CATCH_UP_TRIES = 20;
const CATCH_UP_PAUSE_MS = 250;

/** Fetches and verifies every lane. What the watch leaves out shows in the verdict. */
export async function fetchStatement(watch: Watch, passbook: Passbook): Promise<Statement> {
  const board = await watch.certificate();
  const lanes = await Promise.all(
    board.status.lanes.map(({ records }, lane) =>
      records.size > 0 ? fetchLane(watch, passbook, lane, records.size) : undefined,
    ),
  );
  return {
    genesis: watch.genesis,
    tag: passbook.tag,
    board,
    lanes: lanes.filter((history) => history !== undefined),
  };
}

async function fetchLane(
  watch: Watch,
  passbook: Passbook,
  lane: number,
  sealedWindows: number,
): Promise<LaneHistory | undefined> {
  let page = await watch.page(passbook.lookupToken, lane, 1);
  for (
    let tries = 0;
    (page.count?.window.item.window ?? -1) + 1 < sealedWindows && tries < CATCH_UP_TRIES;
    tries++
  ) {
    await pause(CATCH_UP_PAUSE_MS);
    page = await watch.page(passbook.lookupToken, lane, 1);
  }
  if (!page.count) return undefined;
  const history = new LaneHistory(passbook.tag, page.certificate, page.count);
  ensure(history.window.lane === lane, "the count is for another lane");
  for (let next = 1 + PAGE_ENTRIES; ; next += PAGE_ENTRIES) {
    for (const entry of page.entries.filter(
      ({ window }) => window.item.window <= history.window.window,
    )) {
      history.accept(page.certificate, entry, passbook.bodyKey(entry.body.salt));
    }
    // An empty page ends the search too, or a count that is far too high would keep it going.
    if (next > history.count || page.entries.length === 0) return history;
    page = await watch.page(passbook.lookupToken, lane, next);
  }
}
