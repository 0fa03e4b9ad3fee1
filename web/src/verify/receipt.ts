import { sha256 } from "@noble/hashes/sha2.js";
import { base64urlnopad } from "@scure/base";
import { type Genesis, logId, type Status, signingKeyFor } from "./board.ts";
import { tagged, verifies } from "./crypto.ts";
import { checkBody, type Decision, openBody } from "./decision.ts";
import { leafHash, rootFromPath } from "./merkle.ts";
import { type Bytes, ensure, fromBase64, Invalid, parse, Reader, same, withRaw } from "./wire.ts";

export interface Leaf {
  slot: number;
  tag: Bytes;
  ordinal: number;
  commitment: Bytes;
}

export function leafAt(bytes: Bytes, slot: number): Leaf {
  const leaf = parse(bytes, (reader) => ({
    slot: reader.i64(),
    tag: reader.hash(),
    ordinal: reader.i64(),
    commitment: reader.hash(),
  }));
  ensure(leaf.slot === slot && leaf.ordinal >= 1, "a leaf is malformed");
  return leaf;
}

const LEAF_BYTES = 81;
const LEAF_VERSION = 1;
const TAG_OFFSET = 9;
const COMMITMENT_OFFSET = 49;

/**
 * What a sealed leaf is to the account whose tag it bears. One with a false slot or ordinal is
 * given its true slot and the ordinal 0.
 */
export function taggedLeafAt(bytes: Bytes, slot: number): Leaf {
  try {
    return leafAt(bytes, slot);
  } catch (error) {
    const [tag] = tagsIn([{ leaf: bytes }]);
    if (!tag || !(error instanceof Invalid)) throw error;
    return { slot, tag, ordinal: 0, commitment: bytes.subarray(COMMITMENT_OFFSET) };
  }
}

export function isMalformed({ ordinal }: Leaf): boolean {
  return ordinal === 0;
}

/** The tags of those leaves that have one. A false slot or ordinal still names its account. */
export function tagsIn(placed: { leaf: Bytes }[]): Bytes[] {
  return placed
    .filter(({ leaf }) => leaf.length === LEAF_BYTES && leaf[0] === LEAF_VERSION)
    .map(({ leaf }) => leaf.subarray(TAG_OFFSET, TAG_OFFSET + 32));
}

const readHeader = withRaw((reader) => ({
  lane: reader.number(),
  window: reader.number(),
  blockHash: reader.hash(),
  firstSlot: reader.number(),
  count: reader.number(),
  root: reader.hash(),
}));

export const readPublicPart = withRaw((reader: Reader) => {
  const header = readHeader(reader);
  const signature = reader.signature();
  const index = reader.number();
  const leaf = reader.sized();
  ensure(
    same(rootFromPath(leafHash(leaf), index, header.count, reader.hashes()), header.root),
    "the receipt has been altered",
  );
  return { header, signature, lane: header.lane, slot: header.firstSlot + index, leaf };
});

export type PublicPart = ReturnType<typeof readPublicPart>;

function readPrivatePart(reader: Reader) {
  return { key: reader.hash(), salt: reader.take(16), ciphertext: reader.sized() };
}

/** The version, key, salt and the ciphertext's length fit in this many characters. */
const PRIVATE_HEAD_CHARACTERS = 68;

/**
 * How many characters of `text` are the private part of `publicText`, or 0. Words after a full stop
 * look like one, so only the leaf's commitment can tell.
 */
export function privatePartLength(text: string, publicText: string): number {
  try {
    const { leaf, slot } = parse(fromBase64(publicText, base64urlnopad), readPublicPart);
    const length = statedLength(text);
    bodyIn(text.slice(0, length), leafAt(leaf, slot));
    return length;
  } catch (error) {
    if (error instanceof Invalid) return 0;
    throw error;
  }
}

function bodyIn(privateText: string, { commitment }: Leaf) {
  const secret = parse(fromBase64(privateText, base64urlnopad), readPrivatePart);
  const body = { ...secret, keyHash: sha256(secret.key) };
  checkBody(body, commitment);
  return body;
}

function statedLength(text: string): number {
  const reader = new Reader(fromBase64(text.slice(0, PRIVATE_HEAD_CHARACTERS), base64urlnopad));
  reader.take(1 + 32 + 16);
  // A ciphertext is under 2^14 bytes. A length that is garbled is found out when the part is read.
  const low = reader.u8();
  const ciphertextBytes = low < 128 ? low : low - 128 + reader.u8() * 128;
  return Math.min(text.length, Math.ceil(((reader.position + ciphertextBytes) * 4) / 3));
}

/** How many characters of `text` are a public part, or all of them if it begins with none. */
export function publicPartLength(text: string): number {
  try {
    const whole = text.padEnd(Math.ceil(text.length / 4) * 4, "A");
    const reader = new Reader(fromBase64(whole, base64urlnopad));
    reader.u8();
    readPublicPart(reader);
    return Math.min(text.length, Math.ceil((reader.position * 4) / 3));
  } catch (error) {
    if (error instanceof Invalid) return text.length;
    throw error;
  }
}

/** The log gives no more than this for a payout that still waits. */
export interface PublicReceipt {
  part: PublicPart;
  leaf: Leaf;
}

export interface Receipt extends PublicReceipt {
  text: string;
  decision: Decision;
}

/** The signature is not by the key that a status gives. Only a new enough status knows that key. */
export class NotSigned extends Invalid {
  constructor(readonly part: PublicPart) {
    super("the receipt is not signed by this operator");
  }
}

/** A key of the operator signed it, but for another key's window or a lane that does not exist. */
export class Stray extends NotSigned {
  constructor(readonly receipt: PublicReceipt) {
    super(receipt.part);
  }
}

const FORM = "a receipt is three parts with dots between, and starts with tw1";

/** Shows that the operator signed a receipt's leaf, with or without its private part. */
export function checkPublicPart(text: string, genesis: Genesis, status?: Status): PublicReceipt {
  const [prefix, publicText] = text.split(".");
  ensure(prefix === "tw1" && publicText, FORM);
  const part = parse(fromBase64(publicText, base64urlnopad), readPublicPart);
  const signed = tagged("batch", logId(genesis, part.lane), part.header.raw);
  const key = signingKeyFor(genesis, status, part.lane, part.header.window);
  const opened = () => ({ part, leaf: leafAt(part.leaf, part.slot) });
  const laneMayExist = !status || part.lane < status.lanes.length;
  if (laneMayExist && verifies(key, signed, part.signature)) return opened();
  throw status?.keys.some((term) => verifies(term.key, signed, part.signature))
    ? new Stray(opened())
    : new NotSigned(part);
}

/** Shows that the operator signed this decision. That it was sealed is a separate question. */
export function checkReceipt(text: string, genesis: Genesis, status?: Status): Receipt {
  const [, , privateText, ...more] = text.split(".");
  ensure(privateText && more.length === 0, FORM);
  const { part, leaf } = checkPublicPart(text, genesis, status);
  const body = bodyIn(privateText, leaf);
  return { text, part, leaf, decision: openBody(body, body.key) };
}
