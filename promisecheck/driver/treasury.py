"""An engine that pays through a bank that takes files and through a mirror, while a person stops wages.

It runs beside the clients, with ids of its own, and also plays that bank and the old system.
"""

import asyncio
import random
import secrets
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from multiprocessing.synchronize import Event

from promisecheck.deployment import FILE_BANK, MIRROR_BANK, Deployment
from promisecheck.driver.file_bank import CLOSED, FileBank
from promisecheck.driver.http import Http
from promisecheck.driver.old_system import OldSystem
from promisecheck.private import MARKED
from promisecheck.record import Json, Record, Run, Tape

PAYOUT, ELSEWHERE, LOOK_UP, CANCEL, RESUME = "payout", "elsewhere", "look_up", "cancel", "resume"
STOP, UNSTOP, FREEZE, UNFREEZE = "stop", "unstop", "freeze", "unfreeze"
"""The purposes on its tape. `elsewhere` is a mirror's id that is sent to a live bank."""
ENDS = ("paid", "recorded", "rejected", "cancelled", "returned")
OPEN = "37040044"
WAGES_A_SECOND = 10
RIVALS = 3
PAUSE_S = 2.0
FREEZE_GAP_S, FROZEN_S = 20, 5
DRAIN_S = 150


def iban(bank_code: str, number: int) -> str:
    bban = f"{bank_code}{number:010}"
    return f"DE{98 - int(f'{bban}131400') % 97:02}{bban}"


def is_left_to_a_person(said: Json) -> bool:
    return bool(said.get("needs_person")) and said.get("reason") == "in_doubt"


@dataclass
class Wage:
    name: str
    number: int
    tries: "count[int]" = field(default_factory=count)

    def decision(self, bank: str, bank_code: str = OPEN, **more: object) -> Json:
        return {
            "id": f"{self.name}.{next(self.tries)}",
            "worker": f"t-{self.number}",
            "kind": "pay",
            "amount_minor": 1000 + self.number,
            "currency": "EUR",
            "bank": bank,
            "account": iban(bank_code, self.number),
            "payee_name": MARKED["payee_name"],
            **more,
        }


