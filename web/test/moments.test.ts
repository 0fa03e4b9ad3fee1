import assert from "node:assert/strict";
import { test } from "node:test";
import { openStatement } from "../src/verify/saved.ts";
import { verdictOn } from "../src/verify/statement.ts";
import { readTrust } from "../src/verify/trust.ts";
import { Invalid } from "../src/verify/wire.ts";
import { amendments, cases, trust } from "./mixes.ts";

test("the page gives the command's verdict on every mix of moments", () => {
  assert.ok(cases.length > 30);
  for (const [place, { file, knows_amendments, verdict }] of cases.entries()) {
    const open = () =>
      openStatement(file, readTrust(knows_amendments ? { ...trust, amendments } : trust));
    if (!verdict) {
      assert.throws(open, Invalid, `case ${place}`);
      continue;
    }
    const found = verdictOn(open());
    assert.deepEqual(
      {
        complete: found.complete,
        as_of_ms: found.asOfMs,
        later: found.later,
        offences: found.offences.length,
        unread_convictions: found.unreadConvictions,
        signed_by_leavers: found.signedByLeavers,
        stale_lanes: found.staleLanes,
      },
      verdict,
      `case ${place}`,
    );
  }
});
