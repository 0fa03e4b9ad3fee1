"""The sealed leaves of every lane, rebuilt to the roots that the board certified."""

import hashlib
import mmap
from collections import Counter
from itertools import accumulate
from pathlib import Path

from promisecheck.formats.codec import require
from promisecheck.formats.merkle import VOID_LEAF, WINDOW_SLOTS, counts_root, window_root
from promisecheck.formats.receipt import LEAF_BYTES, Leaf
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.history import History
from promisecheck.judge.observations import Timeline
from promisecheck.record import Exchange, Record


def _mapped(path: Path) -> mmap.mmap | bytes:
    with path.open("rb") as file:
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) if path.stat().st_size else b""


class SealedLane:
    def __init__(self, record: Record, history: History, lane: int) -> None:
        self.lane, self._history = lane, history
        self._starts = list(accumulate((window.used for window in history.windows[lane]), initial=0))
        self._accounts: list[tuple[int, int]] = []
        self._data, self._claims = _mapped(record.leaves(lane)), _mapped(record.claims(lane))

    def leaf(self, slot: int) -> bytes:
        index = self._index(slot)
        return VOID_LEAF if index is None else self._data[index * LEAF_BYTES : (index + 1) * LEAF_BYTES]

    def claim(self, slot: int) -> int:
        """The ledger's word on this slot, as a `claim_code`."""
        index = self._index(slot) if slot // WINDOW_SLOTS < len(self._starts) - 1 else None
        return 0 if index is None else self._claims[index]

    def _index(self, slot: int) -> int | None:
        window, index = divmod(slot, WINDOW_SLOTS)
        return self._starts[window] + index if index < self._history.window_of(self.lane, slot).used else None

    def accounts_by(self, timeline: Timeline, when: float) -> int:
        """The number of accounts in the windows sealed by then. It needs the audit."""
        return max((count for ms, count in self._accounts if timeline.wall_time(ms) <= when), default=0)

    def audit(self, findings: Findings, ending: list[Exchange]) -> Counter[bytes]:
        """Does a watch's work over again. Gives the number of leaves of each tag."""
        counts: Counter[bytes] = Counter()
        windows = self._history.windows[self.lane]
        for number, window in enumerate(windows):
            when, what = window.sealed_utc_ms / 1000, f"lane {self.lane}, window {number}"
            slots = range(number * WINDOW_SLOTS, number * WINDOW_SLOTS + window.used)
            leaves = [self.leaf(slot) for slot in slots]
            with findings.verifying(Promise.NO_DAMAGE, when, what):
                require(window_root(leaves) == window.root, "the leaves served are not those sealed")
            with findings.verifying(Promise.WHOLE_LIST, when, what):
                for slot, leaf in zip(slots, map(Leaf.of, leaves), strict=True):
                    counts[leaf.tag] += 1
                    require(leaf.slot == slot and leaf.ordinal == counts[leaf.tag], "a leaf is misnumbered")
            self._accounts.append((window.sealed_at_ms, len(counts)))
        if windows:
            agrees = counts_root(counts) == windows[-1].counts_root
            findings.check(Promise.WHOLE_LIST, agrees, 0, "lane %d's last counts root is wrong", self.lane)
        digest = hashlib.sha256(self._data).hexdigest()
        for copy in ending:
            if copy.purpose == "copy" and copy.got["lane"] == self.lane:
                same = copy.got.get("digest") == digest
                problem = "%s serves another history of lane %d %s"
                findings.check(Promise.NO_DAMAGE, same, copy.end, problem, copy.node, self.lane, copy.error)
        return counts
