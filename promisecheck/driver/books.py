"""Reads the index: searches, and the same short periods again and again. At the end, exports all of it."""

import asyncio
import hashlib
import time
from datetime import UTC, datetime
from urllib.parse import quote

from promisecheck.deployment import Deployment
from promisecheck.driver.desk import Desk
from promisecheck.driver.http import Http
from promisecheck.record import Exchange, Json, Record, Tape, encode_json

SEARCH, TOTALS, EXPORT = "search", "totals", "export"
GAP_S = 0.05
PERIOD_MS, EXPORTED_MS = 5000, 100
END_OF_TIME_MS = 4_000_000_000_000


def period(start_ms: int, end_ms: int) -> str:
    start, end = (datetime.fromtimestamp(ms / 1000, UTC) for ms in (start_ms, end_ms))
    return f"from={start:%FT%T.%f}Z&to={end:%FT%T.%f}Z".replace("000Z", "Z")


def digest_of(rows: list[Json]) -> str:
    return hashlib.sha256(encode_json(rows)).hexdigest()


async def keep_reading(desk: Desk, tasks: asyncio.TaskGroup) -> None:
    began_ms = int(time.time() * 1000) // PERIOD_MS * PERIOD_MS
    while await desk.goes_on_after(GAP_S):
        if desk.logged:
            it = desk.rng.choice(desk.logged[desk.rng.choice([-1, -20, 0]) :])
            queries = [f"worker={it['worker']}", f"bank={it['bank']}&account={it['account']}"]
            queries += [f"reference={it['reference']}"] * bool(it["reference"])
            tasks.create_task(desk.call(SEARCH, f"/v1/payouts?{desk.rng.choice(queries)}"))
        starts = range(began_ms, int(time.time() * 1000), PERIOD_MS)
        start = desk.rng.choice(starts[desk.rng.choice([-2, -2, 0]) :])
        if desk.rng.random() < 0.1:
            tasks.create_task(_export(desk, start, start + EXPORTED_MS))
        elif desk.rng.random() < 0.2:
            span = (start, start + PERIOD_MS)
            tasks.create_task(desk.call(TOTALS, f"/v1/totals?{period(*span)}", span=span))


async def _export(desk: Desk, start_ms: int, end_ms: int) -> None:
    page = await desk.ask(EXPORT, f"/v1/export?{period(start_ms, end_ms)}")
    page.sent[0]["span"] = (start_ms, end_ms)
    page.got["digest"], page.content = digest_of(page.got.pop("rows", [])), b""
    desk.tape.write(page)


async def collect_books(http: Http, deployment: Deployment, record: Record, patience_s: float) -> Exchange:
    """Every row, by cursor and from each log node in turn, and then the totals. Gives the last exchange."""
    tape, logs = Tape(record.books), deployment.role("log")
    path = f"/v1/export?{period(0, END_OF_TIME_MS)}"
    while (page := await http.insist(EXPORT, logs, path, patience_s)).code == 200:
        tape.write(page)
        if not page.got["more"]:
            page = await http.insist(TOTALS, logs, f"/v1/totals?{period(0, END_OF_TIME_MS)}", patience_s)
            page.sent = [{"span": (0, END_OF_TIME_MS)}]
            break
        path, logs = f"/v1/export?after={quote(page.got['next'])}", [*logs[1:], logs[0]]
    tape.close()
    return page
