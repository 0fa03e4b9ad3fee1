import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { Genesis } from "../src/verify/board.ts";
import type { CertifiedConviction } from "../src/verify/conviction.ts";
import { Unreachable, Watch } from "../src/watch/watch.ts";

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
