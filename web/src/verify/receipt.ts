import { sha256 } from "@noble/hashes/sha2.js";
import { base64urlnopad } from "@scure/base";
import { type Genesis, logId, type Status, signingKeyFor } from "./board.ts";
import { tagged, verifies } from "./crypto.ts";
import { checkBody, type Decision, openBody } from "./decision.ts";
import { leafHash, rootFromPath } from "./merkle.ts";
import { type Bytes, ensure, fromBase64, parse, type Reader, same, withRaw } from "./wire.ts";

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

export interface Receipt {
  part: PublicPart;
  leaf: Leaf;
  decision: Decision;
}

/** Shows that the operator signed this decision. That it was sealed is a separate question. */
export function checkReceipt(text: string, genesis: Genesis, status?: Status): Receipt {
  const [prefix, publicText, privateText, ...more] = text.split(".");
  ensure(
    prefix === "tw1" && publicText && privateText && more.length === 0,
    "a receipt is three parts with dots between, and starts with tw1",
  );
  const part = parse(fromBase64(publicText, base64urlnopad), readPublicPart);
  const signed = tagged("batch", logId(genesis, part.lane), part.header.raw);
  const key = signingKeyFor(genesis, status, part.lane, part.header.window);
  ensure(verifies(key, signed, part.signature), "the receipt is not signed by this operator");
  const secret = parse(fromBase64(privateText, base64urlnopad), (reader) => ({
    key: reader.hash(),
    salt: reader.take(16),
    ciphertext: reader.sized(),
  }));
  const body = { ...secret, keyHash: sha256(secret.key) };
  const leaf = leafAt(part.leaf, part.slot);
  checkBody(body, leaf.commitment);
  return { part, leaf, decision: openBody(body, secret.key) };
}
