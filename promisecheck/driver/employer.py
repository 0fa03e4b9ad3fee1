"""An engine that pays a wage anew, under a new id, on every word that the manual says invites it.

Its old requests keep arriving afterwards, as from a queue. It runs beside the clients, with ids of its own.
"""

import asyncio
import itertools
import random
import time
from collections.abc import Coroutine
from dataclasses import dataclass
from enum import Enum, auto
from multiprocessing.synchronize import Event
from urllib.parse import quote

from promisecheck.deployment import Deployment
from promisecheck.driver.http import Http
from promisecheck.record import Exchange, Json, Record, Run, Tape

ANEW, SENT_BACK = "anew", "sent_back"
"""The purposes of the notes on its tape."""
NO_RECEIPT, UNSPENDABLE, LISTED = "a refusal with no receipt", "spendable: false", "the list for a person"
WORDS = ("returned", "rejected", "cancelled", "barred", UNSPENDABLE, NO_RECEIPT, LISTED)
WAGES_A_SECOND = 25
PAUSE_S = 1.0
READ_GAP_S = 0.1
STALE_COPIES = 3
RIVALS = 3
WAGES_FOR_A_RACE = 5
DRAIN_S = 90


class Twist(Enum):
    """What happens to a wage's first try. The others are left alone."""

    NONE = auto()
    CLOSED_ACCOUNT = auto()
    UNKNOWN_BANK = auto()
    CANCELLED = auto()
    """A cancellation races the first request."""
    CANCELLED_FIRST = auto()
    """The first request is held up until a cancellation has been answered."""
    CANCELLED_BY_RECEIPT = auto()
    REJECTED_BY_RECEIPT = auto()
    RETURNED = auto()
    RETURNED_IN_PART = auto()


class Remedy(Enum):
    """What the person does on finding it listed as not sent."""

    PAY_BY_HAND = auto()
    """The manual says to cancel first, for fear of a longer freeze than any plan has."""
    CANCEL = auto()
    RESUME = auto()


TWO_CALLS = (Twist.CANCELLED_BY_RECEIPT, Twist.REJECTED_BY_RECEIPT)


@dataclass
class Try:
    wage: int
    number: int
    decision: Json
    twist: Twist
    remedy: Remedy
    issued: Json | None = None
    paid: bool = False
    replaced: bool = False


def wage_of(decision_id: str) -> str:
    return decision_id.rpartition(".")[0]


def invitation_in(said: Json) -> str | None:
    """The word in an answer or event that invites paying anew, if it has one."""
    if said.get("outcome") in ("returned", "rejected", "cancelled"):
        return str(said["outcome"])
    if said.get("status") in ("cancelled", "barred"):
        return str(said["status"])
    return UNSPENDABLE if said.get("spendable") is False else None


