"""A client's beat, and the measure of how far the client itself fell behind it."""

import asyncio
import time
from collections import Counter

from promisecheck.record import Exchange

TICK_S = 0.01
LEAST_STALL_S = 0.002
"""The event loop rounds its sleeps up to a millisecond, so less than this is no stall."""


class Ticker:
    def __init__(self) -> None:
        self._began, self._due = time.time(), time.monotonic()
        self._late_ms: Counter[int] = Counter()
        self._stalls: list[tuple[float, float]] = []

    async def wait(self) -> None:
        """Until the next tick. A tick is late if this process was busy, or was kept from running."""
        self._due += TICK_S
        await asyncio.sleep(self._due - time.monotonic())
        late, now = max(0.0, time.monotonic() - self._due), time.time()
        self._late_ms[round(late * 1000)] += 1
        if late >= LEAST_STALL_S:
            self._stalls.append((now - late, now))
        if late > TICK_S:
            self._due += late

    def lateness(self) -> Exchange:
        got = {"ticks_by_ms": list(self._late_ms.items()), "stalls": self._stalls}
        return Exchange("lateness", "client", self._began, time.time(), got=got)
