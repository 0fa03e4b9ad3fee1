"""An engine that runs past its limits, and fills batches while a person approves or cancels them.

It pays a wage anew when that is refused or cancelled. It runs beside the clients, with ids of its own.
"""

import asyncio
import random
import secrets
from collections.abc import Coroutine
from contextlib import suppress
from itertools import count
from multiprocessing.synchronize import Event

from promisecheck.deployment import Deployment
from promisecheck.driver.http import Http
from promisecheck.record import Json, Record, Run, Tape

LIMITED, PER_PAYOUT, PER_BANK_HOUR = "CHF", 1000, 60_000
"""No client uses this currency, and no plan that has this engine lasts an hour."""

PAYOUTS, DECISIONS, RESUME, BATCHES = "/v1/payouts", "/v1/decisions", "/v1/payouts/resume", "/v1/batches/"
WAGES_A_SECOND = 25
PAUSE_S = 1.0
DRAIN_S = 90


def is_whole(receipt: str) -> bool:
    return "." in receipt.partition(".")[2]


class Payroll:
    def __init__(self, deployment: Deployment, record: Record) -> None:
        self._deployment, self._run = deployment, Run.load(record)
        self._rng, self._tape = random.Random(f"{self._run.seed}/payroll"), Tape(record.payroll)
        self._secret = f"twk1.{secrets.token_urlsafe(32)}"
        self._person, self._engine = Http(deployment), Http(deployment, log=self._secret)
        self._tasks = asyncio.TaskGroup()
        self._batches: list[str] = []
        self._wages = count()
        self._begun: set[str] = set()

    async def run(self, stop: Event) -> None:
        token = {"name": self._run.name, "scopes": ["pay", "read"], "token": self._secret}
        limit = {"currency": LIMITED, "per_payout_minor": PER_PAYOUT, "per_bank_hour_minor": PER_BANK_HOUR}
        await self._insist("/v1/tokens", token)
        await self._insist("PUT /v1/limits", {"limits": [limit]})
        self._batches.append(f"{self._run.name}-0")
        with suppress(TimeoutError):
            async with asyncio.timeout(None) as drain, self._tasks:
                while not stop.is_set():
                    self._deployment.refresh()
                    self._start(self._pay(next(self._wages), self._batches[-1]))
                    await asyncio.sleep(self._rng.expovariate(WAGES_A_SECOND))
                drain.reschedule(asyncio.get_running_loop().time() + DRAIN_S)
        self._tape.close()

    def _start(self, work: Coroutine[None, None, None]) -> None:
        self._tasks.create_task(work)

    async def _pay(self, wage: int, batch: str, is_late: bool = False) -> None:
        in_batch = {"batch": batch}
        path, options, currency = self._rng.choice(
            [
                (PAYOUTS, in_batch, "EUR"),
                (PAYOUTS, in_batch, LIMITED),
                (PAYOUTS, {}, LIMITED),
                (DECISIONS, {}, LIMITED),
            ][: 1 if is_late else None]
        )
        name = self._run.decision_id(self._run.employer, f"r{wage}")
        decision = {
            "id": f"{name}.0",
            "worker": f"r-{wage}",
            "kind": "pay",
            "amount_minor": self._rng.randrange(1, PER_PAYOUT * 11 // 10),
            "currency": currency,
            "bank": self._rng.choice(self._deployment.banks[:2]),
            "account": f"{self._run.name}C{self._run.employer}R{wage}",
        }
        if not await self._see_through(decision, path, options):
            await self._see_through(decision | {"id": f"{name}.1", "currency": "EUR"}, PAYOUTS, {})

    async def _see_through(self, decision: Json, path: str, options: Json) -> bool:
        """Says whether it was paid. If not, it never will be."""
        while "slot" not in (said := await self._send(decision, path, options)):
            if said.get("status") == "refused":
                return False
            await asyncio.sleep(PAUSE_S * self._rng.random())
        if options and options["batch"] not in self._begun:
            self._begun.add(options["batch"])
            self._start(self._end(options["batch"]))
        while said.get("outcome") not in ("paid", "cancelled"):
            if said.get("reason") == "over_limit":
                remedy = RESUME if decision["amount_minor"] % 2 else "/v1/cancellations"
                await self._call(self._person, remedy, {"ids": [decision["id"]]})
            elif path == DECISIONS and is_whole(said.get("receipt", "")):
                await self._call(self._person, "/v1/payments", {"receipts": [said["receipt"]]}, "gateway")
            await asyncio.sleep(PAUSE_S)
            route = self._rng.choice([path, DECISIONS, "", ""])
            said = await (
                self._send(decision, route, {})
                if route
                else self._call(self._engine, f"{PAYOUTS}?id={decision['id']}")
            )
        return bool(said["outcome"] == "paid")

    async def _end(self, batch: str) -> None:
        await asyncio.sleep(self._rng.uniform(1, 3))
        approves, cancels = [(True, False), (True, True), (False, True)][self._batches.index(batch) % 3]
        while approves:
            shown = await self._insist(BATCHES + batch)
            sums = {"count": shown["count"], "totals": shown["totals"]}
            approves = not await self._call(self._person, f"{BATCHES}{batch}/approve", sums)
            await asyncio.sleep(self._rng.uniform(0, 0.1))
        if cancels:
            await self._insist(f"{BATCHES}{batch}/cancel", {})
        self._start(self._pay(next(self._wages), batch, is_late=True))
        self._batches.append(f"{self._run.name}-{len(self._batches)}")

    async def _send(self, decision: Json, path: str, options: Json) -> Json:
        return await self._call(self._engine, path, {"decisions": [decision], **options})

    async def _insist(self, path: str, body: Json | None = None) -> Json:
        while True:
            if answer := await self._call(self._person, path, body):
                return answer
            await asyncio.sleep(PAUSE_S * self._rng.random())

    async def _call(self, caller: Http, path: str, body: Json | None = None, role: str = "log") -> Json:
        """The answer, or the one result in it. It is empty unless that came with a 200."""
        node = self._rng.choice(self._deployment.role(role))
        exchange = await caller.exchange(path, node, path, body, timeout=15)
        exchange.sent = [body or {}]
        self._tape.write(exchange)
        return exchange.answer


def run_payroll(deployment: Deployment, record: Record, stop: Event) -> None:
    asyncio.run(Payroll(deployment, record).run(stop))
