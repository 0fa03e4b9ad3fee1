"""What the back office's parts share: their ids, their tape, and calls to the log under any token."""

import asyncio
import random
from itertools import count
from multiprocessing.synchronize import Event

from promisecheck.deployment import Deployment
from promisecheck.driver.http import Http
from promisecheck.record import Exchange, Json, Record, Run, Tape

PAUSE_S = 0.5
OPERATOR = "operator"
SEND = "send"


class Desk:
    def __init__(self, deployment: Deployment, record: Record, stop: Event) -> None:
        self.deployment, self.run, self._stop = deployment, Run.load(record), stop
        self.rng, self.tape = random.Random(f"{self.run.seed}/office"), Tape(record.office)
        self.callers = {OPERATOR: Http(deployment)}
        self.logged: list[Json] = []
        """Each decision that was acknowledged, with its `reference`."""
        self._serials = count()

    async def goes_on_after(self, gap_s: float) -> bool:
        await asyncio.sleep(gap_s)
        self.deployment.refresh()
        return not self._stop.is_set()

    def new_id(self) -> str:
        return self.run.decision_id(self.run.office, next(self._serials))

    def new_payment(self, bank: str, amount: int) -> Json:
        """To a worker and an account that nothing else has."""
        name = self.new_id()
        account = f"{self.run.name}C{self.run.office}A{name.rpartition('-')[2]}"
        payment = {"id": name, "worker": name, "kind": "pay", "amount_minor": amount}
        return payment | {"currency": "EUR", "bank": bank, "account": account}

    async def ask(
        self, purpose: str, path: str, body: Json | None = None, caller: str = OPERATOR
    ) -> Exchange:
        node = self.rng.choice(self.deployment.role("log"))
        exchange = await self.callers[caller].exchange(purpose, node, path, body)
        exchange.sent = [{"path": path, "body": body or {}, "caller": caller}]
        return exchange

    async def call(
        self, purpose: str, path: str, body: Json | None = None, caller: str = OPERATOR, **notes: object
    ) -> Exchange:
        """Asks, and records it."""
        exchange = await self.ask(purpose, path, body, caller)
        exchange.sent[0] |= notes
        self.tape.write(exchange)
        return exchange

    async def send(self, decision: Json, path: str, options: Json, caller: str = OPERATOR) -> Json:
        """Until it is logged or refused."""
        while True:
            said = (await self.call(SEND, path, {"decisions": [decision]} | options, caller)).answer
            if "slot" in said:
                self.logged.append(decision | {"reference": said.get("reference")})
            if "slot" in said or said.get("status") == "refused":
                return said
            await asyncio.sleep(PAUSE_S * self.rng.random())
