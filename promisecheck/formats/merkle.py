"""RFC 6962 trees, windows with their void tails, and the counts map."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate

from promisecheck.formats.codec import Reader, require, sha256

DEPTH = 20
WINDOW_SLOTS = 1 << DEPTH
VOID_LEAF = b"\0"
COUNT_ROW_BYTES = 40


def leaf_hash(leaf: bytes) -> bytes:
    return sha256(b"\0" + leaf)


def node_hash(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + left + right)


def _uniform_subtrees(bottom: bytes) -> list[bytes]:
    return list(accumulate(range(DEPTH), lambda below, _: node_hash(below, below), initial=bottom))


VOIDS = _uniform_subtrees(leaf_hash(VOID_LEAF))
EMPTY_BUCKETS = _uniform_subtrees(sha256(b"\2"))


def root_from_path(bottom: bytes, index: int, size: int, path: Sequence[bytes]) -> bytes:
    require(index < size, "the index is outside the tree")
    siblings = list(reversed(path))
    last = size - 1
    while last:
        if index & 1 or index < last:
            require(siblings, "the path is too short")
            sibling = siblings.pop()
            bottom = node_hash(sibling, bottom) if index & 1 else node_hash(bottom, sibling)
        index >>= 1
        last >>= 1
    require(not siblings, "the path is too long")
    return bottom


def prefix_roots(hashes: Sequence[bytes]) -> list[bytes]:
    """The root over the first n hashes, for every n from 0."""
    roots = [sha256(b"")]
    peaks: list[bytes] = []
    for size, top in enumerate(hashes, 1):
        while size % 2 == 0:
            top = node_hash(peaks.pop(), top)
            size //= 2
        peaks.append(top)
        for peak in reversed(peaks[:-1]):
            top = node_hash(peak, top)
        roots.append(top)
    return roots


def window_root(used_leaves: Sequence[bytes]) -> bytes:
    row = [leaf_hash(leaf) for leaf in used_leaves or [VOID_LEAF]]
    for level in range(DEPTH):
        if len(row) % 2:
            row.append(VOIDS[level])
        row = [node_hash(row[i], row[i + 1]) for i in range(0, len(row), 2)]
    return row[0]


def bucket_of(tag: bytes) -> int:
    return int.from_bytes(tag[:3]) >> 4


def counts_root(counts: Mapping[bytes, int]) -> bytes:
    rows: dict[int, bytes] = {0: b""}
    for tag in sorted(counts):
        rows[bucket_of(tag)] = rows.get(bucket_of(tag), b"") + tag + counts[tag].to_bytes(8)
    row = {bucket: sha256(b"\2" + content) for bucket, content in rows.items()}
    for empty in EMPTY_BUCKETS[:DEPTH]:
        parents = {index >> 1 for index in row}
        row = {up: node_hash(row.get(2 * up, empty), row.get(2 * up + 1, empty)) for up in parents}
    return row[0]


@dataclass(frozen=True)
class WindowProof:
    leaves: list[tuple[int, bytes]]
    hashes: list[bytes]

    @staticmethod
    def read(reader: Reader) -> "WindowProof":
        return WindowProof(reader.many(lambda r: (r.num(), r.blob())), reader.many(Reader.hash))

    def root(self, used: int) -> bytes:
        leaves, hashes = self.leaves[::-1], self.hashes[::-1]

        def visit(level: int, start: int) -> bytes:
            end = start + (1 << level)
            if start >= used:
                while leaves and leaves[-1][0] < end:
                    require(leaves.pop()[1] == VOID_LEAF, "an unused slot is not void")
                return VOIDS[level]
            if not leaves or leaves[-1][0] >= end:
                require(hashes, "the window proof is too short")
                return hashes.pop()
            if level == 0:
                return leaf_hash(leaves.pop()[1])
            return node_hash(visit(level - 1, start), visit(level - 1, (start + end) // 2))

        root = visit(DEPTH, 0)
        require(not leaves and not hashes, "the window proof is too long")
        return root


@dataclass(frozen=True)
class CountProof:
    tag: bytes
    rows: bytes
    path: list[bytes]

    @staticmethod
    def read(reader: Reader) -> "CountProof":
        return CountProof(reader.hash(), reader.blob(), reader.many(Reader.hash))

    def root(self) -> bytes:
        return root_from_path(sha256(b"\2" + self.rows), bucket_of(self.tag), WINDOW_SLOTS, self.path)

    def count(self) -> int:
        rows = (self.rows[at : at + COUNT_ROW_BYTES] for at in range(0, len(self.rows), COUNT_ROW_BYTES))
        return next((int.from_bytes(row[32:]) for row in rows if row[:32] == self.tag), 0)
