"""Judges stops, a bank that takes files and a mirror, by what those banks and the sandbox's got and said."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from math import inf

from promisecheck.deployment import FILE_BANK, MIRROR_BANK
from promisecheck.driver.employer import wage_of
from promisecheck.driver.file_bank import FETCH, REPORTED, RULING, transfers_in
from promisecheck.driver.old_system import OLD_WORD
from promisecheck.driver.payroll import is_whole
from promisecheck.driver.treasury import (
    CANCEL,
    ELSEWHERE,
    ENDS,
    FREEZE,
    LOOK_UP,
    PAYOUT,
    RESUME,
    STOP,
    UNFREEZE,
    UNSTOP,
    is_left_to_a_person,
)
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.priority import BankClock
from promisecheck.record import Exchange, Json

TERMS = ("amount_minor", "currency", "account")
SIGHTS = (
    *(f"{FILE_BANK} {outcome}" for outcome in ENDS),
    *(f"{MIRROR_BANK} {outcome}" for outcome in ENDS if outcome != "cancelled"),
    "id_conflict",
    "over_limit",
    "a fetch under a freeze",
)


class Treasury:
    def __init__(
        self,
        tape: Iterable[Exchange],
        transfers: list[Json],
        feed: Iterable[Exchange],
        clock: BankClock,
        findings: Findings,
    ) -> None:
        """`transfers` are the sandbox's, and `feed` has the pages of events."""
        self._check, self._clock = findings.check, clock
        self._calls: dict[str, list[Exchange]] = defaultdict(list)
        for exchange in tape:
            self._calls[exchange.purpose].append(exchange)
        self._decisions = {call.sent[0]["id"]: call.sent[0] for call in self._calls[PAYOUT]}
        self._transfers = [transfer for transfer in transfers if transfer["id"] in self._decisions]
        self._heard: dict[str, list[tuple[float, Json]]] = defaultdict(list)
        for call in sorted((*self._calls[PAYOUT], *self._calls[LOOK_UP]), key=lambda call: call.end):
            if "slot" in call.answer:
                self._heard[call.sent[0]["id"]].append((call.end, call.answer))
        self._fed: dict[str, list[tuple[float, Json]]] = defaultdict(list)
        for page in feed:
            for event in page.got["events"]:
                self._fed[event["id"]].append((page.end, event))
        self._fetched_at: dict[str, float] = {}
        self._words: dict[str, dict[str, float]] = defaultdict(dict)
        """For each id, the outcomes that its bank gave, in order, each with its first time."""
        self.sights: Counter[str] = Counter()

    def judge(self) -> None:
        told = (*self._fed.items(), *self._heard.items())
        ids = {said["reference"]: name for name, words in told for _, said in words}
        self._judge_files(ids)
        self._read_words(ids)
        self._judge_transfers()
        self._judge_mirror()
        self._judge_places()
        for name in self._heard:
            self._judge_outcomes(name)
        self._judge_wages()
        self._judge_stops()
        self._judge_freezes()
        self.sights["rulings"] = sum(call.code == 200 for call in self._calls[RULING])

    def require_every_sight(self) -> None:
        for sight in SIGHTS:
            self._check(Promise.PROGRESS, self.sights[sight], 0, "the treasury never saw %s", sight)

    def _judge_files(self, ids: dict[str, str]) -> None:
        files: set[str] = set()
        for fetch in (fetch for fetch in self._calls[FETCH] if "xml" in fetch.answer):
            file, when = fetch.got["message_id"], fetch.end
            self._check(Promise.FILES, file not in files, when, "the file %s was given twice", file)
            files.add(file)
            self.sights["files"] += 1
            for transfer in transfers_in(fetch.got["xml"]):
                name: str = ids.get(transfer["reference"]) or transfer["reference"]
                decision = self._decisions.get(name, {})
                logged = decision.get("bank") == FILE_BANK and decision["kind"] != "hold"
                logged = logged and all(transfer[term] == decision[term] for term in TERMS)
                self._check(Promise.FILES, logged, when, "%s has %s, and not %s", file, transfer, decision)
                self._check(Promise.FILES, name not in self._fetched_at, when, "%s left twice", name)
                self._fetched_at.setdefault(name, when)

    def _read_words(self, ids: dict[str, str]) -> None:
        for report in self._calls[REPORTED]:
            for reference, word in report.got.items():
                self._words[ids.get(reference, "")].setdefault(word, report.start)
        for row in self._calls[OLD_WORD]:
            decision = self._decisions.get(row.got["id"], {})
            if all(row.got[term] == decision.get(term) for term in TERMS):
                self._words[row.got["id"]].setdefault(row.got["outcome"], row.start)
        for transfer in self._transfers:
            name = transfer["id"]
            is_first = not self._words[name]
            self._check(Promise.AT_MOST_ONCE, is_first, 0, "%s has a transfer, and had one before", name)
            self._words[name]["paid"] = 0

    def _judge_transfers(self) -> None:
        for transfer in self._transfers:
            decision = self._decisions[transfer["id"]]
            logged = all(transfer[term] == decision[term] for term in ("bank", *TERMS))
            self._check(Promise.AS_LOGGED, logged, 0, "a bank got %s, and not %s", transfer, decision)

    def _judge_places(self) -> None:
        """An id that has had a slot keeps it, and is never called unknown to the log."""
        for name, heard in self._heard.items():
            places = {(said["slot"], said["reference"]) for _, said in heard}
            self._check(Promise.ONE_SLOT, len(places) == 1, heard[-1][0], "%s had %s", name, places)
        for call in (*self._calls[LOOK_UP], *self._calls[CANCEL]):
            name = call.sent[0]["id"]
            if name in self._heard and self._heard[name][0][0] < call.start:
                known = call.code != 404 and call.answer.get("status") != "barred"
                self._check(Promise.LOOK_UPS, known, call.end, "%s was logged, and got %s", name, call.got)

    def _judge_mirror(self) -> None:
        moved = {transfer["id"] for transfer in self._transfers} | self._fetched_at.keys()
        for name, decision in self._decisions.items():
            if decision["bank"] == MIRROR_BANK:
                self._check(Promise.MIRROR, name not in moved, 0, "the mirror's %s moved money", name)
        for call in self._calls[ELSEWHERE]:
            said, name = call.answer, call.sent[0]["id"]
            if said.get("status") not in (None, "retry", "unknown"):
                refused = said.get("reason") == "id_conflict"
                self._check(Promise.MIRROR, refused, call.end, "%s at a live bank got %s", name, said)
                self.sights["id_conflict"] += refused

    def _judge_outcomes(self, name: str) -> None:
        """Only a hold is `recorded`, only what never left is `cancelled`, and the rest is the bank's word."""
        decision, words = self._decisions[name], self._words[name]
        promise = {FILE_BANK: Promise.FILES, MIRROR_BANK: Promise.MIRROR}.get(
            decision["bank"], Promise.LOOK_UPS
        )
        has_left = name in self._fetched_at or bool(words)
        unasked = "recorded" if decision["kind"] == "hold" else "" if has_left else "cancelled"
        cancellations = [
            (call.end, {"outcome": "cancelled"})
            for call in self._calls[CANCEL]
            if call.sent[0]["id"] == name and call.answer.get("status") == "cancelled"
        ]
        for when, said in (*self._heard[name], *self._fed[name], *cancellations):
            if (outcome := said.get("outcome")) in ENDS:
                is_true = outcome == unasked or words.get(outcome, inf) <= when
                self._check(promise, is_true, when, "%s read %s, and its bank said %s", name, outcome, words)
        when, last = self._heard[name][-1]
        if is_left_to_a_person(last) and not has_left:
            self.sights["left to a person"] += 1
            return
        end, problem = next(reversed(words), unasked), "%s was left at %s by %s, and is %s"
        self.sights[f"{decision['bank']} {end}"] += promise is not Promise.LOOK_UPS
        self._check(
            Promise.PAYOUTS, last.get("outcome") == end, when, problem, name, last, "its answers", end
        )
        fed = self._fed[name][-1][1]["outcome"] if self._fed[name] else "nothing"
        self._check(Promise.FEED, fed == end, when, problem, name, fed, "the feed", end)

    def _judge_wages(self) -> None:
        """This also holds rivals for a hold or a reissue to one."""
        held: dict[str, list[str]] = {wage_of(name): [] for name in self._decisions}
        for name, words in self._words.items():
            if name in self._decisions and next(reversed(words), "") == "paid":
                held[wage_of(name)].append(name)
        waiting = {wage_of(name) for name, heard in self._heard.items() if is_left_to_a_person(heard[-1][1])}
        for wage, names in held.items():
            self._check(Promise.PAID_ANEW, len(names) <= 1, 0, "a worker was paid twice, by %s", names)
            self._check(Promise.PROGRESS, names or wage in waiting, 0, "the wage %s was never paid", wage)

    def _judge_stops(self) -> None:
        """The engine sends or approves a stopped wage only once its stop has been answered."""
        places = {transfer["id"]: transfer["number"] for transfer in self._transfers}
        lifted_at: dict[str, float] = defaultdict(lambda: inf)
        for call in self._calls[UNSTOP]:
            lifted_at[call.sent[0]["id"]] = min(call.start, lifted_at[call.sent[0]["id"]])
        resumed_at: dict[str, float] = defaultdict(lambda: inf)
        for call in self._calls[RESUME]:
            name = call.sent[0]["id"]
            if call.code not in (200, 409) or call.end > lifted_at[name]:
                resumed_at[name] = min(max(call.start, lifted_at[name]), resumed_at[name])
        for name in {call.sent[0]["id"] for call in self._calls[STOP] if call.code == 200}:
            free_at, heard = resumed_at[name], self._heard.get(name, [])
            whole_at = min((when for when, said in heard if is_whole(said.get("receipt", ""))), default=inf)
            left = min(self._fetched_at.get(name, inf), whole_at) < free_at
            left |= places.get(name, inf) < self._clock.count_at(free_at)
            self._check(Promise.HELD_BACK, not left, 0, "%s left before it was let go, at %s", name, free_at)
            self.sights["over_limit"] += any(said.get("reason") == "over_limit" for _, said in heard)

    def _judge_freezes(self) -> None:
        for freeze in (call for call in self._calls[FREEZE] if call.code == 200):
            lifted = min((call.start for call in self._calls[UNFREEZE] if call.end > freeze.end), default=inf)
            for fetch in self._calls[FETCH]:
                if freeze.end < fetch.start and fetch.end < lifted:
                    self.sights["a fetch under a freeze"] += 1
                    problem = "%s gave a file under a freeze"
                    self._check(Promise.FREEZE, "xml" not in fetch.answer, fetch.end, problem, fetch.node)
