// One lane of a statement: the sealed count, the entries, and the watches' word on them.
import { base64 } from "@scure/base";
import type { Passbook } from "../verify/decision.ts";
import { bytesOf, type Fields } from "../verify/fields.ts";
import { type Entry, LaneHistory, type Listing, parsePage } from "../verify/history.ts";
import { WINDOW_SIZE } from "../verify/merkle.ts";
import { ensureCurrent } from "../verify/moment.ts";
import { isMalformed } from "../verify/receipt.ts";
import { historyOf, type Statement, sealedWindows } from "../verify/statement.ts";
import { ensure, same } from "../verify/wire.ts";
import { type Census, OUTCOMES_A_WORD, parseCensus, parseOutcomes } from "../verify/word.ts";
import { noAnswer, pause, Unreachable, type Watch } from "./watch.ts";
import type { Watches } from "./watches.ts";

const PAGE_ENTRIES = 500;

/** A watch is normally under a second behind the board. */
const CATCH_UP_MS = 5000;
const CATCH_UP_PAUSE_MS = 250;
export const BEHIND = 503;

/** Repeats a question while the watch is behind, until `deadline`. */
export async function onceCaughtUp<T>(
  ask: () => Promise<T>,
  deadline = performance.now() + CATCH_UP_MS,
): Promise<T> {
  for (; ; await pause(CATCH_UP_PAUSE_MS)) {
    try {
      return await ask();
    } catch (error) {
      const behind = error instanceof Unreachable && error.status === BEHIND;
      if (!behind || performance.now() > deadline) throw error;
    }
  }
}

function pageIn(reply: Fields, { genesis }: Watch) {
  const page = parsePage(bytesOf(reply.page), genesis);
  ensureCurrent(page.certificate, genesis);
  return page;
}

export class LaneFetch {
  constructor(
    private readonly watches: Watches,
    private readonly passbook: Passbook,
    private readonly lane: number,
  ) {}

  /**
   * A history with no entries yet, from a count as new as `sealedWindows` or else the newest to be
   * had. `answered` is whether any watch gave one, or said that it is behind.
   */
  async count(sealedWindows: number) {
    let newest: LaneHistory | undefined;
    let answered = false;
    const deadline = performance.now() + CATCH_UP_MS;
    const ask = async (watch: Watch) => {
      const { certificate, count } = await this.page(watch, 1, 0).catch((error: unknown) => {
        answered ||= error instanceof Unreachable && error.status === BEHIND;
        throw error;
      });
      answered = true;
      const history = count && new LaneHistory(this.passbook.tag, certificate, count);
      ensure(!history || history.window.lane === this.lane, "the count is for another lane");
      if (history && history.windows > (newest?.windows ?? 0)) newest = history;
      if ((newest?.windows ?? 0) < sealedWindows) throw new Unreachable(BEHIND);
    };
    await this.watches.first((watch) => onceCaughtUp(() => ask(watch), deadline)).catch(noAnswer);
    return { history: newest, answered };
  }

  /**
   * Takes the counted entries from one watch, and what that one leaves out from the next. Gives
   * the ordinal from which no watch answered, since only what a watch leaves out is a gap.
   */
  async entries(history: LaneHistory, onPage: () => void): Promise<number> {
    let unanswered = 1;
    const firstMissing = (from: number) => {
      const gap = history.gaps().find(({ last }) => last >= from);
      return gap && Math.max(gap.first, from);
    };
    const readFrom = async (watch: Watch) => {
      for (let from = firstMissing(1); from; from = firstMissing(from + PAGE_ENTRIES)) {
        const page = await this.page(watch, from, PAGE_ENTRIES);
        const ordinals = this.take(history, page).map(({ leaf }) => leaf.ordinal);
        // A watch that disputes the sealed count gives none, though it holds every window.
        const held = page.count
          ? page.count.window.item.window + 1
          : sealedWindows(page.certificate, this.lane);
        if (held < history.windows && !ordinals.includes(from + PAGE_ENTRIES - 1)) {
          // One that is behind has not answered for anything after its last entry.
          unanswered = Math.max(unanswered, ...ordinals.map((ordinal) => ordinal + 1));
          return;
        }
        // An empty page ends the search too, or a count that is far too high would keep it going.
        if (ordinals.length === 0) break;
        unanswered = Math.max(unanswered, from + PAGE_ENTRIES);
        onPage();
      }
      unanswered = Infinity;
    };
    for (const watch of this.watches.inOrder)
      await this.watches.one(watch, readFrom).catch(noAnswer);
    return unanswered;
  }

