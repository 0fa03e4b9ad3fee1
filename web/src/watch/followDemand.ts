import { base64 } from "@scure/base";
import {
  type Certificate,
  parseCertificate,
  readProvenWindow,
  sealedUnder,
} from "../verify/board.ts";
import { readCertifiedConviction } from "../verify/conviction.ts";
import { type Demand, readAnswer, readNotice } from "../verify/demand.ts";
import { readProven, under } from "../verify/merkle.ts";
import { bytesOf, listOf } from "../verify/saved.ts";
import { ensure, parse, type Reader, same, versioned, withRaw } from "../verify/wire.ts";
import { pause, Unreachable, type Watch } from "./watch.ts";

const POLL_MS = 1000;

function readProgress(reader: Reader, certificate: Certificate, asked: Demand) {
  const { status } = certificate;
  switch (
    reader.choice([
      "queued",
      "overloaded",
      "refused",
      "confirmed",
      "open",
      "answered",
      "convicted",
    ] as const)
  ) {
    case "refused":
      return { state: "refused", detail: reader.text() } as const;
    case "open": {
      const notice = under(status.notices, readProven(reader, readNotice));
      ensure(same(notice.demandId, asked.id), "the board's notice is for another demand");
      return { state: "open", msLeft: Math.max(0, notice.deadlineMs - status.timeMs) } as const;
    }
    case "answered": {
      const answer = readAnswer(reader);
      const window = withRaw(readProvenWindow)(reader);
      const sealed = sealedUnder(status, window);
      ensure(
        sealed.lane === answer.lane && sealed.window === answer.window,
        "the answer is for another window",
      );
      return { state: "answered", certificate, answer, window } as const;
    }
    case "convicted":
      return {
        state: "convicted",
        certificate,
        conviction: readCertifiedConviction(reader, status),
      } as const;
    default:
      return { state: "queued" } as const;
  }
}

export type Progress = ReturnType<typeof readProgress>;
export type Pending = Extract<Progress, { state: "queued" | "open" }>;
export type Settled = Exclude<Progress, Pending>;

async function ask(watch: Watch, asked: Demand): Promise<Progress> {
  try {
    const [result] = listOf(
      (
        await watch.json("/v1/demands", {
          demands: [{ demand: base64.encode(versioned(asked.fields)) }],
        })
      ).results,
    );
    if (result?.status === "refused") return { state: "refused", detail: String(result.detail) };
    if (!result?.progress) return { state: "queued" };
    const certificate = parseCertificate(bytesOf(result.certificate), watch.genesis);
    return parse(bytesOf(result.progress), (reader) => readProgress(reader, certificate, asked));
  } catch (error) {
    if (error instanceof Unreachable) return { state: "queued" };
    throw error;
  }
}

/** Files a demand through the watch, and repeats it until it ends. The caller checks an answer's proof. */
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
