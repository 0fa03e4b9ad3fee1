// What a watch signs about an account: how many leaves it has, and what became of each.
import { bytesToHex } from "@noble/hashes/utils.js";
import { logId, type Status } from "./board.ts";
import { tagged, verifies } from "./crypto.ts";
import type { Trust } from "./trust.ts";
import { type Bytes, ensure, parse, type Read, type Reader, same, withRaw } from "./wire.ts";

export const OUTCOMES = [
  "unknown",
  "not_sent",
  "at_bank",
  "in_doubt",
  "paid",
  "rejected",
  "cancelled",
  "returned",
  "recorded",
] as const;

export type Outcome = (typeof OUTCOMES)[number];

/** The choice for a part that came back is older than `recorded`. */
const OUTCOME_CHOICES = [...OUTCOMES.slice(0, -1), "part_back", "recorded"] as const;

export function isCarriedOut(outcome: Outcome): boolean {
  return outcome === "paid" || outcome === "recorded";
}

export const OUTCOMES_A_WORD = 256;
const MAX_OUTCOME_AGE_MS = 5000;

function listedWatch(trust: Trust, key: Bytes) {
  return trust.watches.find((watch) => watch.independent && same(watch.key, key));
}

/** A word with no lane is about the whole deployment. */
function parseWord<T extends { lane: number | undefined }>(
  bytes: Bytes,
  trust: Trust,
  domain: string,
  read: Read<T>,
) {
  return parse(
    bytes,
    withRaw((reader) => {
      const key = reader.hash();
      const said = withRaw(read)(reader);
      const signer = listedWatch(trust, key);
      ensure(signer, "it is signed by no independent watch that trust.json lists");
      const { genesis } = trust;
      const scope = said.lane === undefined ? genesis.fingerprint : logId(genesis, said.lane);
      const signed = tagged(domain, scope, said.raw);
      ensure(verifies(key, signed, reader.signature()), "a watch's signature is not genuine");
      return { ...said, signer };
    }),
  );
}

/** For a word of a watch that `trust` does not list, a trust that takes that one key at its word. */
export function trustOfUnlisted(word: Bytes, trust: Trust): Trust | undefined {
  const key = parse(word, (reader) => {
    const signer = reader.hash();
    reader.take(reader.remaining);
    return signer;
  });
  if (listedWatch(trust, key)) return undefined;
  const watch = { name: "", party: "", origin: "", key, independent: true };
  return { ...trust, watches: [watch], paymentSide: [key] };
}

export function parseCensus(bytes: Bytes, trust: Trust) {
  return parseWord(bytes, trust, "census", (reader) => ({
    lane: reader.number(),
    tag: reader.hash(),
    windows: reader.number(),
    leaves: reader.number(),
    misnumbered: reader.number(),
  }));
}

export type Census = ReturnType<typeof parseCensus>;

/** Which of the first `convictions` a statement must hold, if it cannot hold them all. */
export function parseRelevantConvictions(bytes: Bytes, trust: Trust, tag: Bytes) {
  const word = parseWord(bytes, trust, "relevant", (reader) => ({
    lane: undefined,
    tag: reader.hash(),
    convictions: reader.number(),
    indexes: reader.list(() => reader.number()),
  }));
  ensure(
    same(word.tag, tag) && word.indexes.every((index) => index < word.convictions),
    "the word on convictions is about something else",
  );
  return word;
}

export type RelevantConvictions = ReturnType<typeof parseRelevantConvictions>;

function readPinning(reader: Reader) {
  return {
    signer: reader.hash(),
    said: withRaw((fields) => ({ watch: fields.hash(), untilUtcMs: fields.number() }))(reader),
    signature: reader.signature(),
  };
}

function isPinned(
  watch: Bytes,
  pinning: ReturnType<typeof readPinning> | undefined,
  { paymentSide, genesis }: Trust,
  atUtcMs: number,
): boolean {
  const isPaymentSides = (key: Bytes) => paymentSide.some((own) => same(own, key));
  if (isPaymentSides(watch)) return true;
  if (!pinning) return false;
  const { signer, said, signature } = pinning;
  return (
    isPaymentSides(signer) &&
    same(said.watch, watch) &&
    said.untilUtcMs >= atUtcMs &&
    verifies(signer, tagged("pinning", genesis.fingerprint, said.raw), signature)
  );
}

/** What became of one decision. */
export interface Report {
  outcome: Outcome;
  /** The part of a paid one's money that came back, or zero. */
  returnedMinor: number;
}

function readReport(reader: Reader): Report {
  const outcome = reader.choice(OUTCOME_CHOICES);
  if (outcome !== "part_back") return { outcome, returnedMinor: 0 };
  const returnedMinor = reader.number();
  ensure(returnedMinor > 0, "the part that came back is zero");
  return { outcome: "paid", returnedMinor };
}

/**
 * Refuses a word that is older than `board` allows, since a payment may have been made since.
 *
 * @param sealedUtcMs when the lane's count was sealed, which may be after `board`
 */
export function parseOutcomes(bytes: Bytes, trust: Trust, board: Status, sealedUtcMs: number) {
  const word = parseWord(bytes, trust, "outcomes", (reader) => ({
    lane: reader.number(),
    height: reader.number(),
    timeMs: reader.number(),
    byLeafHash: new Map<string, Report>(
      reader.list(() => [bytesToHex(reader.hash()), readReport(reader)]),
    ),
    pinning: reader.optional(readPinning),
  }));
  ensure(
    isPinned(word.signer.key, word.pinning, trust, Math.max(board.utcMs, sealedUtcMs)),
    "the word on the payments is from a watch that the payment side has not pinned",
  );
  ensure(
    word.timeMs >= board.timeMs - MAX_OUTCOME_AGE_MS,
    "the word on what became of the payments is too old",
  );
  return word;
}

export type Outcomes = ReturnType<typeof parseOutcomes>;
