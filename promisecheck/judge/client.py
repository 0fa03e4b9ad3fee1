"""Holds the record of one client against the promises. Each client owns its ids and accounts."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from promisecheck.deployment import Trust
from promisecheck.driver.payouts import NEEDS_PERSON
from promisecheck.faultlog import Fault
from promisecheck.formats.receipt import Passbook
from promisecheck.judge.ages import banks_overdue, judge_ageless, judge_ages
from promisecheck.judge.claims import judge_claims
from promisecheck.judge.demands import EntryDemands
from promisecheck.judge.doubts import Doubts
from promisecheck.judge.findings import Findings
from promisecheck.judge.growth import Growth
from promisecheck.judge.history import History
from promisecheck.judge.inflight import InFlight
from promisecheck.judge.observations import Timeline
from promisecheck.judge.outcomes import OutcomeWords
from promisecheck.judge.payments import Payments
from promisecheck.judge.payouts import Payouts
from promisecheck.judge.priority import BankClock, judge_priority
from promisecheck.judge.proofs import Proofs
from promisecheck.judge.receipts import Receipts
from promisecheck.judge.restarts import Restarts
from promisecheck.judge.sealed import SealedLane
from promisecheck.judge.spans import Spans
from promisecheck.judge.terms import see_funding
from promisecheck.judge.upgrade import Upgrade
from promisecheck.judge.upkeep import Sights, Upkeep
from promisecheck.judge.waits import Experience, Stalls
from promisecheck.judge.watchwords import WatchWords
from promisecheck.record import Exchange, Json, Record, Run, play

TURNED_AWAY = (429, 503)
"""HTTP codes with which a node declines a whole request unread."""


@dataclass(frozen=True)
class Facts:
    """What the judge of each client is given."""

    record: Record
    run: Run
    trust: Trust
    faults: list[Fault]
    history: History
    timeline: Timeline
    upkeep: Upkeep
    spans: Spans
    sealed_counts: list[Counter[bytes]]
    upgrade: Upgrade
    growth: Growth
    commands: list[Exchange]
    final_statements: list[Exchange]
    """With their censuses and outcomes."""
    lists: list[Exchange]
    doubts: list[Exchange]
    bank_clock: BankClock
    timed: bool


@dataclass
class Tally:
    findings: Findings = field(default_factory=Findings)
    experience: Experience = field(default_factory=Experience)
    totals: Counter[str] = field(default_factory=Counter)
    sights: Sights = field(default_factory=set)
    seen_of_growth: set[str] = field(default_factory=set)
    outwaited: set[str] = field(default_factory=set)

    def add(self, other: "Tally") -> None:
        self.findings.add(other.findings)
        self.experience.add(other.experience)
        self.totals += other.totals
        self.sights |= other.sights
        self.seen_of_growth |= other.seen_of_growth
        self.outwaited |= other.outwaited


def results_of(exchange: Exchange, upgraded_at: float = 0.0) -> list[Json]:
    """One result for each item, with a failed request spelled as what it means for its items."""
    if exchange.code == 200:
        results: list[Json] = exchange.got["results"]
        return results
    reason = f"http {exchange.code}" if exchange.code else "no answer"
    did_nothing = not exchange.delivered or exchange.code in TURNED_AWAY
    did_nothing |= exchange.code == 404 and exchange.start < upgraded_at
    status = "retry" if did_nothing else "refused" if 400 <= exchange.code < 500 else "unknown"
    return [{"status": status, "reason": reason}] * len(exchange.sent)


class _ClientJudge:
    def __init__(self, facts: Facts, number: int) -> None:
        self._facts, self._number, self._tally = facts, number, Tally()
        history, timeline, findings = facts.history, facts.timeline, self._tally.findings
        self._sealed = [SealedLane(facts.record, history, lane) for lane in range(len(history.windows))]
        self._receipts = Receipts(
            history, self._sealed, timeline, facts.run.passbooks[number], facts.growth.may_refuse, findings
        )
        self._stories = self._receipts.stories
        self._payments = Payments(
            history.genesis, timeline, self._stories, facts.run.keyed_banks, facts.bank_clock, findings
        )
        self._words = OutcomeWords()
        self._payouts = Payouts(history.genesis, self._stories, self._words, facts.upgrade.ended_at, findings)
        self._watch_words = WatchWords(
            facts.trust,
            lambda lane, slot: self._sealed[lane].leaf(slot),
            self._receipts.sampled,
            self._words,
            findings,
        )
        self._proofs = Proofs(history, self._sealed, findings)
        self._demands = EntryDemands(history.windows, timeline, history.genesis.demand_ms, findings)
        self._doubts = Doubts(facts.doubts, self._stories, findings)
        self._in_flight = InFlight(facts.faults, facts.trust.role("gateway"))
        self._restarts = Restarts(facts.faults if facts.timed else [], facts.trust.nodes, findings)
        self._stalls = Stalls([])

    def judge(self) -> Tally:
        record, upgraded_at = self._facts.record, self._facts.upgrade.ended_at
        judges: dict[str, Callable[[Exchange, Json, Json], None]] = {
            "decide": self._on_decide,
            "conflict": self._receipts.on_conflict,
            "pay": self._on_pay,
            "payout": self._on_payout,
            "cancel": self._on_cancel,
            "forge": self._payments.on_forge,
            "prove": self._on_prove,
            "demand": self._on_demand,
            "entry_demand": self._demands.on_demand,
            "accuse": self._proofs.on_accuse,
        }
        for exchange in play(record.client(self._number)):
            if on_result := judges.get(exchange.purpose):
                self._tally.totals["requests"] += 1
                for sent, result in zip(exchange.sent, results_of(exchange, upgraded_at), strict=True):
                    on_result(exchange, sent, result)
            elif exchange.purpose == "look_up" and exchange.code == 200:
                self._payments.on_look_up(exchange)
            elif exchange.purpose == "find":
                self._payouts.on_find(exchange)
            elif exchange.purpose == "return":
                self._payouts.on_return(exchange)
            elif exchange.purpose == "lateness":
                self._stalls = Stalls(exchange.got["stalls"])
                self._tally.experience.tick_late_ms.update(dict(exchange.got["ticks_by_ms"]))
        own = {entry["passbook"] for entry in self._facts.run.passbooks[self._number]}
        for tape in (play(record.statements(self._number)), self._facts.final_statements):
            for exchange in tape:
                if exchange.code == 200 and exchange.sent[0]["passbook"] in own:
                    self._on_statement(exchange, is_last=tape is self._facts.final_statements)
        for page in play(record.events(self._number)):
            self._payouts.on_events(page, self._facts.run.owns)
        self._finish()
        self._add_up()
        return self._tally

    def _on_decide(self, exchange: Exchange, sent: Json, result: Json) -> None:
        self._receipts.on_decide(exchange, sent, result)
        story = self._stories[sent["body"]["id"]]
        self._facts.upkeep.on_decide(exchange, story, result, self._tally.findings)
        self._on_step(exchange, sent["body"]["id"], result)

    def _on_payout(self, exchange: Exchange, sent: Json, result: Json) -> None:
        self._receipts.on_decide(
            exchange, sent, result | {"status": "issued"} if "receipt" in result else result
        )
        self._payouts.on_payout(exchange, sent, result)
        self._facts.upgrade.on_step(exchange, self._stories[sent["body"]["id"]], result, self._tally.sights)

    def _on_cancel(self, exchange: Exchange, sent: Json, result: Json) -> None:
        self._payments.on_spend(exchange, sent, result)
        self._facts.upgrade.on_step(exchange, self._stories[sent["id"]], result, self._tally.sights)

    def _on_demand(self, exchange: Exchange, sent: Json, result: Json) -> None:
        self._proofs.on_demand(exchange, sent, result)
        self._facts.upgrade.on_demand(exchange, result, self._tally.sights)

    def _on_statement(self, exchange: Exchange, is_last: bool) -> None:
        if exchange.purpose == "census":
            self._watch_words.on_census(exchange)
        elif exchange.purpose == "outcomes":
            self._watch_words.on_outcomes(exchange, is_last)
        else:
            self._proofs.check_statement(exchange, self._receipts.sampled)

    def _on_pay(self, exchange: Exchange, sent: Json, result: Json) -> None:
        self._payments.on_spend(exchange, sent, result)
        self._doubts.on_spend(exchange, sent, result)
        self._in_flight.on_pay(exchange, sent, result)
        self._on_step(exchange, sent["id"], result)

    def _on_prove(self, exchange: Exchange, sent: Json, result: Json) -> None:
        self._proofs.on_prove(exchange, sent, result)
        if result.get("void") is False:
            self._facts.upkeep.see(
                exchange, (sent["body"]["lane"], sent["body"]["slot"]), result, self._tally.sights
            )

    def _on_step(self, exchange: Exchange, name: str, result: Json) -> None:
        """An answer on a payment's path, from the log or a gateway."""
        story = self._stories[name]
        self._facts.growth.on_step(exchange, name, story, result, self._tally.seen_of_growth)
        self._facts.upkeep.see(exchange, (story.lane, story.slot), result, self._tally.sights)
        self._facts.spans.on_step(exchange, story, result, self._tally.sights, self._tally.findings)
        self._facts.upgrade.on_step(exchange, story, result, self._tally.sights)
        if not self._facts.growth.may_refuse(story.bank, exchange):
            self._restarts.on_result(exchange, story.is_pay, result)
        if result["status"] in ("retry", "unknown", "in_doubt"):
            what = "in_doubt" if result["status"] == "in_doubt" else result["reason"]
            if what != "awaiting_audit":
                self._tally.experience.add_delay(exchange.end, what)

    def _finish(self) -> None:
        facts, findings = self._facts, self._tally.findings
        self._receipts.finish(facts.sealed_counts)
        self._payouts.note_cancelled_doubts(facts.lists, facts.run.keyed_banks)
        pages = play(facts.record.transfers(self._number))
        self._payments.finish(transfer for page in pages for transfer in page.got["transfers"])
        judge_claims(
            self._stories, lambda lane, slot: self._sealed[lane].claim(slot), facts.trust.banks, findings
        )
        self._words.finish(self._stories, findings)
        unfenced = facts.trust.unfenced_banks if facts.doubts else []
        self._payouts.finish(facts.lists, unfenced + banks_overdue(facts.faults))
        left = {
            p["id"] for read in facts.lists if read.got["list"] == NEEDS_PERSON for p in read.got["payouts"]
        }
        judge_ages(facts.faults, self._stories, left, findings)
        self._tally.outwaited = judge_ageless(facts.faults, self._stories, left, facts.bank_clock, findings)
        self._proofs.finish()
        self._demands.finish()
        self._doubts.finish()
        facts.upkeep.finish_client(self._stories, self._tally.sights, findings)
        facts.spans.finish_client(self._stories, findings)
        see_funding(facts.faults, self._stories.values(), self._tally.sights, findings)
        facts.growth.finish_client(self._stories, self._tally.seen_of_growth, findings)
        if self._number == 0:
            tag = Passbook(facts.run.passbooks[0][0]["passbook"]).tag
            slots = [
                (lane, s) for (lane, t), known in self._receipts.sampled.items() if t == tag for s in known
            ]
            for command in (command for command in facts.commands if "output" in command.got):
                facts.growth.judge_statement(command, slots, findings)
            errands = [story for story in self._stories.values() if story.errand]
            judge_priority(facts.faults, errands, facts.bank_clock, findings)

    def _add_up(self) -> None:
        stories, experience, totals = self._stories.values(), self._tally.experience, self._tally.totals
        self._in_flight.mark(self._stories)
        experience.add_payments(stories, self._facts.faults, self._stalls)
        last_due = max((story.due for story in stories if not story.kept), default=0.0)
        experience.add_unsent(last_due, self._receipts.last_sent)
        totals["decisions"] = len(stories)
        totals["by one call"] = sum(story.is_payout for story in stories)
        totals["executed"] = sum(story.transfers for story in stories)
        totals["returned"] = sum(story.returned_from is not None for story in stories)
        totals["cancelled or rejected"] = sum(story.never_at is not None for story in stories)
        totals["never presented"] = sum(not story.presented and not story.is_payout for story in stories)
        totals["in flight on a lost gateway"] = sum(story.in_flight for story in stories)


def judge_client(facts: Facts, number: int) -> Tally:
    return _ClientJudge(facts, number).judge()