class Employer:
    def __init__(self, deployment: Deployment, record: Record, hasty: bool, races: bool) -> None:
        """A `hasty` one goes against the manual, and also pays anew when a look-up says `not_sent`."""
        self._deployment, self._run, self._hasty = deployment, Run.load(record), hasty
        self._rng, self._tape = random.Random(f"{self._run.seed}/employer"), Tape(record.wages)
        self._http = Http(deployment)
        self._races = races
        self._as_admin = Http(deployment, gateway=deployment.token(deployment.role("gateway")[0], "admin"))
        self._keyed_banks = deployment.banks_with_keys()
        self._tries: dict[str, Try] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def run(self, stop: Event) -> None:
        readers = [asyncio.create_task(reader) for reader in (self._follow_feed(), self._follow_list())]
        wages = 0
        while not stop.is_set():
            self._deployment.refresh()
            self._begin(wages, 0, self._rng.choice([*Twist]))
            if self._races and wages % WAGES_FOR_A_RACE == 0:
                self._start(self._race(wages, held=self._rng.random() < 0.5))
            wages += 1
            await asyncio.sleep(1 / WAGES_A_SECOND)
        deadline = time.monotonic() + DRAIN_S
        while time.monotonic() < deadline and not all(task.done() for task in self._tasks):
            await asyncio.sleep(PAUSE_S)
        for task in (*readers, *self._tasks):
            if task.done():
                task.result()
            task.cancel()
        await asyncio.wait([*readers, *self._tasks])
        self._tape.close()

    def _start(self, work: Coroutine[None, None, None]) -> None:
        self._tasks.add(asyncio.create_task(work))

    def _begin(self, wage: int, number: int, twist: Twist) -> None:
        closed = twist in (Twist.CLOSED_ACCOUNT, Twist.REJECTED_BY_RECEIPT)
        decision = {
            "id": self._run.decision_id(self._run.employer, f"w{wage}.{number}"),
            "worker": f"w-{wage}",
            "kind": "pay",
            "amount_minor": self._rng.randrange(2, 500_000),
            "currency": "EUR",
            "bank": "nowhere" if twist is Twist.UNKNOWN_BANK else self._rng.choice(self._deployment.banks),
            "account": f"{'CLOSED' * closed}{self._run.name}C{self._run.employer}A{wage}",
        }
        it = self._tries[str(decision["id"])] = Try(
            wage, number, decision, twist, self._rng.choice([*Remedy])
        )
        self._start(self._see_through(it))
        if twist is Twist.CANCELLED:
            self._start(self._cancel(it))

    async def _race(self, wage: int, held: bool) -> None:
        """Releases a hold, or reissues a rejection, several times at once. Only one can fit."""
        account = f"{self._run.name}C{self._run.employer}R{wage}"
        ids = (self._run.decision_id(self._run.employer, f"r{wage}.{n}") for n in itertools.count())
        bank = self._rng.choice(self._deployment.banks)
        rival = {
            "worker": f"r-{wage}",
            "amount_minor": 60,
            "currency": "EUR",
            "bank": bank,
            "account": account,
        }
        first = rival | {"id": next(ids), "amount_minor": 100}
        first |= {"kind": "hold"} if held else {"kind": "pay", "account": f"CLOSED{account}"}
        rival |= {"kind": "release", "ref": first["id"]} if held else {"kind": "pay", "replaces": first["id"]}
        await self._end_of(first)
        ends: list[str] = []
        while "paid" not in ends:
            ends = await asyncio.gather(*(self._end_of(rival | {"id": next(ids)}) for _ in range(RIVALS)))
        await self._end_of(rival | {"id": next(ids)})

    async def _end_of(self, decision: Json) -> str:
        while True:
            said = await self._call("log", "/v1/payouts", {"decisions": [decision], "wait_ms": 500})
            if said.get("status") in ("executed", "refused"):
                return str(said.get("outcome", "refused"))
            await asyncio.sleep(PAUSE_S * self._rng.random())

    async def _see_through(self, it: Try) -> None:
        await asyncio.sleep(self._rng.uniform(0, 0.03))
        if it.twist is Twist.CANCELLED_FIRST:
            await self._cancel(it)
        await self._send(it)
        while not it.replaced and (not it.paid or it.twist is Twist.RETURNED):
            if it.paid:
                await self._send_back(it, whole=True)
            await asyncio.sleep(PAUSE_S * self._rng.random())
            if not it.issued or it.twist in TWO_CALLS or self._rng.random() < 0.5:
                await self._send(it)
            else:
                await self._look_up(it)
        if it.paid and it.twist is Twist.RETURNED_IN_PART:
            await self._send_back(it, whole=False)
        for _ in range(STALE_COPIES if it.replaced or it.twist is Twist.RETURNED_IN_PART else 0):
            await self._send(it)
            await asyncio.sleep(PAUSE_S)

    async def _send(self, it: Try) -> None:
        if it.twist in TWO_CALLS and it.issued:
            paths = [*["/v1/cancellations"] * (it.twist is Twist.CANCELLED_BY_RECEIPT), "/v1/payments"]
            body = {"receipts": [it.issued["receipt"]]}
            for said in await asyncio.gather(*(self._call("gateway", path, body) for path in paths)):
                self._hear(it, said)
            return
        path, options = ("/v1/decisions", {}) if it.twist in TWO_CALLS else ("/v1/payouts", {"wait_ms": 500})
        said = await self._call("log", path, {"decisions": [it.decision], **options})
        if said.get("status") == "refused" and "receipt" not in said:
            self._pay_anew(it, NO_RECEIPT)
        self._hear(it, said)

    async def _look_up(self, it: Try) -> None:
        said = await self._call("log", f"/v1/payouts?id={it.decision['id']}")
        if self._hasty and said.get("outcome") == "not_sent":
            self._pay_anew(it, "not_sent")
        self._hear(it, said)

    async def _cancel(self, it: Try) -> None:
        await asyncio.sleep(self._rng.uniform(0, 0.03))
        self._hear(it, await self._call("log", "/v1/cancellations", {"ids": [it.decision["id"]]}))

    async def _resume(self, it: Try) -> None:
        await self._call("log", "/v1/payouts/resume", {"ids": [it.decision["id"]]})

    async def _send_back(self, it: Try, whole: bool) -> None:
        assert it.issued
        bank, paid = it.decision["bank"], it.decision["amount_minor"]
        if whole:
            self._note(SENT_BACK, it)
        if whole and bank in self._keyed_banks:
            reference = self._deployment.genesis.reference(it.issued["lane"], it.issued["slot"])
            await self._call("bank", "/v1/faults/returns", {"bank": bank, "reference": reference})
            return
        part = {"source": "person", "id": "fee", "amount_minor": paid - 1, "paid_minor": paid}
        path = f"/v1/returns/{it.issued['lane']}/{it.issued['slot']}"
        await self._call("gateway", path, {"returned": True} | ({} if whole else {"part": part}), admin=True)

    def _hear(self, it: Try, said: Json) -> None:
        if "receipt" in said:
            it.issued = said
        if word := invitation_in(said):
            self._pay_anew(it, word)
        elif it.issued and (said.get("outcome") == "paid" or said.get("status") == "already_spent"):
            it.paid = True

    def _pay_anew(self, it: Try, word: str) -> None:
        if not it.replaced:
            it.replaced = True
            self._note(ANEW, it, word=word)
            self._begin(it.wage, it.number + 1, Twist.NONE)

    async def _follow_feed(self) -> None:
        after = ""
        while True:
            page = await self._call("log", f"/v1/events?wait_ms=500{after}", recorded=False)
            after = f"&after={quote(page['next'])}" if page else after
            for event in page.get("events", ()):
                if it := self._tries.get(event["id"]):
                    self._hear(it, event)
            await asyncio.sleep(0 if page.get("events") else READ_GAP_S)

    async def _follow_list(self) -> None:
        after = ""
        while True:
            page = await self._call("log", f"/v1/payouts?needs_person=1{after}", recorded=False)
            after = f"&after={quote(page['next'])}" if page.get("next") else ""
            for listed in page.get("payouts", ()):
                if listed["outcome"] == "not_sent" and (it := self._tries.get(listed["id"])):
                    self._remedy(it)
            await asyncio.sleep(0 if after else READ_GAP_S)

    def _remedy(self, it: Try) -> None:
        if it.remedy is Remedy.PAY_BY_HAND:
            self._pay_anew(it, LISTED)
        elif it.remedy is Remedy.RESUME:
            it.remedy = Remedy.CANCEL
            self._start(self._resume(it))
        elif not it.replaced:
            self._start(self._cancel(it))

    def _note(self, purpose: str, it: Try, **more: str) -> None:
        self._tape.write(
            Exchange(purpose, "", time.time(), time.time(), got={"id": it.decision["id"], **more})
        )

    async def _call(
        self, role: str, path: str, body: Json | None = None, admin: bool = False, recorded: bool = True
    ) -> Json:
        """The answer, or the one result in it. It is empty unless that came with a 200."""
        node = self._rng.choice(self._deployment.role(role))
        exchange = await (self._as_admin if admin else self._http).exchange(path, node, path, body)
        exchange.sent = [body or {}]
        if recorded:
            self._tape.write(exchange)
        return exchange.answer


def run_employer(deployment: Deployment, record: Record, hasty: bool, races: bool, stop: Event) -> None:
    asyncio.run(Employer(deployment, record, hasty, races).run(stop))
