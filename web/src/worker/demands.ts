// Filing a demand from the page, and showing how it goes.
import type { Passbook } from "../verify/decision.ts";
import { type Demand, entryDemand, inclusionDemand, readEntryAnswer } from "../verify/demand.ts";
import { countUnder, type LaneHistory, readProvenEntry } from "../verify/history.ts";
import { leafHash, rootFromPath, WINDOW_SIZE } from "../verify/merkle.ts";
import type { Receipt } from "../verify/receipt.ts";
import { bytesOf } from "../verify/saved.ts";
import type { Statement } from "../verify/statement.ts";
import { ensure, parse, same, versioned } from "../verify/wire.ts";
import { convictionCard } from "../view/conviction.ts";
import { card, fill } from "../view/dom.ts";
import { followDemand, type Settled } from "../watch/followDemand.ts";
import type { Watch } from "../watch/watch.ts";

type Answered = Extract<Settled, { state: "answered" }>;

/** Gives the answer, or nothing once `out` shows another ending. */
async function follow(
  watch: Watch,
  asked: Demand,
  out: HTMLElement,
): Promise<Answered | undefined> {
  const sending = () =>
    card("wait", "Sending your demand to the board", "It is not filed yet. Keep this page open.");
  fill(out, sending());
  const settled = await followDemand(watch, asked, (pending) =>
    fill(
      out,
      pending.state === "open"
        ? card(
            "wait",
            "Your demand is filed",
            `The operator has about ${Math.max(1, Math.ceil(pending.msLeft / 60_000))} min left to answer, or it loses its bond. You can close this page and ask again later.`,
          )
        : sending(),
    ),
  );
  if (settled.state === "answered") return settled;
  fill(
    out,
    settled.state === "refused"
      ? card("warn", "The demand was refused", settled.detail)
      : convictionCard(settled.certificate, settled.conviction),
  );
  return undefined;
}

export async function demandInclusion(
  watch: Watch,
  { part }: Receipt,
  out: HTMLElement,
): Promise<void> {
  const answered = await follow(watch, inclusionDemand(part), out);
  if (!answered) return;
  const { result, window } = answered;
  ensure(
    window.item.lane === part.lane &&
      window.item.window === Math.floor(part.slot / WINDOW_SIZE) &&
      Array.isArray(result.path),
    "the answer is to another demand",
  );
  const root = rootFromPath(
    leafHash(part.leaf),
    part.slot % WINDOW_SIZE,
    WINDOW_SIZE,
    result.path.map(bytesOf),
  );
  ensure(same(root, window.item.root), "the answer does not show your receipt");
  fill(
    out,
    card(
      "good",
      "Your demand was answered",
      "The board has a proof that this decision is sealed in the log, exactly as on your receipt.",
    ),
  );
}

/** Demands each missing decision in turn, and adds those that are answered to the statement. */
export async function demandMissing(
  watch: Watch,
  passbook: Passbook,
  statement: Statement,
  out: HTMLElement,
): Promise<void> {
  for (const history of statement.lanes) {
    for (let [gap] = history.gaps(); gap; [gap] = history.gaps()) {
      const answered = await follow(
        watch,
        entryDemand(gap.lane, passbook.tag, gap.first, history.window.window + 1),
        out,
      );
      if (!answered || !addAnswer(history, answered, passbook, out)) return;
    }
  }
  fill(
    out,
    card(
      "good",
      "Your demand was answered",
      "The missing decisions were shown on the board. They are now in the list.",
    ),
  );
}

function addAnswer(
  history: LaneHistory,
  { result, window, certificate }: Answered,
  passbook: Passbook,
  out: HTMLElement,
): boolean {
  const answer = parse(bytesOf(result.answer), readEntryAnswer);
  if (answer.kind === "count") {
    ensure(
      same(answer.proof.tag, passbook.tag) &&
        window.item.lane === history.window.lane &&
        window.item.window >= history.window.window &&
        countUnder(window.item.countsRoot, answer.proof) < history.count,
      "the answer is to another demand",
    );
    fill(
      out,
      card(
        "bad",
        "The operator contradicted itself",
        "It now counts fewer decisions about you than it sealed before. Save the evidence below.",
      ),
    );
    return false;
  }
  const [body] = answer.bodies;
  ensure(body, "the answer is empty");
  history.accept(
    certificate,
    parse(versioned(window.raw, answer.proof.raw, body.raw), readProvenEntry),
    passbook.bodyKey(body.salt),
  );
  return true;
}
