import {
  type Certificate,
  parseCertificate,
  readProvenWindow,
  sealedUnder,
} from "../verify/board.ts";
import { readCertifiedConviction } from "../verify/conviction.ts";
import { type Demand, readNotice } from "../verify/demand.ts";
import { readProven, under } from "../verify/merkle.ts";
import { bytesOf, listOf } from "../verify/saved.ts";
import { ensure, parse, same, withRaw } from "../verify/wire.ts";
import { pause, Unreachable, type Watch } from "./watch.ts";

const POLL_MS = 1000;

function certified(result: Record<string, unknown>, certificate: Certificate, asked: Demand) {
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
    sealedUnder(status, window);
    return { state: "answered", certificate, window, result } as const;
  }
  return {
    state: "convicted",
    certificate,
    conviction: parse(proof, (reader) => readCertifiedConviction(reader, status)),
  } as const;
}

type Progress =
  ReturnType<typeof certified> | { state: "queued" } | { state: "refused"; detail: string };
export type Pending = Extract<Progress, { state: "queued" | "open" }>;
export type Settled = Exclude<Progress, Pending>;

async function ask(watch: Watch, asked: Demand): Promise<Progress> {
  try {
    const reply = await watch.json("/v1/demands", { demands: [asked.item] });
    const [result] = listOf(reply.results);
    if (result?.status === "refused") return { state: "refused", detail: String(result.detail) };
    if (!result?.proof) return { state: "queued" };
    return certified(result, parseCertificate(bytesOf(reply.certificate), watch.genesis), asked);
  } catch (error) {
    if (error instanceof Unreachable) return { state: "queued" };
    throw error;
  }
}

/** Files a demand through the watch, and repeats it until it ends. The caller checks what an answer shows. */
export async function followDemand(
  watch: Watch,
  asked: Demand,
  report: (progress: Pending) => void,
): Promise<Settled> {
  for (;;) {
    const progress = await ask(watch, asked);
    if (progress.state !== "queued" && progress.state !== "open") return progress;
    report(progress);
    await pause(POLL_MS);
  }
}
