"""Has paid money come back: through a bank with keys, or else by the payment side's own entry."""

import asyncio
import random
from collections.abc import Callable

from promisecheck.deployment import Deployment
from promisecheck.driver.http import Http
from promisecheck.record import Json, Tape

RETRY_GAP_S = 1.0


class Returns:
    def __init__(self, deployment: Deployment, tape: Tape, rng: random.Random) -> None:
        self._deployment, self._tape, self._rng = deployment, tape, rng
        self._keyed_banks = deployment.banks_with_keys()
        self._http = Http(deployment)
        self._as_admin = Http(deployment, gateway=deployment.token(deployment.role("gateway")[0], "admin"))
        self._tasks: set[asyncio.Task[None]] = set()
        self._abandoned = False

    @property
    def idle(self) -> bool:
        return all(task.done() for task in self._tasks)

    def add(self, decision: Json, lane: int, slot: int, then: Callable[[], None]) -> None:
        """`then` runs once the log's look-up says `returned`."""
        self._tasks.add(asyncio.create_task(self._carry_out(decision, lane, slot, then)))

    async def abandon(self) -> None:
        self._abandoned = True
        await asyncio.gather(*self._tasks)

    async def _carry_out(self, decision: Json, lane: int, slot: int, then: Callable[[], None]) -> None:
        name = decision["id"]
        if decision["bank"] in self._keyed_banks:
            body = {"bank": decision["bank"], "reference": self._deployment.genesis.reference(lane, slot)}
            await self._insist("return", name, self._http, "bank", "/v1/faults/returns", body)
        else:
            path = f"/v1/returns/{lane}/{slot}"
            await self._insist("return", name, self._as_admin, "gateway", path, {"returned": True})
        if await self._insist("find", name, self._http, "log", f"/v1/payouts?id={name}"):
            then()

    async def _insist(
        self, purpose: str, name: str, http: Http, role: str, path: str, body: object = None
    ) -> bool:
        while not self._abandoned:
            exchange = await http.exchange(purpose, self._rng.choice(self._deployment.role(role)), path, body)
            exchange.sent = [{"id": name}]
            self._tape.write(exchange)
            if says_returned(exchange.got):
                return True
            await asyncio.sleep(RETRY_GAP_S)
        return False


def says_returned(answer: Json) -> bool:
    """A bank, a gateway and the log each have a field of their own for it."""
    return "returned" in (answer.get("status"), answer.get("outcome")) or answer.get("returned") is True
