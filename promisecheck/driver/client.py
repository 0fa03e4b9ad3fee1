"""One client process: an engine, its payers, and workers who check on both."""

import asyncio
import gc
import random
import time
from collections import Counter, deque
from functools import partial
from itertools import count
from multiprocessing.synchronize import Event

from promisecheck.deployment import FOUNDING_BANKS, Deployment, Node
from promisecheck.driver.demands import Demands
from promisecheck.driver.errands import Errand, Errands
from promisecheck.driver.http import Http
from promisecheck.driver.returns import Returns
from promisecheck.driver.statements import READ_GAP_S
from promisecheck.driver.stream import Route, Stream
from promisecheck.driver.ticker import TICK_S, Ticker
from promisecheck.formats.codec import from_url64, to_url64
from promisecheck.formats.merkle import WINDOW_SLOTS
from promisecheck.private import MARKED
from promisecheck.record import Json, Record, Run, Tape

ACCOUNTS = 20_000
PAYOUTS = ("/v1/payouts", "decisions")
MOST_BACKLOG_S = 3
"""With this much load unfinished, new decisions are held back. Their wait counts from when they were due."""
DRAIN_S = 120
DRAIN_AFTER_FAILURE_S = 10
LATEST_REPEAT_S = 20
KEPT_DECISIONS_A_SECOND = 1
PLEDGED_AFTER_S = 8
"""A new cluster's first windows may be from before its lanes' pledges, and cannot be named."""
SAMPLED_ACCOUNT_DECISIONS_A_SECOND = 1
RETURNS_A_SECOND = 1
OLD_REPEATS_A_SECOND = 5
KEPT_TO_THE_END_SHARE = 0.002
SAMPLED_RETURNS_SHARE = 0.2
FATES = [*Counter(paid=942, raced=30, cancel_race=6, cancelled=3, forged=3, withheld=3).elements()]
FATES += Counter(handed_over=6, cancelled_by_id=3, altered_payout=4).elements()
ONE_CALL_SHARE = 1 / 3
SHARE_ON_AN_OLD_RELEASE = 0.005
"""These are turned away, and sent again, until the log can take them."""
DRAWER_SHARE = DEMANDED_SHARE = 0.04
"""On an old release: the receipts that are first used after the upgrade, and those that keep demands open."""
KINDS = [*Counter(pay=98, hold=1, clawback=1).elements()]


def account_of(run_name: str, client: int, number: int, banks: list[str]) -> Json:
    """One in 500 accounts is closed, so that the bank rejects it. Extra ones are at the newest bank."""
    prefix = "CLOSED" if number % 500 == 499 else ""
    bank = banks[number % FOUNDING_BANKS if number < ACCOUNTS else -1]
    return {"bank": bank, "account": f"{prefix}{run_name}C{client}A{number}"}


