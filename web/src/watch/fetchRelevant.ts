// For a statement that could not read every conviction: those that the watches name.
import { base64 } from "@scure/base";
import type { Passbook } from "../verify/decision.ts";
import { bytesOf } from "../verify/fields.ts";
import { latestStatus } from "../verify/moment.ts";
import { holdsConviction, noteConvictions, type Statement } from "../verify/statement.ts";
import { parseRelevantConvictions, type RelevantConvictions } from "../verify/word.ts";
import { BEHIND, onceCaughtUp } from "./fetchLane.ts";
import { noAnswer, Unreachable, type Watch } from "./watch.ts";
import type { Watches } from "./watches.ts";

/** Any watch may be the honest one, so all that answer must be up to date, and all their picks are read. */
export async function fetchRelevantConvictions(
  watches: Watches,
  { lookupToken, tag }: Passbook,
  statement: Statement,
): Promise<void> {
  const wanted = latestStatus(statement).convictions.size;
  const newest = new Map<Watch, RelevantConvictions>();
  const ask = async (watch: Watch) => {
    const request = { token: base64.encode(lookupToken), convictions: wanted };
    const { proof } = await watch.json("/v1/relevant-convictions", request);
    const word = parseRelevantConvictions(bytesOf(proof), watches.trust, tag);
    if (word.convictions <= wanted) newest.set(watch, word);
    if (word.convictions < wanted) throw new Unreachable(BEHIND);
  };
  await watches.every((watch) => onceCaughtUp(() => ask(watch))).catch(noAnswer);
  const words = [...newest.values()];
  const [first] = words;
  if (!first || words.some((word) => word.convictions < wanted)) return;
  for (const index of words.flatMap((word) => word.indexes)) {
    if (holdsConviction(statement, index)) continue;
    const one = await watches.first((watch) => watch.convictions(index, index + 1)).catch(noAnswer);
    if (!one) return;
    noteConvictions(statement, one);
  }
  statement.relevant = first;
}
