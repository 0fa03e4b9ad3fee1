// RFC 6962 trees, and windows whose unused slots are void.
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import {
  type Bytes,
  ensure,
  type Raw,
  type Read,
  type Reader,
  same,
  versioned,
  withRaw,
} from "./wire.ts";

const WINDOW_BITS = 20;
export const WINDOW_SIZE = 2 ** WINDOW_BITS;
const VOID_LEAF = Uint8Array.of(0);

export function leafHash(leaf: Bytes): Bytes {
  return sha256(concatBytes(Uint8Array.of(0), leaf));
}

function node(left: Bytes, right: Bytes): Bytes {
  return sha256(concatBytes(Uint8Array.of(1), left, right));
}

const voids: Bytes[] = [leafHash(VOID_LEAF)];

export function voidSubtree(level: number): Bytes {
  voids[level] ??= node(voidSubtree(level - 1), voidSubtree(level - 1));
  return voids[level];
}

export function rootFromPath(leaf: Bytes, index: number, size: number, path: Bytes[]): Bytes {
  ensure(index < size, "the leaf is outside the tree");
  const rest = [...path];
  let hash = leaf;
  for (
    let at = index, last = size - 1;
    last > 0;
    at = Math.floor(at / 2), last = Math.floor(last / 2)
  ) {
    if (at % 2 === 1 || at < last) {
      const sibling = rest.shift();
      ensure(sibling, "the path is too short");
      hash = at % 2 === 1 ? node(sibling, hash) : node(hash, sibling);
    }
  }
  ensure(rest.length === 0, "the path is too long");
  return hash;
}

export interface Head {
  size: number;
  root: Bytes;
}

export function readHead(reader: Reader): Head {
  return { size: reader.number(), root: reader.hash() };
}

export interface Proven<T> {
  item: Raw<T>;
  index: number;
  path: Bytes[];
}

export function readProven<T extends object>(reader: Reader, read: Read<T>): Proven<T> {
  return { item: withRaw(read)(reader), index: reader.number(), path: reader.hashes() };
}

export function under<T>(head: Head, { item, index, path }: Proven<T>): Raw<T> {
  const root = rootFromPath(leafHash(versioned(item.raw)), index, head.size, path);
  ensure(same(root, head.root), "a record is not under the board's certificate");
  return item;
}

export interface WindowProof {
  leaves: { index: number; leaf: Bytes }[];
  hashes: Bytes[];
}

export const readWindowProof = withRaw<WindowProof>((reader) => {
  const leaves = reader.list(() => ({ index: reader.number(), leaf: reader.sized() }));
  const rising = leaves.every(
    ({ index }, at) => index > (leaves[at - 1]?.index ?? -1) && index < WINDOW_SIZE,
  );
  ensure(leaves.length > 0 && rising, "the leaves are out of order");
  return { leaves, hashes: reader.hashes() };
});

export function checkWindowProof(proof: WindowProof, window: { used: number; root: Bytes }): void {
  const leaves = [...proof.leaves];
  const hashes = [...proof.hashes];
  const takeBefore = (end: number) =>
    leaves[0] && leaves[0].index < end ? leaves.shift() : undefined;
  const visit = (level: number, start: number): Bytes => {
    const end = start + 2 ** level;
    if (start >= window.used) {
      for (let next = takeBefore(end); next; next = takeBefore(end)) {
        ensure(same(next.leaf, VOID_LEAF), "the proof shows a leaf in an unused slot");
      }
      return voidSubtree(level);
    }
    if (level > 0 && leaves[0] && leaves[0].index < end) {
      return node(visit(level - 1, start), visit(level - 1, (start + end) / 2));
    }
    const placed = takeBefore(end);
    const hash = placed ? leafHash(placed.leaf) : hashes.shift();
    ensure(hash, "the proof is too short");
    return hash;
  };
  ensure(
    same(visit(WINDOW_BITS, 0), window.root) && hashes.length === 0,
    "a proof does not lead to the sealed root",
  );
}
