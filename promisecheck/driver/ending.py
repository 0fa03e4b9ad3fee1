"""Once the load and the faults are over: fetches the board's, the archives' and the banks' histories."""

import asyncio
import hashlib
import json
import multiprocessing
import shutil
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from itertools import accumulate
from pathlib import Path

from promisecheck.deployment import Deployment, Node
from promisecheck.driver.books import collect_books
from promisecheck.driver.http import RETRY_PAUSE_S, Http, NoAnswerError
from promisecheck.driver.outcomes import ask_about
from promisecheck.driver.payouts import Feed, settled_lists
from promisecheck.formats.codec import InvalidError, Reader, parse, to64
from promisecheck.formats.merkle import WINDOW_SLOTS
from promisecheck.formats.receipt import Body, Passbook, read_entries
from promisecheck.private import private_things
from promisecheck.record import Exchange, Json, Record, Run, Tape, claim_code


class Ending:
    def __init__(self, deployment: Deployment, record: Record, patience_s: float) -> None:
        self._patience_s = patience_s
        self._deployment, self._record, self._run = deployment, record, Run.load(record)
        self._http, self._tape = Http(deployment), Tape(record.ending)
        self._boards = deployment.role("board")
        self._ready: set[Node] = set()
        self._used: dict[int, list[int]] = {}

    async def collect(self) -> None:
        self._record.private.write_text(json.dumps(private_things(self._deployment.directory, self._run)))
        try:
            await asyncio.gather(*map(self._wait_until_ready, self._deployment.nodes))
            for listing in await settled_lists(self._http, self._deployment, self._patience_s):
                self._tape.write(listing)
            await self._wait_for_seals()
            status = (await self._get("final_status", self._boards, "/v1/status")).got
            if "lanes" in status:
                await self._collect_board(status)
                feed = Feed(self._deployment, self._record).drain(self._patience_s)
                await asyncio.gather(self._collect_archives(status), self._collect_transfers(), feed)
                for lane in range(self._deployment.lanes):
                    await self._collect_claims(lane)
                if self._record.office.exists():
                    books = collect_books(self._http, self._deployment, self._record, self._patience_s)
                    self._tape.write(await books)
                await asyncio.gather(*map(self._collect_metrics, self._ready))
        finally:
            self._tape.close()

    async def _get(self, purpose: str, nodes: list[Node], path: str, sent: Json | None = None) -> Exchange:
        exchange = await self._http.insist(purpose, nodes, path, self._patience_s, sent and sent["body"])
        exchange.sent = [sent] if sent else []
        exchange.take_page()
        self._tape.write(exchange)
        return exchange

    async def _wait_until_ready(self, node: Node) -> None:
        if (await self._get("health", [node], "/health")).code == 200:
            self._ready.add(node)

    def _ready_among(self, nodes: list[Node]) -> list[Node]:
        """A node that never got ready is on the tape as such, so nothing more waits for it."""
        return [node for node in nodes if node in self._ready]

    async def _wait_for_seals(self) -> None:
        """Waits until every window that can hold a receipt is sealed."""
        deadline, reserved = time.monotonic() + self._patience_s, list[int]()
        while time.monotonic() < deadline:
            lanes = (await self._http.insist("", self._boards, "/v1/status", self._patience_s)).got.get(
                "lanes", []
            )
            reserved = reserved or [lane["reserved_windows"] for lane in lanes]
            if all(lane["sealed_windows"] >= needed for lane, needed in zip(lanes, reserved, strict=False)):
                return
            await asyncio.sleep(RETRY_PAUSE_S)

    async def _collect_board(self, status: Json) -> None:
        for purpose, start, end in (
            ("blocks", 1, status["height"] + 1),
            ("convictions", 0, status["convictions"]),
        ):
            while start < end:
                page = await self._get(purpose, self._boards, f"/v1/{purpose}?from={start}&limit=200")
                start = page.got["next"] if page.got.get(purpose) else end

    async def _collect_archives(self, status: Json) -> None:
        loop, copies = asyncio.get_running_loop(), []
        watches = self._ready_among(self._deployment.role("watch"))
        with ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as pool:
            for lane, state in enumerate(status["lanes"]):
                windows = []
                for number in range(state["sealed_windows"]):
                    window = (await self._get("window", self._boards, f"/v1/windows/{lane}/{number}")).got
                    windows.append((window["first_slot"], window["used"]))
                self._used[lane] = [used for _, used in windows]
                nodes = watches + self._ready_among(self._deployment.group("log", lane))
                for node in nodes:
                    keep_in = self._record.leaves(lane) if node == nodes[0] else None
                    job = (self._deployment, node, lane, windows, self._patience_s, keep_in)
                    copies.append(loop.run_in_executor(pool, _copy_lane, *job))
            for copy in await asyncio.gather(*copies):
                self._tape.write(copy)
        await asyncio.gather(*(self._wait_for_vouches(w, status) for w in watches))
        await self._collect_statements()

    async def _wait_for_vouches(self, watch: Node, status: Json) -> None:
        deadline = time.monotonic() + self._patience_s
        while True:
            audit = await self._http.insist("final_audit", [watch], "/v1/audit", self._patience_s)
            lanes = zip(audit.got.get("lanes", []), status["lanes"], strict=False)
            if (
                all(a["audited_windows"] >= b["sealed_windows"] for a, b in lanes)
                or time.monotonic() > deadline
            ):
                self._tape.write(audit)
                return
            await asyncio.sleep(RETRY_PAUSE_S)

    async def _collect_statements(self) -> None:
        async def ask(purpose: str, path: str, sent: Json) -> Exchange:
            return await self._get(purpose, self._deployment.role("watch"), path, sent)

        for account in (account for accounts in self._run.passbooks for account in accounts):
            token = to64(Passbook(account["passbook"]).token)
            for lane in range(self._deployment.lanes):
                sent = {"body": {"token": token, "lane": lane}, "passbook": account["passbook"]}
                await ask_about(await ask("statement", "/v1/statements", sent), self._deployment.genesis, ask)

    async def _collect_metrics(self, node: Node) -> None:
        with suppress(NoAnswerError):
            code, text = await self._http.fetch(node, "/metrics")
            lines = {"lines": text.decode().splitlines()}
            self._tape.write(Exchange("metrics", node.name, time.time(), time.time(), code=code, got=lines))

    async def _collect_claims(self, lane: int) -> None:
        """What the ledger remembers of each slot."""
        used, gateways = self._used[lane], self._deployment.role("gateway")
        starts, end = list(accumulate(used, initial=0)), len(used) * WINDOW_SLOTS
        claims = bytearray(starts[-1])

        async def collect(number: int, bank: str) -> None:
            slot, strays, turn = 0, [], number % len(gateways)
            while True:
                path = f"/v1/banks/{bank}/payments?lane={lane}&slot={slot}&end={end}"
                page = await self._http.insist("claims", gateways[turn:] + gateways, path, self._patience_s)
                for payment in page.got.get("payments", []):
                    window, index = divmod(payment["slot"], WINDOW_SLOTS)
                    if index < used[window] and not claims[starts[window] + index]:
                        claims[starts[window] + index] = claim_code(number, payment["status"])
                    else:
                        strays.append(payment["slot"])
                if (slot := page.got.get("next", end)) >= end:
                    break
            got = {"lane": lane, "bank": bank, "strays": strays}
            self._tape.write(Exchange("claims", page.node, page.start, page.end, code=page.code, got=got))

        await asyncio.gather(*(collect(*bank) for bank in enumerate(self._deployment.banks)))
        self._record.claims(lane).write_bytes(claims)

    async def _collect_transfers(self) -> None:
        tapes = [Tape(self._record.transfers(client)) for client in range(self._run.office + 1)]
        start, banks = self._run.first_transfer, self._deployment.role("bank")
        while True:
            page = await self._http.insist(
                "transfers", banks, f"/v1/transfers?from={start}", self._patience_s
            )
            if not page.got.get("transfers"):
                break
            for number, transfer in enumerate(page.got["transfers"], start):
                transfer["number"] = number
            self._run.deal(page, "transfers", tapes)
            start = page.got["next"]
        self._tape.write(page)
        for tape in tapes:
            tape.close()