class Treasury:
    def __init__(self, deployment: Deployment, record: Record, stop: Event) -> None:
        self._deployment, self._run, self._stop = deployment, Run.load(record), stop
        self._rng, self._tape = random.Random(f"{self._run.seed}/treasury"), Tape(record.treasury)
        self._secret = f"twk1.{secrets.token_urlsafe(32)}"
        self._person = Http(deployment)
        self._engine = self._person.under(log=self._secret)
        self._files = FileBank(deployment, self._tape, self._run.seed)
        self._old = OldSystem(deployment, self._tape)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            banks = [tasks.create_task(bank.run()) for bank in (self._files, self._old)]
            token = {"name": f"{self._run.name}-treasury", "scopes": ["pay", "read"], "token": self._secret}
            await self._insist("token", "/v1/tokens", token)
            await self._pay_until_stopped()
            for bank in banks:
                bank.cancel()
        self._tape.close()

    async def _pay_until_stopped(self) -> None:
        stories: list[Callable[[Wage], Coroutine[None, None, None]]] = [
            self._file,
            self._cancel_in_file,
            self._reissue_from_file,
            self._release,
            self._stopped,
            self._stopped_in_batch,
            self._shadow,
            self._reissue_from_mirror,
        ]
        with suppress(TimeoutError):
            async with asyncio.timeout(None) as drain, asyncio.TaskGroup() as tasks:
                tasks.create_task(self._freeze_now_and_then())
                for number in count():
                    if self._stop.is_set():
                        break
                    wage = Wage(self._run.decision_id(self._run.employer, f"t{number}"), number)
                    tasks.create_task(self._rng.choice(stories)(wage))
                    await asyncio.sleep(self._rng.expovariate(WAGES_A_SECOND))
                drain.reschedule(asyncio.get_running_loop().time() + DRAIN_S)

    async def _file(self, wage: Wage) -> None:
        await self._end_of(wage.decision(FILE_BANK))

    async def _cancel_in_file(self, wage: Wage) -> None:
        """The cancellation races the transfer's way into a file, and that file's fetch."""
        await self._log(first := wage.decision(FILE_BANK))
        await asyncio.sleep(self._rng.uniform(0, 1.5))
        said = await self._cancel(first)
        if said.get("status") == "cancelled" or await self._end_of(first) == "cancelled":
            await self._end_of(wage.decision(FILE_BANK))
            await self._end_of(first)

    async def _reissue_from_file(self, wage: Wage) -> None:
        first = wage.decision(FILE_BANK, self._rng.choice([CLOSED, OPEN]))
        if await self._end_of(first) == "paid":
            await self._files.send_back((await self._log(first))["reference"])
        if await self._end_of(first, passing="paid") in ENDS:
            await self._race(wage, self._live_bank(), replaces=first["id"])

    async def _release(self, wage: Wage) -> None:
        """Only one of the takers fits in the hold."""
        hold = wage.decision(self._rng.choice([FILE_BANK, MIRROR_BANK]), kind="hold", amount_minor=100)
        await self._end_of(hold)
        kind = "release" if hold["bank"] == FILE_BANK else "pay"
        await self._race(wage, FILE_BANK, kind=kind, ref=hold["id"], amount_minor=60)

    async def _stopped(self, wage: Wage) -> None:
        await self._put_stop(decision := wage.decision(self._live_bank()))
        await self._end_of(decision)

    async def _stopped_in_batch(self, wage: Wage) -> None:
        """The stop comes after the payout was logged, and before its batch is approved."""
        await self._log(decision := wage.decision(self._live_bank()), batch=wage.name)
        await self._put_stop(decision)
        sums = {"count": 1, "totals": {"EUR": decision["amount_minor"]}}
        await self._insist("approve", f"/v1/batches/{wage.name}/approve", sums)
        await self._end_of(decision)

    async def _shadow(self, wage: Wage) -> None:
        """The old system may be late, or first show another amount. The id then goes to a live bank too."""
        decision, twist = wage.decision(MIRROR_BANK), self._rng.choice(["", "late", "other amount"])
        if twist != "late":
            self._old.enter(decision | {"amount_minor": decision["amount_minor"] + bool(twist)}, "paid")
        await self._log(decision)
        if twist:
            await asyncio.sleep(self._rng.uniform(1, 5))
            self._old.enter(decision, "paid")
        live = {"decisions": [decision | {"bank": self._live_bank()}]}
        await self._call(self._engine, ELSEWHERE, "/v1/payouts", live, decision)
        await self._end_of(decision)

    async def _reissue_from_mirror(self, wage: Wage) -> None:
        self._old.enter(first := wage.decision(MIRROR_BANK), self._rng.choice(["paid", "rejected"]))
        if await self._end_of(first) == "paid":
            self._old.enter(first, "returned")
        if await self._end_of(first, passing="paid") in ENDS:
            await self._race(wage, self._live_bank(), replaces=first["id"])

    async def _race(self, wage: Wage, bank: str, **fields: str | int) -> None:
        ends: list[str] = []
        while not {"paid", "in_doubt"} & {*ends}:
            rivals = [wage.decision(bank) | fields for _ in range(RIVALS)]
            ends = await asyncio.gather(*map(self._end_of, rivals))

    def _live_bank(self) -> str:
        return self._rng.choice([FILE_BANK, self._rng.choice(self._deployment.banks)])

    async def _log(self, decision: Json, **options: str) -> Json:
        while True:
            said = await self._send(decision, **options)
            if ("slot" in said and said["status"] != "unknown") or said.get("status") == "refused":
                return said
            await asyncio.sleep(PAUSE_S * self._rng.random())

    async def _end_of(self, decision: Json, passing: str = "") -> str:
        """Waits beyond the outcome `passing`. Once the load is over, a doubt may be left to a person."""
        if "slot" not in (said := await self._log(decision)):
            return "refused"
        while said.get("outcome") not in {*ENDS} - {passing}:
            if is_left_to_a_person(said) and self._stop.is_set():
                return "in_doubt"
            if said.get("reason") == "over_limit":
                await self._let_go(decision)
            elif said.get("reason") == "awaiting_ref" and said.get("needs_person"):
                await self._cancel(decision)
            await asyncio.sleep(PAUSE_S * self._rng.uniform(0.5, 1.5))
            said = await (self._send(decision) if self._rng.random() < 0.2 else self._look_up(decision))
        return str(said["outcome"])

    async def _put_stop(self, decision: Json) -> None:
        spelt = f"{decision['account'][:4].lower()} {decision['account'][4:]}"
        whom = self._rng.choice([{"worker": decision["worker"]}, {"account": spelt}])
        await self._insist(STOP, "/v1/stops", whom | {"reason": decision["id"]}, decision)

    async def _let_go(self, decision: Json) -> None:
        """Neither a resumption under the stop, nor a repeat after its lifting, may let it go."""
        resume = {"ids": [decision["id"]]}
        await self._call(self._person, RESUME, "/v1/payouts/resume", resume, decision)
        await asyncio.sleep(PAUSE_S)
        for stop in (await self._insist("stops", "/v1/stops"))["stops"]:
            if stop["reason"] == decision["id"]:
                await self._insist(UNSTOP, f"DELETE /v1/stops/{stop['id']}", None, decision)
        await self._send(decision)
        await asyncio.sleep(PAUSE_S)
        await self._call(self._person, RESUME, "/v1/payouts/resume", resume, decision)

    async def _freeze_now_and_then(self) -> None:
        """An order that got no answer may act later, so each round lifts all of this bank's freezes."""
        for number in count():
            await asyncio.sleep(FREEZE_GAP_S * (not self._stop.is_set()))
            if not (is_last := self._stop.is_set()):
                await self._insist(FREEZE, "/v1/freezes", {"reason": f"round {number}", "bank": FILE_BANK})
                await asyncio.sleep(FROZEN_S)
            for freeze in (await self._insist("freezes", "/v1/freezes"))["freezes"]:
                if freeze.get("bank") == FILE_BANK:
                    await self._insist(UNFREEZE, f"DELETE /v1/freezes/{freeze['id']}")
            if is_last:
                return

    async def _send(self, decision: Json, **options: str) -> Json:
        body = {"decisions": [decision], "wait_ms": 200, **options}
        return await self._call(self._engine, PAYOUT, "/v1/payouts", body, decision)

    async def _cancel(self, decision: Json) -> Json:
        return await self._call(
            self._person, CANCEL, "/v1/cancellations", {"ids": [decision["id"]]}, decision
        )

    async def _look_up(self, decision: Json) -> Json:
        return await self._call(self._engine, LOOK_UP, f"/v1/payouts?id={decision['id']}", None, decision)

    async def _insist(
        self, purpose: str, path: str, body: Json | None = None, about: Json | None = None
    ) -> Json:
        while not (answer := await self._call(self._person, purpose, path, body, about)):
            await asyncio.sleep(PAUSE_S * self._rng.random())
        return answer

    async def _call(
        self, caller: Http, purpose: str, path: str, body: Json | None, about: Json | None
    ) -> Json:
        """The tape has the decision that the call is about, in place of its body."""
        node = self._rng.choice(self._deployment.role("log"))
        exchange = await caller.exchange(purpose, node, path, body, timeout=15)
        exchange.sent = [about or {}]
        self._tape.write(exchange)
        return exchange.answer


def run_treasury(deployment: Deployment, record: Record, stop: Event) -> None:
    asyncio.run(Treasury(deployment, record, stop).run())
