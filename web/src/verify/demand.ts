// What a worker can ask of the board, and the replies that prove themselves.
import { concatBytes } from "@noble/hashes/utils.js";
import { hashIn } from "./crypto.ts";
import { readBody } from "./decision.ts";
import { readCountProof } from "./history.ts";
import { readWindowProof } from "./merkle.ts";
import { type PublicPart, readPublicPart } from "./receipt.ts";
import { type Bytes, encodeNumber, type Read, type Reader } from "./wire.ts";

export interface Demand {
  id: Bytes;
  fields: Bytes;
}

export function inclusionDemand(part: PublicPart): Demand {
  const kind = Uint8Array.of(0);
  const question = [part.lane, part.slot, part.leaf.length].map(encodeNumber);
  return {
    id: hashIn("demand", kind, ...question, part.leaf),
    fields: concatBytes(kind, part.raw),
  };
}

export function entryDemand(
  lane: number,
  tag: Bytes,
  ordinal: number,
  sealedWindows: number,
): Demand {
  const fields = concatBytes(
    Uint8Array.of(1),
    encodeNumber(lane),
    tag,
    encodeNumber(ordinal),
    encodeNumber(sealedWindows),
  );
  return { id: hashIn("demand", fields), fields };
}

export function skipDemand(reader: Reader): void {
  reader.choice<Read<unknown>>([
    readPublicPart,
    () => [reader.number(), reader.hash(), reader.number(), reader.number()],
    () => [reader.number(), reader.number(), reader.number()],
  ])(reader);
}

export function readNotice(reader: Reader) {
  return {
    event: reader.choice(["filed", "answered"] as const),
    demandId: reader.hash(),
    timeMs: reader.number(),
    deadlineMs: reader.number(),
  };
}

export function readAnswer(reader: Reader) {
  const kind = reader.choice(["leaves", "entries", "count"] as const);
  const place = { lane: reader.number(), window: reader.number() };
  switch (kind) {
    case "leaves":
      return { kind, ...place, proof: readWindowProof(reader) };
    case "entries":
      return { kind, ...place, proof: readWindowProof(reader), bodies: reader.list(readBody) };
    case "count":
      return { kind, ...place, proof: readCountProof(reader) };
  }
}