def _copy_lane(
    deployment: Deployment,
    node: Node,
    lane: int,
    windows: list[tuple[int, int]],
    patience_s: float,
    keep_in: Path | None,
) -> Exchange:
    """Reads every entry that one node holds, which also makes it meet any damage. Gives their digest."""
    http, digest = Http(deployment), hashlib.sha256()
    copy = Exchange("copy", node.name, time.time(), got={"lane": lane})
    with ExitStack() as stack:
        runner = stack.enter_context(asyncio.Runner())
        kept = stack.enter_context(keep_in.open("wb")) if keep_in else None
        try:
            for first_slot, used in windows:
                slot = first_slot
                while slot < first_slot + used:
                    page = runner.run(
                        _fetch_page(http, node, patience_s, f"/v1/entries?lane={lane}&slot={slot}&limit=4096")
                    )
                    leaves = parse(page, _read_entry_page)
                    slot += len(leaves)
                    digest.update(joined := b"".join(leaves))
                    if kept:
                        kept.write(joined)
            copy.code, copy.got["digest"] = 200, digest.hexdigest()
        except InvalidError as error:
            copy.error = f"at slot {slot}: {error}"
    copy.end = time.time()
    return copy


async def _fetch_page(http: Http, node: Node, patience_s: float, path: str) -> bytes:
    deadline = time.monotonic() + patience_s
    while time.monotonic() < deadline:
        with suppress(NoAnswerError):
            code, page = await http.fetch(node, path)
            if code == 200:
                return page
        await asyncio.sleep(RETRY_PAUSE_S)
    raise InvalidError(f"no entries were served for {patience_s} s")


def _read_entry_page(reader: Reader) -> list[bytes]:
    return [leaf for _, leaf in read_entries(reader, lambda r: r.maybe(Body.read)).leaves]


def collect_ending(deployment: Deployment, record: Record, patience_s: float) -> None:
    shutil.copy(deployment.directory / "trust.json", record.directory)
    asyncio.run(Ending(deployment, record, patience_s).collect())
