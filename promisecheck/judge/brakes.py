"""Judges limits and batches by what the banks paid, and by which whole receipts anyone was given."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from math import inf

from promisecheck.driver.employer import wage_of
from promisecheck.driver.payroll import BATCHES, LIMITED, PER_BANK_HOUR, PER_PAYOUT, RESUME, is_whole
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.priority import BankClock
from promisecheck.record import Exchange, Json

EVENTS = ("over_limit", "batch_closed", "approved", "cancelled")


class Brakes:
    def __init__(
        self, tape: Iterable[Exchange], transfers: list[Json], clock: BankClock, findings: Findings
    ) -> None:
        self._check, self._clock = findings.check, clock
        self._places = {transfer["id"]: transfer["number"] for transfer in transfers}
        self._paid = Counter(transfer["id"] for transfer in transfers)
        self._decisions: dict[str, Json] = {}
        self._members: dict[str, set[str]] = defaultdict(set)
        self._logged: set[str] = set()
        self._whole_at: dict[str, float] = {}
        self._resumed_at: dict[str, float] = {}
        self._approvals: dict[str, list[Exchange]] = defaultdict(list)
        self._cancellations: list[Exchange] = []
        self.events: Counter[str] = Counter()
        for exchange in tape:
            self._read(exchange)

    def _read(self, exchange: Exchange) -> None:
        sent, said = exchange.sent[0], exchange.answer
        for decision in sent.get("decisions", ()):
            self._decisions[decision["id"]] = decision
            if "batch" in sent:
                self._members[sent["batch"]].add(decision["id"])
        if "receipt" in said:
            self._logged.add(said["id"])
            if is_whole(said["receipt"]):
                self._whole_at.setdefault(said["id"], exchange.end)
        batch, _, action = exchange.purpose.removeprefix(BATCHES).rpartition("/")
        if exchange.purpose == RESUME:
            for name in sent["ids"]:
                self._resumed_at.setdefault(name, exchange.start)
        elif action == "approve":
            self._approvals[batch].append(exchange)
        elif action == "cancel" and said:
            self._cancellations.append(exchange)
        self.events.update({said.get("reason", ""), said.get("state", "")} & {*EVENTS})

    def judge(self) -> None:
        gone = (self._paid.keys() | self._whole_at.keys()) & self._decisions.keys()
        self._judge_limits(
            {name for name in gone if self._left_before(name, self._resumed_at.get(name, inf))}
        )
        for batch, members in self._members.items():
            self._judge_batch(batch, members & (self._logged | gone), members & gone)
        for exchange in self._cancellations:
            said = exchange.got
            paid = len(self._members[said["name"]] & self._paid.keys())
            within = paid <= said["already_left"] + said["unconfirmed"]
            self._check(Promise.BRAKES, within, exchange.end, "%d were paid after %s", paid, said)
        held = Counter(wage_of(name) for name in self._paid.elements())
        for wage in {wage_of(name) for name in self._decisions}:
            self._check(Promise.PAID_ANEW, held[wage] <= 1, 0, "the wage %s was paid twice", wage)
            self._check(Promise.PROGRESS, held[wage], 0, "the wage %s was never paid", wage)

    def require_every_event(self) -> None:
        for event in EVENTS:
            self._check(Promise.PROGRESS, self.events[event], 0, "no answer ever said %s", event)

    def _left_before(self, name: str, moment: float) -> bool:
        was_paid = self._places.get(name, inf) < self._clock.count_at(moment)
        return was_paid or self._whole_at.get(name, inf) <= moment

    def _judge_limits(self, gone: set[str]) -> None:
        at_bank: Counter[str] = Counter()
        for decision in (self._decisions[name] for name in gone):
            if decision["currency"] == LIMITED:
                amount = decision["amount_minor"]
                at_bank[decision["bank"]] += amount
                self._check(Promise.BRAKES, amount <= PER_PAYOUT, 0, "%s was let go", decision)
        for bank, total in at_bank.items():
            self._check(Promise.BRAKES, total <= PER_BANK_HOUR, 0, "%d was let go at %s", total, bank)

    def _judge_batch(self, batch: str, logged: set[str], gone: set[str]) -> None:
        totals: Counter[str] = Counter()
        for decision in (self._decisions[name] for name in logged):
            totals[decision["currency"]] += decision["amount_minor"]
        sums, approved_from = {"count": len(logged), "totals": totals}, inf
        for approval in self._approvals[batch]:
            right, problem = approval.sent[0] == sums, "%s was approved as %s, and holds %s"
            if approval.code == 200:
                self._check(Promise.BRAKES, right, approval.end, problem, batch, approval.sent[0], sums)
            if right and approval.code not in (403, 409):
                approved_from = min(approved_from, approval.start)
        for name in gone:
            in_time = not self._left_before(name, approved_from)
            self._check(Promise.BRAKES, in_time, 0, "%s was let go before %s was approved", name, batch)
