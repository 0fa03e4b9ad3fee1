// What a worker can ask of the board, and the replies that prove themselves.
import { base64, base64urlnopad } from "@scure/base";
import type { WindowRecord } from "./board.ts";
import { hashIn } from "./crypto.ts";
import { readBody } from "./decision.ts";
import { readCountProof } from "./history.ts";
import { leafHash, readWindowProof, rootFromPath, WINDOW_SIZE } from "./merkle.ts";
import { type PublicPart, readPublicPart, tagsIn } from "./receipt.ts";
import {
  type Bytes,
  encodeNumber,
  ensure,
  fromBase64,
  parse,
  type Read,
  type Reader,
  same,
  versioned,
  withRaw,
} from "./wire.ts";

export interface Demand {
  id: Bytes;
  /** As `POST /v1/demands` takes it. */
  item: object;
}

/** Only the receipt's public part is sent. */
export function inclusionDemand(part: PublicPart): Demand {
  const question = [part.lane, part.slot, part.leaf.length].map(encodeNumber);
  return {
    id: hashIn("demand", Uint8Array.of(0), ...question, part.leaf),
    item: { receipt: `tw1.${base64urlnopad.encode(versioned(part.raw))}` },
  };
}

/** The receipt that a demand is about, if it is about one. */
export function receiptIn({ item }: Demand): PublicPart | undefined {
  return "receipt" in item
    ? parse(fromBase64(String(item.receipt).replace("tw1.", ""), base64urlnopad), readPublicPart)
    : undefined;
}

/** Refuses a path unless it shows the receipt's own leaf, sealed under its own reservation. */
export function ensureIncluded(part: PublicPart, sealed: WindowRecord, path: Bytes[]): void {
  const { header } = part;
  const slots = [header.firstSlot, header.firstSlot + header.count - 1];
  ensure(
    header.lane === sealed.lane &&
      header.window === sealed.window &&
      same(header.blockHash, sealed.blockHash) &&
      slots.every((slot) => Math.floor(slot / WINDOW_SIZE) === sealed.window),
    "the answer is to another demand",
  );
  const root = rootFromPath(leafHash(part.leaf), part.slot % WINDOW_SIZE, WINDOW_SIZE, path);
  ensure(same(root, sealed.root), "the answer does not show your receipt");
}

export function entryDemand(
  lane: number,
  tag: Bytes,
  ordinal: number,
  sealedWindows: number,
): Demand {
  return {
    id: hashIn(
      "demand",
      Uint8Array.of(1),
      encodeNumber(lane),
      tag,
      encodeNumber(ordinal),
      encodeNumber(sealedWindows),
    ),
    item: { lane, tag: base64.encode(tag), ordinal, sealed_windows: sealedWindows },
  };
}

/** Whom or what a demand is about: an account, or some slots. */
export interface Subject {
  tags: Bytes[];
  slots?: { lane: number; first: number; count: number };
}

export function readDemandSubject(reader: Reader): Subject {
  return reader.choice<Read<Subject>>([
    () => ({ tags: tagsIn([readPublicPart(reader)]) }),
    () => {
      const [, tag] = [reader.number(), reader.hash(), reader.number(), reader.number()] as const;
      return { tags: [tag] };
    },
    () => ({
      tags: [],
      slots: { lane: reader.number(), first: reader.number(), count: reader.number() },
    }),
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

/** The answer to an entry demand: that entry, or a count that is lower. */
export function readEntryAnswer(reader: Reader) {
  const kind = reader.choice([undefined, "entries", "count"] as const);
  const place = { lane: reader.number(), window: reader.number() };
  return kind === "count"
    ? { kind, ...place, proof: withRaw(readCountProof)(reader) }
    : {
        kind: "entries" as const,
        ...place,
        proof: readWindowProof(reader),
        bodies: reader.list(readBody),
      };
}
