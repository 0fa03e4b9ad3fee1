import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import type { Genesis } from "../src/verify/board.ts";
import { type CertifiedConviction, type Conviction, heldUpSlot } from "../src/verify/conviction.ts";
import type { Passbook } from "../src/verify/decision.ts";
import { WINDOW_SIZE } from "../src/verify/merkle.ts";
import { openStatement } from "../src/verify/saved.ts";
import { verdictOn } from "../src/verify/statement.ts";
import { readTrust } from "../src/verify/trust.ts";
import { Invalid } from "../src/verify/wire.ts";
import { fetchRelevantConvictions } from "../src/watch/fetchRelevant.ts";
import { Unreachable, Watch } from "../src/watch/watch.ts";
import { Watches } from "../src/watch/watches.ts";

/** The command saved it amid 600 convictions, of which it holds the one that names the account. */
const flooded = JSON.parse(readFileSync("test/flooded.json", "utf8"));
const trust = readTrust(flooded.trust);

/** A watch whose link takes this long for each conviction, on a clock that only it moves. */
function slowWatch(context: TestContext, eachMs: number): Watch {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const watch = new Watch("https://watch.example", {} as Genesis);
  watch.convictionsFrom = async (_first, most = Infinity) => {
    const length = Math.min(most, 200);
    nowMs += length * eachMs;
    if (length * eachMs > 15_000) throw new Unreachable();
    return Array.from({ length }, () => ({}) as CertifiedConviction);
  };
  return watch;
}

test("thousands of convictions are read over a slow link", async (context) => {
  assert.equal((await slowWatch(context, 100).convictions(0, 6000)).length, 6000);
});

test("a watch that drips convictions loses its turn", async (context) => {
  await assert.rejects(slowWatch(context, 500).convictions(0, 6000), Unreachable);
});

test("a watch's word stands for a flood of convictions only with those that it names", () => {
  const verdict = verdictOn(openStatement(flooded.file, trust));
  assert.deepEqual([verdict.complete, verdict.offences.length], [true, 1]);
  for (const change of [{ offences: [] }, { relevant_convictions: undefined }])
    assert.throws(() => openStatement({ ...flooded.file, ...change }, trust), Invalid);
});

test("a missed range concerns its whole window, and in older files its own slots", () => {
  const missed = {
    evidence: { offence: "missed_demand" },
    demand: { slots: { lane: 0, first: WINDOW_SIZE, count: 32 } },
  } as Conviction;
  const slots = [WINDOW_SIZE - 1, WINDOW_SIZE + 5, WINDOW_SIZE + 40, 2 * WINDOW_SIZE];
  const held = (lane: number, citedAlone: boolean) =>
    slots.filter((slot) => heldUpSlot(missed, lane, slot, citedAlone));

  assert.deepEqual(held(0, false), [WINDOW_SIZE + 5, WINDOW_SIZE + 40]);
  assert.deepEqual(held(0, true), [WINDOW_SIZE + 5]);
  assert.deepEqual(held(1, false), []);
});

test("the page reads the convictions that a watch names, and is then complete", async () => {
  const statement = openStatement(flooded.file, trust);
  const named = statement.convictions.splice(0);
  delete statement.relevant;
  assert.equal(verdictOn(statement).complete, false);
  const watches = new Watches(trust, undefined, new AbortController().signal);
  for (const watch of watches.inOrder) {
    watch.json = async () => ({ proof: flooded.file.relevant_convictions });
    watch.convictions = async (from) => named.filter(({ proven }) => proven.index === from);
  }
  const passbook = { tag: statement.tag, lookupToken: new Uint8Array(32) } as Passbook;

  await fetchRelevantConvictions(watches, passbook, statement);

  const verdict = verdictOn(statement);
  assert.deepEqual([verdict.complete, verdict.offences.length], [true, 1]);
});
