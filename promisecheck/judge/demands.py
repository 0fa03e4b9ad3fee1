"""Judges the answers to one client's entry and range demands."""

import base64

from promisecheck.formats.board import WindowRecord
from promisecheck.formats.codec import Reader, parse64, require
from promisecheck.formats.merkle import WINDOW_SLOTS, CountProof
from promisecheck.formats.receipt import Leaf, read_entries
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.observations import Timeline
from promisecheck.judge.proofs import DELAYED
from promisecheck.record import Exchange, Json

ENTRIES_CHOICE, COUNT_CHOICE = 1, 2


class EntryDemands:
    def __init__(
        self, windows: list[list[WindowRecord]], timeline: Timeline, demand_ms: int, findings: Findings
    ) -> None:
        self._windows, self._timeline, self._demand_ms, self._findings = (
            windows,
            timeline,
            demand_ms,
            findings,
        )
        self._asked_at: dict[str, float] = {}
        self._answered_at: dict[str, float] = {}
        self._outdated_at: dict[str, float] = {}
        """By when a newer seal stood than that of the count. The first request may end after the answer."""

    def on_demand(self, exchange: Exchange, sent: Json, result: Json) -> None:
        name, demand = sent["id"], sent["body"]
        self._asked_at[name] = min(exchange.start, self._asked_at.get(name, exchange.start))
        if result["status"] in DELAYED:
            return
        self._answered_at.setdefault(name, exchange.end)
        with self._findings.verifying(
            Promise.ENTRY_DEMANDS, exchange.end, f"{exchange.node}, asked {demand}"
        ):
            require(result["status"] == "answered", f"it was {result['status']}: {result.get('detail')}")
            parse64(result["answer"], lambda answer: self._require_answers(answer, name, demand))

    def _require_answers(self, answer: Reader, name: str, demand: Json) -> None:
        choice, lane, number = answer.u8(), answer.num(), answer.num()
        require(lane == demand["lane"], "it is of another lane")
        window = self._windows[lane][number]
        if choice == COUNT_CHOICE:
            count = CountProof.read(answer)
            require(count.root() == window.counts_root, "its count is not under the seal")
            require(count.tag == base64.b64decode(demand["tag"]), "it counts another account")
            require(count.count() < demand["ordinal"], "it withholds an entry that it counts")
            if "seal" in demand:
                require(number == demand["seal"], "its seal is not the one that was named")
                return
            require(number + 1 >= demand["sealed_windows"], "its seal is older than the one asked for")
            for newer in self._windows[lane][number + 1 : number + 2]:
                self._outdated_at[name] = self._timeline.wall_time(newer.sealed_at_ms)
            return
        require(choice == ENTRIES_CHOICE, "it has no bodies")
        require(number <= demand.get("seal", number), "its entry is later than the seal that was named")
        proof = read_entries(answer)
        require(proof.root(window.used) == window.root, "its entries are not under the seal")
        if "tag" in demand:
            shown = [(leaf.tag, leaf.ordinal) for leaf in (Leaf.of(data) for _, data in proof.leaves)]
            require(shown == [(base64.b64decode(demand["tag"]), demand["ordinal"])], "it is another entry")
        else:
            slots = [number * WINDOW_SLOTS + index for index, _ in proof.leaves]
            first = demand["first_slot"]
            require(slots == list(range(first, first + demand["count"])), "it is another range")

    def finish(self) -> None:
        for name, asked in self._asked_at.items():
            in_time = (self._answered_at.get(name, float("inf")) - asked) * 1000 <= self._demand_ms
            problem = "the demand about %s got no answer in time"
            self._findings.check(Promise.ENTRY_DEMANDS, in_time, asked, problem, name)
        for name, outdated in self._outdated_at.items():
            newest, problem = (
                self._asked_at[name] <= outdated,
                "the count for %s is not under the newest seal",
            )
            self._findings.check(Promise.ENTRY_DEMANDS, newest, outdated, problem, name)