class Client:
    def __init__(self, deployment: Deployment, record: Record, number: int, more_logs: list[Node]) -> None:
        self._deployment, self._number = deployment, number
        self._run = Run.load(record)
        self._rate = self._run.rate / self._run.clients
        self._rng = random.Random(f"{self._run.seed}/{number}")
        self._http, self._tape = Http(deployment), Tape(record.client(number))
        self._streams: list[Stream] = []
        self._recently_paid: deque[Json] = deque(maxlen=1000)
        logs, gateways = deployment.role("log") + more_logs, deployment.role("gateway")
        boards, archives = deployment.role("board"), deployment.role("log", "watch")
        decide, pay = ("/v1/decisions", "decisions"), ("/v1/payments", "receipts")
        self._decide = self._stream(Route("decide", *decide), logs)
        self._repeat = self._stream(Route("decide", *decide, 2, 0.5), logs)
        self._conflict = self._stream(Route("conflict", *decide, 2, 0.5), logs)
        self._pay = self._stream(Route("pay", *pay), gateways)
        self._rivals = [self._stream(Route("pay", *pay, 2, 0.5), gateways) for _ in range(2)]
        self._hold = self._stream(Route("pay", *pay, 5, 0.2, streamed=True), gateways)
        self._forge = self._stream(Route("forge", *pay, 2, 0.5), gateways)
        self._cancel = self._stream(Route("cancel", "/v1/cancellations", "receipts", 2, 0.2), gateways)
        self._prove = self._stream(Route("prove", "/v1/proofs", "slots", 2, 0.5), archives)
        self._demand = self._stream(Route("demand", "/v1/demands", "demands", 5, 0.5), boards)
        entries = Route("entry_demand", "/v1/demands", "demands", 5, 0.5)
        self._ask_board = self._stream(entries, boards)
        self._ask_watch = self._stream(entries, deployment.role("watch"))
        self._name_seal = self._stream(entries, boards)
        self._nameable: list[str] = []
        self._demands, self._ticker = Demands(deployment, self._rng), Ticker()
        self._waiting_payout = self._stream(
            Route("payout", *PAYOUTS, 3, options={"wait_ms": 2000}, streamed=True), logs
        )
        self._left_payout = self._stream(Route("payout", *PAYOUTS, 2, options={"wait_ms": 0}), logs)
        self._payout_conflict = self._stream(Route("conflict", *PAYOUTS, 2, 0.5), logs)
        self._cancel_id = self._stream(Route("cancel", "/v1/cancellations", "ids", 2, 0.2), logs)
        self._recently_logged: deque[str] = deque(maxlen=1000)
        self._old_release = record.old_release
        self._is_old = self._old_release.exists()
        self._drawer: list[tuple[Json, Json]] = []
        self._accuse = self._stream(Route("accuse", "/v1/evidence", "evidence", 5, 0.5), boards)
        self._paid_long_ago: list[tuple[Json, str]] = []
        self._errands = Errands(record.errands)
        self._errand_streams = {
            priority: self._stream(Route("payout", *PAYOUTS, 5, options={"wait_ms": 0} | options), logs)
            for priority, options in ((None, {}), *((p, {"priority": p}) for p in ("instant", "bulk")))
        }
        self._errand_serials, self._began = count(), time.time()
        self._returns = Returns(deployment, self._tape, random.Random(f"{self._run.seed}/{number}/returns"))
        self._sampled = {account["account"] for account in self._run.passbooks[number]}

    def _stream(self, route: Route, nodes: list[Node]) -> Stream:
        self._streams.append(Stream(route, nodes, self._http, self._tape, self._rng))
        return self._streams[-1]

    async def run(self, stop: Event, failed: Event) -> None:
        reads = asyncio.create_task(self._keep_looking_up(stop))
        backlog = (self._decide, self._pay, self._waiting_payout, self._left_payout)
        began, serial, kept = time.time(), 0, 0
        while not stop.is_set():
            room = self._rate * MOST_BACKLOG_S - sum(stream.unfinished for stream in backlog)
            for _ in range(int(min(room, (time.time() - began) * self._rate - serial))):
                self._new_decision(serial, began + serial / self._rate)
                serial += 1
            if kept < serial / self._rate * KEPT_DECISIONS_A_SECOND:
                self._new_kept_decision(kept)
                kept += 1
            for errand in self._errands.due() if self._number == 0 else ():
                self._new_errand_payout(errand)
            if self._is_old and not self._old_release.exists():
                self._is_old = False
                self._take_from_drawer(len(self._drawer) // 2)
            if self._deployment.refresh():
                for stream in self._streams:
                    stream.follow(self._deployment)
            if self._paid_long_ago and self._rng.random() < OLD_REPEATS_A_SECOND * TICK_S:
                self._use_again(*self._rng.choice(self._paid_long_ago))
            await self._tick()
        self._take_from_drawer(len(self._drawer))
        await self._drain(DRAIN_AFTER_FAILURE_S if failed.is_set() else DRAIN_S)
        await reads
        self._tape.write(self._ticker.lateness())
        self._tape.close()

    async def _tick(self) -> None:
        for stream in self._streams:
            stream.flush()
        await self._ticker.wait()

    async def _drain(self, patience_s: float) -> None:
        deadline = time.monotonic() + patience_s
        work: list[Returns | Stream] = [self._returns, *self._streams]
        while time.monotonic() < deadline and not all(part.idle for part in work):
            for stream in self._streams:
                stream.hurry()
            for _ in range(50):
                await self._tick()
        for part in work:
            await part.abandon()

    def _decision(self, serial: int | str, account: int) -> Json:
        decision = {
            "id": self._run.decision_id(self._number, serial),
            "worker": f"w-{account}",
            "kind": self._rng.choice(KINDS),
            "amount_minor": self._rng.randrange(1, 500_000),
            "currency": "EUR",
            "reason": f"trip {serial} à Zürich",
            **account_of(self._run.name, self._number, account, self._deployment.banks),
        }
        return decision | {"kind": "pay"} if decision["bank"] in self._run.only_paying_banks else decision

    def _new_decision(self, serial: int, due: float) -> None:
        rng = self._rng
        sampled = len(self._run.passbooks[self._number])
        is_sampled = rng.random() * self._rate < SAMPLED_ACCOUNT_DECISIONS_A_SECOND
        accounts = ACCOUNTS * len(self._deployment.banks) // FOUNDING_BANKS
        decision = self._decision(serial, rng.randrange(sampled if is_sampled else accounts))
        sent = {"body": decision, "due": round(due, 3)}
        if rng.random() < (SHARE_ON_AN_OLD_RELEASE if self._is_old else ONE_CALL_SHARE):
            self._payout().add(sent, partial(self._on_acknowledged, decision))
        elif rng.random() < KEPT_TO_THE_END_SHARE:
            self._decide.add(sent | {"kept": True}, partial(self._put_in_drawer, decision))
        else:
            self._decide.add(sent, partial(self._on_issued, decision))
        if rng.random() < 0.005:
            self._repeat.add(sent)

    def _new_errand_payout(self, errand: Errand) -> None:
        """It is on top of the rate, and left to the log."""
        account = self._rng.randrange(1, ACCOUNTS // FOUNDING_BANKS) * FOUNDING_BANKS
        account += self._deployment.banks.index(self._rng.choice(errand.banks))
        decision = self._decision(f"errand{next(self._errand_serials)}", account) | {"kind": "pay"}
        sent = {"body": decision, "due": round(time.time(), 3), "kept": True, "errand": errand.name}
        self._errand_streams[errand.priority].add(sent)

    def _remember(self, decision: Json, issued: Json, result: Json) -> None:
        """Of the payments that were made, a few come back, and a few are used again at any later time."""
        if result["status"] != "executed":
            return
        if self._rng.random() * self._rate < OLD_REPEATS_A_SECOND:
            self._paid_long_ago.append((decision, issued["receipt"]))
        share = (
            SAMPLED_RETURNS_SHARE if decision["account"] in self._sampled else RETURNS_A_SECOND / self._rate
        )
        if not self._is_old and self._rng.random() < share:
            then = partial(self._use_again, decision, issued["receipt"])
            self._returns.add(decision, issued["lane"], issued["slot"], then)

    def _use_again(self, decision: Json, receipt: str) -> None:
        """Tries every way to get a second slot or a second payment for one that was paid."""
        self._repeat.add({"body": decision})
        self._conflict.add({"body": decision | {"amount_minor": decision["amount_minor"] + 1}})
        self._rivals[0].add({"id": decision["id"], "issued": receipt})
        self._cancel.add({"id": decision["id"], "issued": receipt})
        if not self._is_old:
            self._repeat_payout(decision, 0)
            self._recently_logged.append(decision["id"])

    def _payout(self) -> Stream:
        """Half of the calls wait for the outcome. An answer with a receipt ends either kind."""
        return self._rng.choice([self._waiting_payout, self._left_payout])

    def _on_acknowledged(self, decision: Json, result: Json) -> None:
        """Nearly every payout is now left to the log."""
        if "receipt" not in result:
            return
        self._remember(decision, result, result)
        chance, name = self._rng.random(), decision["id"]
        if chance < 0.015:
            self._repeat_payout(decision, self._later())
        elif chance < 0.02:
            self._repeat.add({"body": decision}, after_s=self._later())
        elif chance < 0.03:
            self._hold.add({"id": name, "issued": result["receipt"]})
        elif chance < 0.05:
            self._cancel_id.add({"id": name, "body": name})
        elif chance < 0.1:
            self._recently_logged.append(name)

    def _repeat_payout(self, decision: Json, after_s: float) -> None:
        self._payout().add({"body": decision}, after_s=after_s)

    def _put_in_drawer(self, decision: Json, issued: Json) -> None:
        if issued["status"] == "issued":
            self._drawer.append((decision, issued))

    def _take_from_drawer(self, receipts: int) -> None:
        for _ in range(receipts):
            decision, issued = self._drawer.pop()
            name, place = decision["id"], {"lane": issued["lane"], "slot": issued["slot"]}
            if (chance := self._rng.random()) < 0.4:
                self._hold.add({"id": name, "issued": issued["receipt"]})
            elif chance < 0.8:
                self._repeat_payout(decision, 0)
            else:
                self._cancel_id.add({"id": name, "body": name})
            self._repeat.add({"body": decision})
            self._prove.add({"body": place})
            self._recently_logged.append(name)

    def _new_kept_decision(self, serial: int) -> None:
        """One on top of the rate, whose receipt is kept in a drawer before it is used for anything."""
        decision = self._decision(f"kept{serial}", self._rng.randrange(ACCOUNTS)) | MARKED
        sent = {"body": decision, "due": round(time.time(), 3), "kept": True}
        self._repeat.add(sent, partial(self._on_kept, decision))

    def _on_kept(self, decision: Json, issued: Json) -> None:
        if issued["status"] != "issued":
            return

        is_pledged = time.time() > self._began + PLEDGED_AFTER_S

        def demand(_proof: Json) -> None:
            through_watch, body = self._demands.about(issued["receipt"])
            stream = self._ask_watch if through_watch else self._ask_board
            stream.add({"id": decision["id"], "body": body})
            if self._run.names_seals and self._number == 0 and is_pledged:
                self._nameable.append(issued["receipt"])
                # The board lets an account have one such demand open in a lane.
                if self._name_seal.idle:
                    named = self._demands.naming_a_seal(self._nameable)
                    self._name_seal.add({"id": f"{decision['id']}-seal", "body": named})

        place = {"lane": issued["lane"], "slot": issued["slot"]}
        self._hold.add({"id": decision["id"], "issued": issued["receipt"]}, after_s=self._later())
        self._repeat.add({"body": decision}, after_s=self._later())
        self._prove.add({"body": place}, demand, after_s=self._later())

    def _later(self) -> float:
        return self._rng.uniform(0, LATEST_REPEAT_S)

    def _on_issued(self, decision: Json, issued: Json) -> None:
        if issued["status"] != "issued":
            return
        if self._is_old and self._rng.random() < DRAWER_SHARE:
            self._drawer.append((decision, issued))
        else:
            self._spend(decision, issued)
        chance, about = self._rng.random(), {"id": decision["id"]}
        public = issued["receipt"].rpartition(".")[0]
        if chance < 0.01:
            self._repeat.add({"body": decision}, after_s=self._later())
        elif chance < 0.012:
            altered = decision | {"amount_minor": decision["amount_minor"] + 1}
            self._conflict.add({"body": altered}, after_s=self._later())
        elif chance < 0.016:
            nearby = issued["slot"] + self._rng.choice([0, 0, 1, WINDOW_SLOTS // 2])
            self._prove.add({"body": {"lane": issued["lane"], "slot": nearby}}, after_s=1 + self._later())
        elif chance < 0.018 or (self._is_old and chance > 1 - DEMANDED_SHARE):
            self._demand.add(about | {"body": {"receipt": public}})
        elif chance < 0.0185:
            self._accuse.add({"body": self._false_accusation(issued, public)}, after_s=self._later())
        elif chance < 0.04:
            self._recently_logged.append(decision["id"])

    def _false_accusation(self, issued: Json, public: str) -> Json:
        accusations: list[Json] = [
            {"offence": "missed_seal", "lane": issued["lane"], "window": issued["window"]},
            {"offence": "missed_demand", "receipt": public},
            {"offence": "double_receipt", "receipts": [public, public]},
            {"offence": "ordinal_misuse", "receipts": [public, public]},
            {"offence": "receipt_outside_window", "receipt": public},
            {"offence": "receipt_contradicts_seal", "receipt": public},
            {"offence": "malformed_leaf", "receipt": public},
        ]
        return self._rng.choice(accusations)

    def _spend(self, decision: Json, issued: Json) -> None:
        receipt = {"id": decision["id"], "issued": issued["receipt"]}
        payer = self._pay if decision["kind"] == "pay" else self._hold
        fate = self._rng.choice(FATES)
        if fate in ("paid", "raced", "cancel_race"):
            payer.add(receipt, partial(self._on_paid, decision, receipt, issued))
        if fate == "raced":
            for rival in self._rivals if payer is self._pay else [self._hold]:
                rival.add(receipt)
        elif fate == "cancel_race":
            self._cancel.add(receipt)
        elif fate == "cancelled":
            self._cancel.add(receipt, lambda _: self._hold.add(receipt, after_s=self._later()))
        elif fate == "forged":
            self._forge.add({"id": decision["id"], "body": self._with_a_flipped_bit(issued["receipt"])})
        elif fate == "handed_over":
            self._repeat_payout(decision, self._later())
        elif fate == "cancelled_by_id":
            by_id = {"id": decision["id"], "body": decision["id"]}
            self._cancel_id.add(by_id, lambda _: self._repeat_payout(decision, 0))
        elif fate == "altered_payout":
            self._payout_conflict.add({"body": decision | {"amount_minor": decision["amount_minor"] + 1}})
        if fate in ("withheld", "forged", "altered_payout"):
            self._recently_logged.append(decision["id"])

    def _on_paid(self, decision: Json, receipt: Json, issued: Json, result: Json) -> None:
        self._remember(decision, issued, result)
        chance = self._rng.random()
        if chance < 0.03:
            self._rivals[0].add(receipt, after_s=self._later())
        elif chance < 0.032:
            self._cancel.add(receipt, after_s=self._later())
        elif chance < 0.05:
            self._recently_paid.append({"id": receipt["id"], "body": f"{issued['lane']}/{issued['slot']}"})

    def _with_a_flipped_bit(self, receipt: str) -> str:
        parts = receipt.split(".")
        which = self._rng.choice([1, 2])
        data = bytearray(from_url64(parts[which]))
        data[self._rng.randrange(len(data))] ^= 1 << self._rng.randrange(8)
        parts[which] = to_url64(bytes(data))
        return ".".join(parts)

    async def _keep_looking_up(self, stop: Event) -> None:
        async with asyncio.TaskGroup() as reads:
            while not stop.is_set():
                reads.create_task(self._look_up_payment())
                reads.create_task(self._look_up_id())
                await asyncio.sleep(READ_GAP_S)

    async def _look_up_id(self) -> None:
        is_known = self._recently_logged and self._rng.random() < 0.9
        name = (
            self._rng.choice(self._recently_logged)
            if is_known
            else self._run.decision_id(self._number, "none")
        )
        node = self._rng.choice(self._deployment.role("log"))
        exchange = await self._http.exchange("find", node, f"/v1/payouts?id={name}")
        exchange.sent = [{"id": name}]
        self._tape.write(exchange)

    async def _look_up_payment(self) -> None:
        if self._recently_paid:
            payment = self._rng.choice(self._recently_paid)
            node = self._rng.choice(self._deployment.role("gateway"))
            exchange = await self._http.exchange("look_up", node, f"/v1/payments/{payment['body']}")
            exchange.sent = [payment]
            self._tape.write(exchange)


def run_client(
    deployment: Deployment, record: Record, number: int, more_logs: list[Node], stop: Event, failed: Event
) -> None:
    # A full collection over a backlog takes long enough to be mistaken for a wait of the cluster's.
    gc.set_threshold(50_000, 20, 100)
    gc.freeze()
    asyncio.run(Client(deployment, record, number, more_logs).run(stop, failed))
