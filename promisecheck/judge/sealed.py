"""The sealed leaves of every lane, rebuilt to the roots that the board certified."""

import hashlib
import mmap
from collections import Counter
from itertools import accumulate

from promisecheck.formats.codec import require
from promisecheck.formats.merkle import VOID_LEAF, WINDOW_SLOTS, counts_root, window_root
from promisecheck.formats.receipt import LEAF_BYTES, Leaf
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.history import History
from promisecheck.record import Exchange, Record


class SealedLane:
    def __init__(self, record: Record, history: History, lane: int) -> None:
        self.lane, self._history = lane, history
        self._starts = list(accumulate((window.used for window in history.windows[lane]), initial=0))
        self._data: mmap.mmap | bytes = b""
        if record.leaves(lane).stat().st_size:
            with record.leaves(lane).open("rb") as file:
                self._data = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)

    def leaf(self, slot: int) -> bytes:
        window, index = divmod(slot, WINDOW_SLOTS)
        if index >= self._history.window_of(self.lane, slot).used:
            return VOID_LEAF
        at = (self._starts[window] + index) * LEAF_BYTES
        return self._data[at : at + LEAF_BYTES]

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
