"""What one machine knows of single payouts: its nodes' notes, and when its host withheld a core."""

import os
import time
from collections.abc import Iterator, Set
from itertools import compress, count
from pathlib import Path

from promisecheck.record import Json

HEADER_BYTES = 4096
WITHHELD_EVERY_S = 0.05
WITHHELD_AT_LEAST_MS = 20


def key_of(sample: Json) -> int:
    key: int = sample["slot"] << 8 | sample["lane"]
    return key


def read(folder: Path, wanted: Set[int]) -> Iterator[tuple[int, int, str, str]]:
    """Gives the payout, the time in microseconds, the point and the process. `PayoutTrace` writes them."""
    for path in folder.glob("*.trace"):
        with path.open("rb") as file:
            points = file.read(HEADER_BYTES).rstrip(b"\0").decode().split()
            # The file is sparse, and its unwritten end is zeros.
            numbers = memoryview(file.read(path.stat().st_blocks * 512)).cast("q")
        for at in compress(count(0, 2), map(wanted.__contains__, numbers[::2])):
            if stamp := numbers[at + 1]:
                yield numbers[at], stamp >> 8, points[stamp & 0xFF], path.stem


def _withheld_ticks() -> list[int]:
    lines = Path("/proc/stat").read_text().splitlines()
    return [int(line.split()[8]) for line in lines[1:] if line.startswith("cpu")]


def record_withheld(until: float) -> list[tuple[int, int]]:
    """Each time in microseconds just before which a core was withheld, and the most milliseconds of any."""
    found, before = [], _withheld_ticks()
    while time.time() < until:
        time.sleep(WITHHELD_EVERY_S)
        now = _withheld_ticks()
        ms = max(new - old for old, new in zip(before, now, strict=True)) * 1000 // os.sysconf("SC_CLK_TCK")
        if ms >= WITHHELD_AT_LEAST_MS:
            found.append((time.time_ns() // 1000, ms))
        before = now
    return found
