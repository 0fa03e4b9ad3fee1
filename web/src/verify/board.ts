// The genesis, and the status that four of its seven parties sign.
import { bytesToHex } from "@noble/hashes/utils.js";
import {
  checkShownBy,
  checkSigned,
  type Milestone,
  type Party,
  readAmendments,
  readParty,
  readSignatures,
  type Signatures,
  seatsAt,
} from "./amendments.ts";
import { hashIn, tagged } from "./crypto.ts";
import { type Head, type Proven, readHead, readProven, under } from "./merkle.ts";
import { type Bytes, encodeNumber, ensure, parse, type Raw, type Reader, withRaw } from "./wire.ts";

const QUORUM = 4;
export const MAX_LANES = 32;

/** Added to the standing's byte when amendments follow the other fields of a status. */
const AMENDED = 0x80;

export interface Genesis {
  fingerprint: Bytes;
  /** The founders. */
  parties: Party[];
  accounts: { name: string; key: Bytes }[];
  firstSigningKey: Bytes;
  /** At the founding. A status says how many there are now. */
  lanes: number;
  /** The changes of seats, lanes and shards since the founding, as far as they are known. */
  milestones: Milestone[];
}

export function parseGenesis(bytes: Bytes): Genesis {
  return parse(bytes, (reader) => {
    const parties = reader.list(readParty);
    const accounts = reader.list(() => ({
      name: reader.text(),
      key: reader.hash(),
      balance: reader.number(),
    }));
    const operator = { account: reader.text(), key: reader.hash(), minimumBond: reader.number() };
    const lanes = reader.number();
    // The shards, deadlines and cards matter here only through the fingerprint.
    reader.take(reader.remaining);
    return {
      fingerprint: hashIn("genesis", bytes),
      parties,
      accounts,
      firstSigningKey: operator.key,
      lanes,
      milestones: [],
    };
  });
}

export function logId(genesis: Genesis, lane: number): Bytes {
  ensure(lane < MAX_LANES, "there is no such lane");
  return hashIn("log_id", genesis.fingerprint, encodeNumber(lane));
}

export function referenceOf(genesis: Genesis, lane: number, slot: number): string {
  return `TW${bytesToHex(genesis.fingerprint.subarray(0, 3)).toUpperCase()}-${lane}-${slot}`;
}

export function readReservedWindow(reader: Reader) {
  return {
    lane: reader.number(),
    window: reader.number(),
    blockHash: reader.hash(),
    signingKey: reader.hash(),
    bond: reader.number(),
    reservedAtMs: reader.number(),
    deadlineMs: reader.number(),
  };
}

export type ReservedWindow = ReturnType<typeof readReservedWindow>;

export function readWindowRecord(reader: Reader) {
  return {
    ...readReservedWindow(reader),
    used: reader.number(),
    root: reader.hash(),
    countsRoot: reader.hash(),
    sealedAtMs: reader.number(),
    sealedUtcMs: reader.number(),
  };
}

export type WindowRecord = ReturnType<typeof readWindowRecord>;

export function readProvenWindow(reader: Reader): Proven<WindowRecord> {
  return readProven(reader, readWindowRecord);
}

export interface LaneStatus {
  open: ReservedWindow[];
  records: Head;
  logRoot: Bytes;
  countsRoot: Bytes;
  decisions: number;
}

function readLane(reader: Reader): LaneStatus {
  return {
    open: reader.list(readReservedWindow),
    records: readHead(reader),
    logRoot: reader.hash(),
    countsRoot: reader.hash(),
    decisions: reader.number(),
  };
}

const readStatus = withRaw((reader) => {
  const moment = {
    height: reader.number(),
    blockHash: reader.hash(),
    timeMs: reader.number(),
    utcMs: reader.number(),
  };
  const flagged = reader.u8();
  const standing = (["active", "suspended"] as const)[flagged & ~AMENDED];
  ensure(standing, "a kind is unknown");
  return {
    ...moment,
    standing,
    bondNumber: reader.number(),
    bond: reader.number(),
    balancesHash: reader.hash(),
    keys: reader.list(() => ({
      key: reader.hash(),
      firstWindows: reader.list(() => reader.number()),
    })),
    lanes: reader.list(readLane),
    convictions: readHead(reader),
    notices: readHead(reader),
    openDemands: reader.number(),
    amendments: flagged & AMENDED ? readAmendments(reader) : undefined,
  };
});

export type Status = ReturnType<typeof readStatus>;

export type Certificate = Raw<{
  status: Status;
  signatures: Signatures;
}>;

/** Reads a certificate and checks it, so that no unchecked one exists. */
export function readCertificate(reader: Reader, genesis: Genesis): Certificate {
  const certificate = withRaw(() => ({
    status: readStatus(reader),
    signatures: readSignatures(reader),
  }))(reader);
  const { status, signatures } = certificate;
  const signed = tagged("status", genesis.fingerprint, status.raw);
  checkSigned(seatsAt(status.height, status.amendments, genesis), signatures, QUORUM, signed);
  checkShownBy(genesis.milestones, status);
  return certificate;
}

export function parseCertificate(bytes: Bytes, genesis: Genesis): Certificate {
  return parse(bytes, (reader) => readCertificate(reader, genesis));
}

export function laneOf(status: Status, lane: number): LaneStatus {
  const found = status.lanes[lane];
  ensure(found, "there is no such lane");
  return found;
}

export function sealedUnder(status: Status, window: Proven<WindowRecord>): WindowRecord {
  return under(laneOf(status, window.item.lane).records, window);
}

/** The key for a window. With no status to hand, only the first key is known. */
export function signingKeyFor(
  genesis: Genesis,
  status: Status | undefined,
  lane: number,
  window: number,
): Bytes {
  const term = status?.keys.findLast(
    ({ firstWindows }) => (firstWindows[lane] ?? Infinity) <= window,
  );
  return term?.key ?? genesis.firstSigningKey;
}
