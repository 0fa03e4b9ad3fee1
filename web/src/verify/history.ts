// One tag's sealed entries in one lane, and whether they are all there.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import {
  type Certificate,
  type Genesis,
  readCertificate,
  readProvenWindow,
  type Status,
  sealedUnder,
  type WindowRecord,
} from "./board.ts";
import { checkBody, type Decision, openBody, readBody } from "./decision.ts";
import {
  checkWindowProof,
  leafHash,
  readWindowProof,
  rootFromPath,
  WINDOW_SIZE,
} from "./merkle.ts";
import { isMalformed, type Leaf, taggedLeafAt } from "./receipt.ts";
import { type Bytes, ensure, Invalid, parse, Reader, same, withRaw } from "./wire.ts";
import type { Census, Outcome, Outcomes } from "./word.ts";

const BUCKETS = 2 ** 20;

export function readCountProof(reader: Reader) {
  return { tag: reader.hash(), rows: reader.sized(), path: reader.hashes() };
}

export function countUnder(
  countsRoot: Bytes,
  { tag, rows, path }: ReturnType<typeof readCountProof>,
): number {
  const bucket = new DataView(tag.buffer, tag.byteOffset).getUint32(0) >>> 12;
  const root = rootFromPath(sha256(concatBytes(Uint8Array.of(2), rows)), bucket, BUCKETS, path);
  ensure(same(root, countsRoot), "the count of your decisions is not the sealed one");
  for (const reader = new Reader(rows); reader.remaining > 0; reader.take(8)) {
    if (same(reader.hash(), tag)) return reader.i64();
  }
  return 0;
}

export function readProvenLeaves(reader: Reader) {
  return { window: readProvenWindow(reader), proof: readWindowProof(reader) };
}

export function checkLeaves(
  status: Status,
  leaves: ReturnType<typeof readProvenLeaves>,
): WindowRecord {
  const window = sealedUnder(status, leaves.window);
  checkWindowProof(leaves.proof, window);
  return window;
}

export const readProvenCount = withRaw((reader) => ({
  window: readProvenWindow(reader),
  proof: readCountProof(reader),
}));
export const readProvenEntry = withRaw((reader) => ({
  ...readProvenLeaves(reader),
  body: readBody(reader),
}));

export type ProvenCount = ReturnType<typeof readProvenCount>;
export type ProvenEntry = ReturnType<typeof readProvenEntry>;

export function parsePage(bytes: Bytes, genesis: Genesis) {
  return parse(bytes, (reader) => ({
    certificate: readCertificate(reader, genesis),
    lane: reader.number(),
    count: reader.optional(readProvenCount),
    entries: reader.list(readProvenEntry),
  }));
}

/** A verified entry. It has no decision if the operator sealed one that its key does not open. */
export interface Entry {
  certificate: Certificate;
  proven: ProvenEntry;
  window: WindowRecord;
  leaf: Leaf;
  /** In hex, as a watch's word names it. */
  leafHash: string;
  opened: { key: Bytes; decision: Decision } | undefined;
  word?: Outcomes | undefined;
  /**
   * No bank is known to stand behind its outcome. A mirror only repeats what the platform says of its
   * old system, and a bank that the trust file does not list may be one.
   */
  outside?: "mirror" | "unlisted" | undefined;
}

export function outcomeOf(entry: Entry): Outcome {
  return entry.word?.byLeafHash.get(entry.leafHash)?.outcome ?? "unknown";
}

/** The part of a paid entry's money that came back, or zero. */
export function returnedOf(entry: Entry): number {
  return entry.word?.byLeafHash.get(entry.leafHash)?.returnedMinor ?? 0;
}

export interface Gap {
  lane: number;
  first: number;
  last: number;
}

/** One tag's entries in a run of one lane's windows, each on its own proof. */
export class Listing {
  /** By rising slot. */
  readonly entries: Entry[] = [];

  /** @param windows how many of the lane's windows come before the end of the run */
  constructor(
    readonly tag: Bytes,
    readonly lane: number,
    readonly fromWindow: number,
    readonly windows: number,
  ) {}

  spans({ window }: { window: number }): boolean {
    return this.fromWindow <= window && window < this.windows;
  }

  /** Takes an entry in any order, or refuses it and stays as it was. A repeat changes nothing. */
  accept(certificate: Certificate, proven: ProvenEntry, key: Bytes | undefined): Entry {
    const window = checkLeaves(certificate.status, proven);
    const [placed, ...more] = proven.proof.leaves;
    ensure(placed && more.length === 0, "the proof must hold exactly one leaf");
    const leaf = taggedLeafAt(placed.leaf, window.window * WINDOW_SIZE + placed.index);
    // Nobody owes the body of a malformed leaf, which shows the offence by itself.
    if (!isMalformed(leaf)) checkBody(proven.body, leaf.commitment);
    ensure(
      window.lane === this.lane && same(leaf.tag, this.tag),
      "a decision is about another account",
    );
    ensure(this.spans(window), "a decision is not among those counted");
    const at = this.entries.findLastIndex((other) => other.leaf.slot <= leaf.slot) + 1;
    const before = this.entries[at - 1];
    if (before?.leaf.slot === leaf.slot) return before;
    const entry = {
      certificate,
      proven,
      window,
      leaf,
      leafHash: bytesToHex(leafHash(placed.leaf)),
      opened: key && tryOpen(leaf, proven, key),
    };
    this.entries.splice(at, 0, entry);
    return entry;
  }
}

/** The windows that a count spans. An entry whose ordinal is above it was left uncounted. */
export class LaneHistory extends Listing {
  readonly window: WindowRecord;
  readonly count: number;
  census: Census | undefined;

  constructor(
    tag: Bytes,
    readonly certificate: Certificate,
    readonly proven: ProvenCount,
  ) {
    ensure(same(proven.proof.tag, tag), "the count is for another account");
    const window = sealedUnder(certificate.status, proven.window);
    super(tag, window.lane, 0, window.window + 1);
    this.window = window;
    this.count = countUnder(window.countsRoot, proven.proof);
  }

  /** Whether a watch that holds all those windows found exactly the entries that are listed. */
  agreesWith(census: Census): boolean {
    return census.windows === this.windows && census.leaves === this.entries.length;
  }

  gaps(): Gap[] {
    const shown = this.entries
      .map((entry) => entry.leaf.ordinal)
      .filter((ordinal) => ordinal <= this.count)
      .sort((a, b) => a - b);
    return [...shown, this.count + 1]
      .map((ordinal, at) => ({
        lane: this.window.lane,
        first: (shown[at - 1] ?? 0) + 1,
        last: ordinal - 1,
      }))
      .filter((gap) => gap.first <= gap.last);
  }
}

/** The entries that carry a number which an earlier one has reached, or a false one. */
export function misnumberedIn(listings: Listing[]): Entry[] {
  const highest = new Map<number, number>();
  return listings
    .flatMap(({ entries }) => entries)
    .filter(({ window, leaf }) => {
      const before = highest.get(window.lane) ?? 0;
      highest.set(window.lane, Math.max(before, leaf.ordinal));
      return leaf.ordinal <= before;
    });
}

function tryOpen(leaf: Leaf, proven: ProvenEntry, key: Bytes): Entry["opened"] {
  try {
    if (isMalformed(leaf)) checkBody(proven.body, leaf.commitment);
    return { key, decision: openBody(proven.body, key) };
  } catch (error) {
    if (error instanceof Invalid) return undefined;
    throw error;
  }
}
