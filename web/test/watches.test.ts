// What the page makes of watches that are behind, fall silent or have left the trust file.
import assert from "node:assert/strict";
import { test } from "node:test";
import { base64 } from "@scure/base";
import type { Passbook } from "../src/verify/decision.ts";
import { LaneHistory, outcomeOf } from "../src/verify/history.ts";
import { openStatement } from "../src/verify/saved.ts";
import { entriesOf, type Statement, verdictOn } from "../src/verify/statement.ts";
import { readTrust } from "../src/verify/trust.ts";
import { encodeNumber, Invalid, versioned } from "../src/verify/wire.ts";
import { LaneFetch } from "../src/watch/fetchLane.ts";
import { Watches } from "../src/watch/watches.ts";
import { cases, trust } from "./mixes.ts";

type Saved = { entries: object[] };

const complete: Saved[] = cases
  .filter(({ verdict }: { verdict?: { complete: boolean } }) => verdict?.complete)
  .map(({ file }: { file: Saved }) => file);
const open = (file: Saved): Statement => openStatement(file, readTrust(trust));

/** The reply of a watch that holds this history, and shows the first few of its entries. */
function pageOf({ certificate, proven, entries }: LaneHistory, shown: number): string {
  const proofs = entries.slice(0, shown).map((entry) => entry.proven.raw);
  const head = [certificate.raw, encodeNumber(0), Uint8Array.of(1), proven.raw];
  return JSON.stringify({
    page: base64.encode(versioned(...head, encodeNumber(shown), ...proofs)),
  });
}

test("an entry is missing only if a watch that holds its window leaves it out", async (context) => {
  const histories = complete
    .flatMap((file) => open(file).lanes.slice(0, 1))
    .filter(({ certificate, entries }) =>
      entries.every((entry) => entry.certificate.status.height === certificate.status.height),
    )
    .sort((a, b) => a.count - b.count);
  const [older, newer] = [histories[0], histories.at(-1)];
  assert.ok(older && newer && older.count < newer.count);
  const { tag } = newer;
  const passbook: Passbook = { tag, lookupToken: tag, bodyKey: () => tag };
  const watches = new Watches(readTrust(trust), undefined, new AbortController().signal);
  const unansweredAfter = (reply: string) => {
    context.mock.method(globalThis, "fetch", async () => new Response(reply));
    const counted = new LaneHistory(tag, newer.certificate, newer.proven);
    return new LaneFetch(watches, passbook, 0).entries(counted, () => {});
  };

  assert.equal(await unansweredAfter(pageOf(older, older.count)), older.count + 1);
  assert.equal(await unansweredAfter(pageOf(newer, older.count)), Infinity);
});

test("a file outlives its watch's key, but that key's word no longer counts", () => {
  const delisted = readTrust({ ...trust, nodes: trust.nodes.slice(0, 1) });
  for (const file of complete) {
    const [before, after] = [open(file), openStatement(file, delisted)];

    assert.equal(verdictOn(after).complete, false);
    assert.equal(verdictOn(after).offences.length, verdictOn(before).offences.length);
    assert.ok(after.lanes.every((history) => !history.census));
    assert.deepEqual(
      entriesOf(after).map(outcomeOf),
      entriesOf(before).map(() => "unknown"),
    );
    const entries = file.entries.map((entry) => ({ ...entry, outcome: "rejected" }));
    assert.throws(() => openStatement({ ...file, entries }, delisted), Invalid);
  }
});
