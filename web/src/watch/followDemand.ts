import {
  type Certificate,
  parseCertificate,
  readProvenWindow,
  sealedUnder,
} from "../verify/board.ts";
import { arisesFrom, readCertifiedConviction } from "../verify/conviction.ts";
import { type Demand, ensureIncluded, readNotice, receiptIn } from "../verify/demand.ts";
import { bytesOf, itemsOf, listOf } from "../verify/fields.ts";
import { readProven, under } from "../verify/merkle.ts";
import { ensure, parse, same, withRaw } from "../verify/wire.ts";
import { pause, Unreachable, type Watch } from "./watch.ts";
import type { Watches } from "./watches.ts";

const POLL_MS = 1000;
const POLLS_A_WATCH = 5;

/** Refuses a result that is false, or is about another demand. */
export function certified(
  result: Record<string, unknown>,
  certificate: Certificate,
  asked: Demand,
) {
  const { status } = certificate;
  const proof = bytesOf(result.proof);
  if (result.status === "open") {
    const notice = under(
      status.notices,
      parse(proof, (reader) => readProven(reader, readNotice)),
    );
    ensure(same(notice.demandId, asked.id), "the board's notice is for another demand");
    return { state: "open", msLeft: Math.max(0, notice.deadlineMs - status.timeMs) } as const;
  }
  if (result.status === "answered") {
    const window = parse(proof, withRaw(readProvenWindow));
    const sealed = sealedUnder(status, window);
    const part = receiptIn(asked);
    if (part) ensureIncluded(part, sealed, itemsOf(result.path).map(bytesOf));
    return { state: "answered", certificate, window, result } as const;
  }
  const proven = parse(proof, (reader) => readCertifiedConviction(reader, status));
  ensure(arisesFrom(proven.item, asked), "the conviction is for another demand");
  return { state: "convicted", conviction: { certificate, proven } } as const;
}

type Progress =
  ReturnType<typeof certified> | { state: "queued" } | { state: "refused"; detail: string };
export type Pending = Extract<Progress, { state: "queued" | "open" }> | { state: "unreachable" };
export type Settled = Exclude<Progress, Pending>;

async function ask(watch: Watch, asked: Demand): Promise<Progress> {
  const reply = await watch.json("/v1/demands", { demands: [asked.item] });
  const [result] = listOf(reply.results);
  if (result?.status === "refused") return { state: "refused", detail: String(result.detail) };
  if (!result?.proof) return { state: "queued" };
  return certified(result, parseCertificate(bytesOf(reply.certificate), watch.genesis), asked);
}

/**
 * Files a demand, and repeats it until it ends. The watches take turns, since one could leave it
 * queued, refuse it or repeat old news for ever. The caller checks what the answer about an
 * entry shows.
 */
export async function followDemand(
  watches: Watches,
  asked: Demand,
  report: (progress: Pending) => void,
): Promise<Settled> {
  const refusers = new Set<Watch>();
  let filed = false;
  for (let polls = 1; ; polls++, await pause(POLL_MS)) {
    const heard = await watches
      .first(async (watch) => ({ watch, progress: await ask(watch, asked) }))
      .catch((error: unknown) => {
        if (!(error instanceof Unreachable)) throw error;
      });
    if (!heard) {
      if (!filed) report({ state: "unreachable" });
      continue;
    }
    const { watch, progress } = heard;
    if (progress.state === "answered" || progress.state === "convicted") return progress;
    if (progress.state === "refused") {
      if (refusers.has(watch)) return progress;
      refusers.add(watch);
    } else if (progress.state === "open" || !filed) {
      filed = progress.state === "open";
      report(progress);
    }
    if (progress.state === "refused" || polls % POLLS_A_WATCH === 0) watches.askLast(watch);
  }
}
