// Holds this verifier to the same golden vectors as the Java one.
import assert from "node:assert/strict";
import { test } from "node:test";
import { base64 } from "@scure/base";
import vectors from "../../docs/vectors.json" with { type: "json" };
import { seatsAt } from "../src/verify/amendments.ts";
import {
  logId,
  parseCertificate,
  parseGenesis,
  referenceOf,
  type WindowRecord,
} from "../src/verify/board.ts";
import { readCertifiedConviction } from "../src/verify/conviction.ts";
import { parseDecision, parsePassbook } from "../src/verify/decision.ts";
import {
  type Demand,
  ensureIncluded,
  entryDemand,
  inclusionDemand,
  readDemandSubject,
} from "../src/verify/demand.ts";
import { checkLeaves, LaneHistory, parsePage, readProvenLeaves } from "../src/verify/history.ts";
import { Holds } from "../src/verify/holds.ts";
import { leafHash, rootFromPath, voidSubtree, WINDOW_SIZE } from "../src/verify/merkle.ts";
import { checkReceipt, readPublicPart, Stray } from "../src/verify/receipt.ts";
import { encoded } from "../src/verify/saved.ts";
import { readTrust } from "../src/verify/trust.ts";
import { type Bytes, fromBase64, Invalid, parse, Reader } from "../src/verify/wire.ts";
import { type Outcome, parseCensus, parseOutcomes } from "../src/verify/word.ts";
import { money } from "../src/view/words.ts";
import { certified } from "../src/watch/followDemand.ts";

const genesis = parseGenesis(fromBase64(vectors.genesis));
const { status } = parseCertificate(fromBase64(vectors.certificate), genesis);
const passbook = parsePassbook(vectors.subject.passbook, genesis);

function checkProof(text: string): void {
  checkLeaves(status, parse(fromBase64(text), readProvenLeaves));
}

function readHistory(bytes: Bytes): LaneHistory {
  const page = parsePage(bytes, genesis);
  if (!page.count || page.lane !== 0) throw new Invalid("not a page of lane 0");
  const history = new LaneHistory(passbook.tag, page.certificate, page.count);
  for (const entry of page.entries)
    history.accept(page.certificate, entry, passbook.bodyKey(entry.body.salt));
  return history;
}

test("names and secrets derive as in the vectors", () => {
  assert.deepEqual(
    [
      genesis.fingerprint,
      logId(genesis, 0),
      voidSubtree(20),
      passbook.lookupToken,
      passbook.tag,
    ].map((bytes) => base64.encode(bytes)),
    [
      vectors.fingerprint,
      vectors.log_id_0,
      vectors.void_window_root,
      vectors.subject.lookup_token,
      vectors.subject.tag,
    ],
  );
});

test("receipts open to their decisions and prove", () => {
  for (const vector of vectors.receipts) {
    const { part, leaf, decision } = checkReceipt(vector.receipt, genesis, status);
    assert.deepEqual(
      { ...decision, reason: decision.reason ?? null },
      { ...vector.decision, payee_name: undefined, ref: undefined },
    );
    assert.deepEqual(
      [
        leaf.ordinal,
        referenceOf(genesis, part.lane, part.slot),
        base64.encode(inclusionDemand(part).id),
      ],
      [vector.ordinal, vector.reference, vector.demand_id],
    );
    checkProof(vector.proven_leaves);
  }
  checkProof(vectors.void_proof);
});

test("a receipt in a lane that does not exist, or in a later key's window, is not signed", () => {
  const later = { key: new Uint8Array(32), firstWindows: status.lanes.map(() => 0) };
  for (const { receipt } of vectors.receipts)
    for (const changed of [{ lanes: [] }, { keys: [...status.keys, later] }])
      assert.throws(() => checkReceipt(receipt, genesis, { ...status, ...changed }), Stray);
});

test("a demand that names a seal is read as being about its account", () => {
  assert.deepEqual(parse(fromBase64(vectors.demand_at_seal.demand), readDemandSubject), {
    tags: [passbook.tag],
  });
});

test("a statement shows exactly what is missing", () => {
  for (const vector of vectors.statements) {
    const history = readHistory(fromBase64(vector.page));
    assert.deepEqual(
      [history.count, history.gaps().map((gap) => gap.first)],
      [vector.count, vector.missing],
    );
    assert.ok(history.entries.every((entry) => entry.opened?.decision.account === "ACCT1"));
  }
});

test("a statement is refused with a byte changed", () => {
  const page = fromBase64(vectors.statements[0]?.page ?? "");
  for (let at = 0; at < page.length; at += 23) {
    assert.throws(
      () => readHistory(page.map((byte, index) => (index === at ? byte ^ 1 : byte))),
      Invalid,
      `byte ${at}`,
    );
  }
});

test("every case that must fail does", () => {
  for (const vector of vectors.must_fail) {
    assert.throws(
      () => {
        if (vector.certificate) parseCertificate(fromBase64(vector.certificate), genesis);
        if (vector.receipt) checkReceipt(vector.receipt, genesis, status);
        if (vector.proven_leaves) checkProof(vector.proven_leaves);
      },
      Invalid,
      vector.about,
    );
  }
});

test("the genesis alone checks a certificate after a lane and a seat have been amended", () => {
  const { amended } = vectors;
  const now = parseCertificate(fromBase64(amended.certificate), genesis).status;
  assert.deepEqual(
    [
      now.lanes.length,
      base64.encode(logId(genesis, 2)),
      seatsAt(now.height, now.amendments, genesis).map(({ name }) => name),
    ],
    [amended.lanes, amended.log_id_2, amended.seats],
  );
  for (const { about, certificate } of amended.must_fail)
    assert.throws(() => parseCertificate(fromBase64(certificate), genesis), Invalid, about);
});

