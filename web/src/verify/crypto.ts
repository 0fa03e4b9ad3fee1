import * as ed25519 from "@noble/ed25519";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Bytes } from "./wire.ts";

ed25519.hashes.sha512 = sha512;

export function tagged(domain: string, ...parts: Bytes[]): Bytes {
  return concatBytes(utf8ToBytes(`tw1/${domain}\0`), ...parts);
}

export function hashIn(domain: string, ...parts: Bytes[]): Bytes {
  return sha256(tagged(domain, ...parts));
}

export function macIn(domain: string, key: Bytes, ...parts: Bytes[]): Bytes {
  return hmac(sha256, key, tagged(domain, ...parts));
}

/** The same verdict as the board's: the library alone would accept an R of mixed order. */
export function verifies(key: Bytes, message: Bytes, signature: Bytes): boolean {
  try {
    const r = ed25519.Point.fromBytes(signature.subarray(0, 32));
    return (
      !r.isSmallOrder() &&
      r.isTorsionFree() &&
      ed25519.verify(signature, message, key, { zip215: false })
    );
  } catch {
    return false;
  }
}
