// The statement file that `tallyway statement --out` writes and `tallyway verify` reads.
import { bytesToHex } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import {
  type Certificate,
  type Genesis,
  parseCertificate,
  readCertificate,
  referenceOf,
} from "./board.ts";
import { type Entry, LaneHistory, readProvenCount, readProvenEntry } from "./history.ts";
import { entriesOf, historyOf, isUncounted, type Statement, verdictOn } from "./statement.ts";
import { type Bytes, ensure, fromBase64, parse, versioned } from "./wire.ts";

const FORMAT = "tallyway-statement";
const VERSION = 1;

type Fields = Record<string, unknown>;

export function encoded(...values: { raw: Bytes }[]): string {
  return base64.encode(versioned(...values.map((value) => value.raw)));
}

/** An instant as the Java side writes it. */
export function instant(ms: number): string {
  return new Date(ms).toISOString().replace(".000Z", "Z");
}

/** Holds each entry's own key and never the passbook, so it opens nothing decided later. */
export function saveStatement(statement: Statement): Fields {
  const verdict = verdictOn(statement);
  const written = new Map<number, string>();
  const saveEntry = (entry: Entry): Fields => {
    const certificate = encoded(entry.certificate);
    const repeated = written.get(entry.window.lane) === certificate;
    written.set(entry.window.lane, certificate);
    return {
      ...(entry.opened
        ? { ...entry.opened.decision, key: base64.encode(entry.opened.key) }
        : { unreadable: true }),
      uncounted: isUncounted(statement, entry) || undefined,
      lane: entry.window.lane,
      slot: entry.leaf.slot,
      ordinal: entry.leaf.ordinal,
      reference: referenceOf(statement.genesis, entry.window.lane, entry.leaf.slot),
      sealed_at: instant(entry.window.sealedUtcMs),
      proof: encoded(entry.proven),
      certificate: repeated ? undefined : certificate,
    };
  };
  return {
    format: FORMAT,
    version: VERSION,
    deployment: bytesToHex(statement.genesis.fingerprint),
    tag: base64.encode(statement.tag),
    certificate: encoded(statement.board),
    lanes: statement.lanes.map(({ window, count, certificate, proven }) => ({
      lane: window.lane,
      window: window.window,
      count,
      proof: encoded(certificate, proven),
    })),
    entries: entriesOf(statement).map(saveEntry),
    complete: verdict.complete,
    as_of: instant(verdict.asOfMs),
    missing: verdict.missing.map((gap) => ({
      lane: gap.lane,
      first_ordinal: gap.first,
      last_ordinal: gap.last,
    })),
    stale_lanes: verdict.staleLanes,
    standing: statement.board.status.standing,
    convictions: statement.board.status.convictions.size,
  };
}

/** Rebuilds the statement from its proofs, and refuses a file whose readable fields say anything else. */
export function openStatement(file: unknown, genesis: Genesis): Statement {
  const saved = fieldsOf(file);
  ensure(saved.format === FORMAT, "this file is not a saved statement");
  ensure(saved.version === VERSION, "this statement was saved by a newer version");
  ensure(
    saved.deployment === bytesToHex(genesis.fingerprint),
    "this statement belongs to another Tallyway",
  );
  const statement: Statement = {
    genesis,
    tag: bytesOf(saved.tag),
    board: parseCertificate(bytesOf(saved.certificate), genesis),
    lanes: [],
  };
  for (const lane of listOf(saved.lanes)) {
    const history = parse(
      bytesOf(lane.proof),
      (reader) =>
        new LaneHistory(statement.tag, readCertificate(reader, genesis), readProvenCount(reader)),
    );
    ensure(!historyOf(statement, history.window.lane), "a lane is counted twice");
    statement.lanes.push(history);
  }
  const certificates = new Map<unknown, Certificate>();
  for (const entry of listOf(saved.entries)) {
    if (entry.certificate)
      certificates.set(entry.lane, parseCertificate(bytesOf(entry.certificate), genesis));
    const proven = parse(bytesOf(entry.proof), readProvenEntry);
    const history = historyOf(statement, proven.window.item.lane);
    const certificate = certificates.get(entry.lane);
    ensure(history && certificate, "a decision has no certificate");
    history.accept(certificate, proven, entry.key ? bytesOf(entry.key) : undefined);
  }
  ensure(
    canonical(saveStatement(statement)) === canonical(saved),
    "the file has been changed since it was saved",
  );
  return statement;
}

function canonical(value: unknown): string {
  return JSON.stringify(value, (_, part: unknown) =>
    isFields(part)
      ? Object.fromEntries(Object.entries(part).sort(([a], [b]) => (a < b ? -1 : 1)))
      : part,
  );
}

function isFields(value: unknown): value is Fields {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

export function fieldsOf(value: unknown): Fields {
  ensure(isFields(value), "the data is not in the expected form");
  return value;
}

export function listOf(value: unknown): Fields[] {
  ensure(Array.isArray(value), "the data is not in the expected form");
  return value.map(fieldsOf);
}

export function bytesOf(value: unknown): Bytes {
  ensure(typeof value === "string", "the data is not in the expected form");
  return fromBase64(value);
}