test("convictions are read and are under their certificates", () => {
  for (const vector of vectors.convictions) {
    const read = (under: typeof status) =>
      parse(fromBase64(vector.proven_conviction), (reader) =>
        readCertifiedConviction(reader, under),
      );
    const { evidence } = read(
      parseCertificate(fromBase64(vector.certificate), genesis).status,
    ).item;
    assert.deepEqual([evidence.offence, encoded(evidence)], [vector.offence, vector.evidence]);
    assert.throws(() => read(status), Invalid);
  }
});

test("a watch's census and outcomes are read, and count only under an independent watch's key", () => {
  const { key, census, outcomes } = vectors.watch;
  const trustWith = (party: string, watchKey = key) =>
    readTrust({
      genesis: vectors.genesis,
      nodes: [
        { role: "log", party: "operator" },
        { role: "watch", party, url: "https://watch.example", key: watchKey },
      ],
    });
  const word = fromBase64(census.word);
  const { windows, leaves } = parseCensus(word, trustWith("union"));
  assert.deepEqual([windows, leaves], [census.windows, census.leaves]);
  const pinning = {
    ...trustWith("union"),
    paymentSide: [fromBase64(vectors.watch.payment_side_key)],
  };
  for (const vector of outcomes) {
    const bytes = fromBase64(vector.word);
    assert.throws(() => parseOutcomes(bytes, trustWith("union"), status, 0), /not pinned/);
    assert.throws(
      () => parseOutcomes(bytes, pinning, { ...status, utcMs: status.utcMs + 1 }, 0),
      /not pinned/,
    );
    const said = parseOutcomes(bytes, pinning, status, 0);
    assert.deepEqual(
      [...said.byLeafHash.values()],
      [{ outcome: vector.outcome, returnedMinor: 0 }],
    );
  }
  for (const trust of [trustWith("operator"), trustWith("union", vectors.fingerprint)])
    assert.throws(() => parseCensus(word, trust), Invalid);
});

test("amounts keep every digit, in ISO 4217's minor units", () => {
  const digits = (minor: number, currency: string) => money(minor, currency).replaceAll(",", "");
  assert.deepEqual(
    [
      digits(12550, "EUR"),
      digits(500, "JPY"),
      digits(1, "IQD"),
      digits(150, "HUF"),
      digits(Number.MAX_SAFE_INTEGER, "EUR"),
    ],
    ["125.50 EUR", "500 JPY", "0.001 IQD", "1.50 HUF", "90071992547409.91 EUR"],
  );
});

test("a demand ends only in the proof of its own receipt, or in its own conviction", () => {
  const endsOf = (asked: Demand) =>
    vectors.convictions.flatMap(({ offence, certificate, proven_conviction }) => {
      const result = { status: "convicted", proof: proven_conviction };
      try {
        certified(result, parseCertificate(fromBase64(certificate), genesis), asked);
        return offence;
      } catch (error) {
        assert.ok(error instanceof Invalid);
        return [];
      }
    });
  assert.deepEqual(endsOf(entryDemand(0, new Uint8Array(32), 1, 1)), []);
  for (const offence of ["receipt_contradicts_seal", "receipt_outside_window"]) {
    const evidence = vectors.convictions.find((vector) => vector.offence === offence)?.evidence;
    const part = readPublicPart(new Reader(fromBase64(evidence ?? "").subarray(2)));
    assert.ok(endsOf(inclusionDemand(part)).includes(offence));
    assert.deepEqual(
      endsOf(inclusionDemand(part)).filter((its) => !/^(missed_demand|receipt_)/.test(its)),
      [],
    );
  }

  const { part } = checkReceipt(vectors.receipts[0]?.receipt ?? "", genesis);
  const path = Array.from({ length: 20 }, () => new Uint8Array(32));
  const rootOf = (leaf: Uint8Array) =>
    rootFromPath(leafHash(leaf), part.slot % WINDOW_SIZE, WINDOW_SIZE, path);
  const sealed = { ...part.header, root: rootOf(part.leaf) } as unknown as WindowRecord;
  ensureIncluded(part, sealed, path);
  for (const other of [{ root: rootOf(part.leaf.toReversed()) }, { blockHash: sealed.root }])
    assert.throws(() => ensureIncluded(part, { ...sealed, ...other }, path), Invalid);
});

test("version 2 of a decision is read, and only in its one encoding", () => {
  assert.deepEqual(
    JSON.parse(JSON.stringify(parseDecision(fromBase64(vectors.decision_2.bytes)))),
    {
      id: "p2",
      worker: "w",
      kind: "pay",
      amount_minor: 500,
      currency: "EUR",
      bank: "bank-0",
      account: "ana@example.org",
      payee_name: "Ana",
      replaces: "p1",
      payee_address: {
        street: "Königstraße",
        building: "12a",
        post_code: "70173",
        town: "Stuttgart",
        country: "DE",
      },
      payee_bank: "COBADEFFXXX",
      descriptor: "week 1",
    },
  );
  for (const bytes of vectors.decision_2.must_fail)
    assert.throws(() => parseDecision(fromBase64(bytes)), Invalid);
});

test("what is still held is as in the vectors", () => {
  const holds = new Holds();
  for (const entry of vectors.holds.entries) {
    const [, change] = holds.add({
      decision: parseDecision(fromBase64(entry.decision)),
      outcome: entry.outcome as Outcome,
      returnedMinor: entry.returned_minor,
    }) ?? ["", 0n];
    assert.equal(change === null ? null : Number(change), entry.change_in_held);
  }
  const left = holds.left();
  assert.deepEqual(
    left.map(([currency, minor]) => [currency, minor === null ? null : Number(minor)]),
    Object.entries(vectors.holds.still_held),
  );
});