  /**
   * Asks every watch how many sealed leaves carry the tag, and takes those that the operator's
   * numbering hides. A watch that stays behind, or knows of more and falls silent before it has
   * shown them, keeps the lane unconfirmed: it may be the only honest one.
   */
  async census(history: LaneHistory): Promise<void> {
    const newest = new Map<Watch, Census>();
    const ask = async (watch: Watch) => {
      const reply = await this.askCensus(watch, history, {});
      const census = parseCensus(bytesOf(reply.census), this.watches.trust);
      ensure(
        census.lane === this.lane && same(census.tag, history.tag),
        "a watch's count is for another account",
      );
      newest.set(watch, census);
      if (census.windows < history.windows) throw new Unreachable(BEHIND);
      return { watch, census };
    };
    const current = await this.watches
      .every((watch) => onceCaughtUp(() => ask(watch)))
      .catch(noAnswer);
    const heard = [...newest.values()];
    const unshown: Census[] = [];
    for (const { watch, census } of current ?? []) {
      if (history.agreesWith(census)) continue;
      await this.watches
        .one(watch, () => this.readLeaves(watch, history, census.leaves))
        .catch((error: unknown) => {
          if (error instanceof Unreachable) unshown.push(census);
          noAnswer(error);
        });
    }
    history.census =
      heard.find((census) => census.windows < history.windows) ??
      unshown.find((census) => census.leaves > history.entries.length) ??
      heard.find((census) => history.agreesWith(census)) ??
      heard.at(-1);
  }

  /** Takes what any watch lists of the windows that no count spans. */
  async beyond(listing: Listing, fromOrdinal: number): Promise<void> {
    await this.watches
      .every((watch) => this.readLeaves(watch, listing, Infinity, fromOrdinal))
      .catch(noAnswer);
  }

  /** Gives entries the payment side's word, up to the first failure. Returns those that got it. */
  async outcomes(
    statement: Statement,
    wanted: Entry[],
    board = statement.board.status,
  ): Promise<Entry[]> {
    const countedAtMs = historyOf(statement, this.lane)?.window.sealedUtcMs ?? 0;
    const sound = wanted.filter(({ leaf }) => !isMalformed(leaf));
    // The newest go first: their outcome is the most wanted.
    for (let end = sound.length; end > 0; end -= OUTCOMES_A_WORD) {
      const entries = sound.slice(Math.max(0, end - OUTCOMES_A_WORD), end);
      const ask = async (watch: Watch) => {
        const slots = entries.map((entry) => entry.leaf.slot);
        const reply = await this.ask(watch, "/v1/outcomes", { slots });
        const word = parseOutcomes(bytesOf(reply.proof), this.watches.trust, board, countedAtMs);
        ensure(
          word.lane === this.lane &&
            word.byLeafHash.size === entries.length &&
            entries.every((entry) => word.byLeafHash.has(entry.leafHash)),
          "the word on the payments is about other decisions",
        );
        return word;
      };
      const deadline = performance.now() + CATCH_UP_MS;
      const word = await this.watches
        .first((watch) => onceCaughtUp(() => ask(watch), deadline))
        .catch(noAnswer);
      if (!word) return sound.slice(end);
      // Replies can overtake each other, and an older word must not undo a return.
      for (const entry of entries) if (word.timeMs >= (entry.word?.timeMs ?? 0)) entry.word = word;
    }
    return sound;
  }

  private async readLeaves(
    watch: Watch,
    history: Listing,
    most: number,
    fromOrdinal = 1,
  ): Promise<void> {
    const place = {
      from_slot: history.fromWindow * WINDOW_SIZE,
      from_ordinal: fromOrdinal,
      limit: PAGE_ENTRIES,
    };
    for (let read = 0; read < most; ) {
      const reply = await this.askCensus(watch, history, place);
      const taken = this.take(history, pageIn(reply, watch));
      if (taken.length === 0) return;
      for (const { leaf } of taken) {
        ensure(leaf.slot >= place.from_slot, "a decision is repeated or out of order");
        place.from_slot = leaf.slot + 1;
        place.from_ordinal = Math.max(place.from_ordinal, leaf.ordinal + 1);
      }
      read += taken.length;
    }
  }

  private take(history: Listing, page: ReturnType<typeof parsePage>): Entry[] {
    return page.entries
      .filter(({ window }) => history.spans(window.item))
      .map((entry) =>
        history.accept(page.certificate, entry, this.passbook.bodyKey(entry.body.salt)),
      );
  }

  /** The page judges freshness by the certificate, so it takes a stale answer too. */
  private async page(watch: Watch, fromOrdinal: number, limit: number) {
    const reply = await this.ask(watch, "/v1/statements?stale=1", {
      from_ordinal: fromOrdinal,
      limit,
    });
    return pageIn(reply, watch);
  }

  private askCensus(watch: Watch, history: Listing, place: Fields): Promise<Fields> {
    return this.ask(watch, "/v1/census", { windows: history.windows, ...place });
  }

  private ask(watch: Watch, path: string, fields: Fields): Promise<Fields> {
    const token = base64.encode(this.passbook.lookupToken);
    return watch.json(path, { token, lane: this.lane, ...fields });
  }
}
