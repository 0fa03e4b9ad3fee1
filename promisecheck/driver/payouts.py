"""Follows the log's feed of outcomes, and at the end reads what the log calls unfinished."""

import asyncio
import random
import time
from multiprocessing.synchronize import Event
from urllib.parse import quote

from promisecheck.deployment import Deployment
from promisecheck.driver.http import RETRY_PAUSE_S, Http
from promisecheck.record import Exchange, Json, Record, Run, Tape

FEED_GAP_S = 0.05
FEED_WAIT_MS = 500
FEED_QUIET_S = 8
"""The leader asks about a decision that the engine paid after 3 s, and then goes round the remainder."""
TAKEN_UP_AFTER_S = 28
"""The leader leaves a payout to the node that took it for this long, and the feed may be silent meanwhile."""
UNFINISHED = ("not_sent", "at_bank", "in_doubt")
NEEDS_PERSON = "needs_person"


class Feed:
    """Reads each event once, from any log node, and never goes back. Each client gets its own events."""

    def __init__(self, deployment: Deployment, record: Record) -> None:
        self._deployment, self._record, self._run = deployment, record, Run.load(record)
        self._http, self._rng = Http(deployment), random.Random(f"{self._run.seed}/feed")
        self._tapes = [Tape(record.events(client)) for client in range(self._run.office + 1)]
        self._cursor = record.cursor.read_text() if record.cursor.exists() else ""

    async def follow(self, stop: Event) -> None:
        while not stop.is_set():
            if not await self._read():
                await asyncio.sleep(FEED_GAP_S)
        self._close()

    async def drain(self, patience_s: float) -> None:
        deadline, quiet_since = time.monotonic() + patience_s, time.monotonic()
        earliest_end = time.monotonic() + TAKEN_UP_AFTER_S + 2
        while time.monotonic() < min(deadline, max(earliest_end, quiet_since + FEED_QUIET_S)):
            if (count := await self._read()) is None:
                await asyncio.sleep(RETRY_PAUSE_S)
            if count != 0:
                quiet_since = time.monotonic()
            if count:
                deadline = time.monotonic() + patience_s
        self._close()

    async def _read(self) -> int | None:
        """The number of events, or None if the node gave no page."""
        path = f"/v1/events?wait_ms={FEED_WAIT_MS}" + (self._cursor and f"&after={quote(self._cursor)}")
        self._deployment.refresh()
        page = await self._http.exchange(
            "events", self._rng.choice(self._deployment.role("log")), path, timeout=3
        )
        if page.code != 200:
            return None
        self._cursor = page.got["next"]
        self._run.deal(page, "events", self._tapes)
        return len(page.got["events"])

    def _close(self) -> None:
        self._record.cursor.write_text(self._cursor)
        for tape in self._tapes:
            tape.close()


def run_feed(deployment: Deployment, record: Record, stop: Event) -> None:
    asyncio.run(Feed(deployment, record).follow(stop))


async def _read_list(http: Http, deployment: Deployment, name: str, patience_s: float) -> Exchange:
    query = "needs_person=1" if name == NEEDS_PERSON else f"outcome={name}&older_than_s=0"
    payouts: list[Json] = []
    after = ""
    while True:
        page = await http.insist("list", deployment.role("log"), f"/v1/payouts?{query}{after}", patience_s)
        payouts += page.got.get("payouts", [])
        if not page.got.get("next"):
            got = {"list": name, "payouts": payouts}
            return Exchange("list", page.node, page.start, page.end, code=page.code, got=got)
        after = f"&after={quote(page.got['next'])}"


async def settled_lists(http: Http, deployment: Deployment, patience_s: float) -> list[Exchange]:
    """Waits, only reading, until the log has no more to do by itself. Gives its lists as they then stand."""
    deadline, before = time.monotonic() + patience_s, None
    while True:
        lists = [await _read_list(http, deployment, name, patience_s) for name in (*UNFINISHED, NEEDS_PERSON)]
        # A payout that moves from one list to another can be missed once, so two readings must agree.
        listed = [read.got for read in lists]
        busy = any(
            (payout["asked"] or payout["outcome"] != "not_sent") and not payout["needs_person"]
            for read in listed
            for payout in read["payouts"]
        )
        if (listed == before and not busy) or time.monotonic() > deadline:
            return lists
        before = listed
        await asyncio.sleep(1)
