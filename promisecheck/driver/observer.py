"""Reads the board, the watches and each node's metrics for as long as the load runs."""

import asyncio
import random
import re
import time
from collections.abc import Callable, Coroutine
from functools import partial
from multiprocessing.synchronize import Event

from promisecheck.deployment import Deployment, Node
from promisecheck.driver.http import Http, NoAnswerError
from promisecheck.record import Exchange, Record, Tape

FAST_GAP_S = 0.1
SLOW_GAP_S = 2.0
TIMEOUT_S = 2.0
_MEMORY_METRIC = re.compile(r"^(\w*(?:heap_used|resident|process_start_time)\w*) (\S+)$", re.MULTILINE)


class Observer:
    def __init__(self, deployment: Deployment, record: Record, stop: Event) -> None:
        self._deployment, self._stop = deployment, stop
        self._http, self._tape = Http(deployment), Tape(record.observations)
        self._series: set[str] = set()

    async def run(self) -> None:
        boards = self._deployment.role("board")
        loops = [
            self._every(FAST_GAP_S * len(boards), partial(self._read, "status", n, "/v1/status"))
            for n in boards
        ]
        loops += [
            self._every(SLOW_GAP_S, partial(self._read, "local_status", n, "/v1/status?local=1"))
            for n in boards
        ]
        for watch in self._deployment.role("watch"):
            loops.append(self._every(FAST_GAP_S, partial(self._read, "audit", watch, "/v1/audit")))
        loops += [
            self._every(SLOW_GAP_S, partial(self._read_metrics, node)) for node in self._deployment.nodes
        ]
        await asyncio.gather(*loops)
        self._tape.close()

    async def _every(self, gap_s: float, read: Callable[[], Coroutine[None, None, None]]) -> None:
        while not self._stop.is_set():
            await read()
            await asyncio.sleep(gap_s * random.uniform(0.5, 1.5))

    async def _read(self, purpose: str, node: Node, path: str) -> None:
        self._tape.write(await self._http.exchange(purpose, node, path, timeout=TIMEOUT_S))

    async def _read_metrics(self, node: Node) -> None:
        start = time.time()
        try:
            code, text = await self._http.fetch(node, "/metrics", timeout=TIMEOUT_S)
        except NoAnswerError:
            return
        readings = {name: float(value) for name, value in _MEMORY_METRIC.findall(text.decode())}
        self._tape.write(Exchange("memory", node.name, start, time.time(), code=code, got=readings))
        lines = {line.rpartition(" ")[0]: line for line in text.decode().splitlines()}
        if new := [line for series, line in lines.items() if series not in self._series]:
            self._series.update(lines)
            self._tape.write(
                Exchange("metrics", node.name, start, time.time(), code=code, got={"lines": new})
            )


def run_observer(deployment: Deployment, record: Record, stop: Event) -> None:
    asyncio.run(Observer(deployment, record, stop).run())
