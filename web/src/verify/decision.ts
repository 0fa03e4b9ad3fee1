// A worker's secrets, and the encrypted decisions that they open.
import { gcm } from "@noble/ciphers/aes.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { base64urlnopad } from "@scure/base";
import type { Genesis } from "./board.ts";
import { hashIn, macIn } from "./crypto.ts";
import {
  type Bytes,
  ensure,
  fromBase64,
  orInvalid,
  parse,
  type Reader,
  same,
  withRaw,
} from "./wire.ts";

const PASSBOOK_PREFIX = "twp1.";

export interface Passbook {
  lookupToken: Bytes;
  tag: Bytes;
  bodyKey(salt: Bytes): Bytes;
}

/** The check bytes are keyed by the secret, so they also show that a server gave the true genesis. */
export function parsePassbook(text: string, genesis: Genesis): Passbook {
  const rule = "the link was not copied whole, or it belongs to another Tallyway";
  ensure(text.startsWith(PASSBOOK_PREFIX), rule);
  const bytes = orInvalid(
    () => fromBase64(text.slice(PASSBOOK_PREFIX.length), base64urlnopad),
    rule,
  );
  const secret = bytes.subarray(0, 32);
  ensure(
    same(bytes.subarray(32), macIn("passbook_check", secret, genesis.fingerprint).subarray(0, 4)),
    rule,
  );
  const lookupToken = macIn("token", secret);
  return {
    lookupToken,
    tag: hashIn("tag", lookupToken),
    bodyKey: (salt) => macIn("key", secret, salt),
  };
}

export interface Body {
  keyHash: Bytes;
  salt: Bytes;
  ciphertext: Bytes;
}

export const readBody = withRaw<Body>((reader) => ({
  keyHash: reader.hash(),
  salt: reader.take(16),
  ciphertext: reader.sized(),
}));

export function checkBody(body: Body, commitment: Bytes): void {
  ensure(
    same(hashIn("body", body.keyHash, body.salt, body.ciphertext), commitment),
    "a decision is not the one that was recorded",
  );
}

export const KIND_CODES = ["pay", "hold", "clawback", "release"] as const;

/** With the field names of the HTTP API and of a saved statement. */
function readFirstFields(reader: Reader) {
  const text = () => reader.text();
  return {
    id: text(),
    worker: text(),
    kind: reader.choice(KIND_CODES),
    amount_minor: reader.number(),
    currency: text(),
    bank: text(),
    account: text(),
    reason: reader.optional(text),
    payee_name: reader.optional(text),
    ref: reader.optional(text),
  };
}

function readDetails(reader: Reader) {
  const text = () => reader.text();
  return {
    replaces: reader.optional(text),
    payee_address: reader.optional(() => ({
      street: reader.optional(text),
      building: reader.optional(text),
      post_code: reader.optional(text),
      town: text(),
      region: reader.optional(text),
      country: text(),
    })),
    payee_bank: reader.optional(text),
    descriptor: reader.optional(text),
  };
}

export type Decision = ReturnType<typeof readFirstFields> & Partial<ReturnType<typeof readDetails>>;

/** Refuses what version 1 could hold, so that each decision has one encoding. */
function readSecondVersion(reader: Reader): Decision {
  const [first, details] = [readFirstFields(reader), readDetails(reader)];
  ensure(
    !fitsFirstVersion(first) || Object.values(details).some((field) => field !== undefined),
    "the decision is not in its own version",
  );
  return { ...first, ...details };
}

function fitsFirstVersion({ kind, account }: Decision): boolean {
  return kind !== "release" && /^\w{1,34}$/.test(account);
}

export function parseDecision(bytes: Bytes): Decision {
  if (bytes[0] === 2) return parse(bytes, readSecondVersion, 2);
  const decision = parse(bytes, readFirstFields);
  ensure(fitsFirstVersion(decision), "the decision is not in its own version");
  return decision;
}

export function openBody(body: Body, key: Bytes): Decision {
  const rule = "the key does not open the decision";
  ensure(same(sha256(key), body.keyHash), rule);
  const decision = parseDecision(
    orInvalid(() => gcm(key, new Uint8Array(12)).decrypt(body.ciphertext), rule),
  );
  ensure(
    /^[A-Z0-9]{3}$/.test(decision.currency) && decision.amount_minor > 0,
    "the decision is malformed",
  );
  return decision;
}
