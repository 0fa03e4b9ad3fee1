"""Reads a whole record, and holds it against every promise."""

from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial

from promisecheck.deployment import Trust
from promisecheck.faultlog import Fault, read_faults
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.history import History
from promisecheck.judge.observations import Timeline, judge_audits, judge_statuses
from promisecheck.judge.payments import Payments
from promisecheck.judge.proofs import Proofs
from promisecheck.judge.receipts import Receipts
from promisecheck.judge.sealed import SealedLane
from promisecheck.judge.slashes import judge_slashes
from promisecheck.judge.waits import Experience, Trial, goal_s, trials_of
from promisecheck.record import Exchange, Json, Record, Run, play

TURNED_AWAY = (429, 503)
"""HTTP codes with which a node declines a whole request unread."""


@dataclass
class Verdict:
    findings: Findings = field(default_factory=Findings)
    experience: Experience = field(default_factory=Experience)
    totals: Counter[str] = field(default_factory=Counter)
    trials: list[Trial] = field(default_factory=list)
    memory: list[Exchange] = field(default_factory=list)

    @property
    def passed(self) -> bool:
        return not self.findings.violations


@dataclass(frozen=True)
class _Facts:
    """What the judge of each client is given."""

    record: Record
    run: Run
    faults: list[Fault]
    history: History
    timeline: Timeline
    sealed_counts: list[Counter[bytes]]
    final_statements: list[Exchange]


def judge(record: Record, timed: bool) -> Verdict:
    trust, run, verdict = Trust(record.directory), Run.load(record), Verdict()
    findings, faults = verdict.findings, read_faults(record.faults, trust)
    ending = list(play(record.ending))
    reads = [*play(record.observations), *ending]
    verdict.memory = [read for read in reads if read.purpose == "memory"]
    _judge_recovery(record, ending, findings)
    history = None
    with findings.verifying(Promise.BOARD_KEEPS, 0, "the board's history"):
        history = History(trust.genesis, ending)
    if not history or not history.blocks:
        return verdict
    history.check_blocks(findings)
    timeline = Timeline(trust.genesis.lanes, [watch.name for watch in trust.role("watch")])
    judge_statuses(reads, history, timeline, findings)
    judge_audits(reads, history, timeline, findings)
    judge_slashes(trust, faults, history, timeline, run.first_conviction, findings)
    counts = [
        SealedLane(record, history, lane).audit(findings, ending) for lane in range(trust.genesis.lanes)
    ]
    statements = [read for read in ending if read.purpose == "statement"]
    facts = _Facts(record, run, faults, history, timeline, counts, statements)
    with ProcessPoolExecutor() as pool:
        for part in pool.map(partial(_judge_client, facts), range(run.clients)):
            findings.add(part.findings)
            verdict.experience.add(part.experience)
            verdict.totals += part.totals
    verdict.totals["convictions"] = len(history.convictions) - run.first_conviction
    verdict.trials = trials_of(faults, verdict.experience)
    for trial in verdict.trials:
        if timed and (goal := goal_s(trial.kind)):
            problem = "a payment waited %.2f s in %s"
            findings.check(
                Promise.WAITS, trial.worst_wait <= goal, trial.start, problem, trial.worst_wait, trial.label
            )
    for promise in set(Promise) - {Promise.WAITS} - set(findings.checks):
        findings.check(promise, False, 0, "the run never put this promise to the test")
    return verdict


def _judge_recovery(record: Record, ending: list[Exchange], findings: Findings) -> None:
    for line in record.incidents.read_text().splitlines() if record.incidents.exists() else []:
        when, _, incident = line.partition(" ")
        findings.check(Promise.PROGRESS, False, float(when), "%s", incident)
    final = next((read.got for read in ending if read.purpose == "final_status"), {})
    for read in ending:
        problem = "at the end, %s did not give its %s: %s"
        findings.check(
            Promise.PROGRESS,
            read.code == 200,
            read.end,
            problem,
            read.node,
            read.purpose,
            read.error or read.got,
        )
        if read.purpose == "final_audit" and read.code == 200:
            lanes = zip(read.got["lanes"], final["lanes"], strict=True)
            caught_up = all(audit["audited_windows"] >= board["sealed_windows"] for audit, board in lanes)
            findings.check(Promise.PROGRESS, caught_up, read.end, "%s never caught up", read.node)


def _results(exchange: Exchange) -> list[Json]:
    """One result for each item, with a failed request spelled as what it means for its items."""
    if exchange.code == 200:
        results: list[Json] = exchange.got["results"]
        return results
    reason = f"http {exchange.code}" if exchange.code else "no answer"
    did_nothing = not exchange.delivered or exchange.code in TURNED_AWAY
    status = "retry" if did_nothing else "refused" if 400 <= exchange.code < 500 else "unknown"
    return [{"status": status, "reason": reason}] * len(exchange.sent)


def _judge_client(facts: _Facts, number: int) -> Verdict:
    verdict, history = Verdict(), facts.history
    sealed = [SealedLane(facts.record, history, lane) for lane in range(history.genesis.lanes)]
    receipts = Receipts(history, sealed, facts.timeline, facts.run.passbooks[number], verdict.findings)
    payments = Payments(history.genesis, facts.timeline, receipts.stories, verdict.findings)
    proofs = Proofs(history, sealed, verdict.findings)
    judges: dict[str, Callable[[Exchange, Json, Json], None]] = {
        "decide": receipts.on_decide,
        "conflict": receipts.on_conflict,
        "pay": payments.on_spend,
        "cancel": payments.on_spend,
        "forge": payments.on_forge,
        "prove": proofs.on_prove,
        "demand": proofs.on_demand,
        "accuse": proofs.on_accuse,
    }
    for exchange in play(facts.record.client(number)):
        if exchange.purpose in judges:
            verdict.totals["requests"] += 1
            for sent, result in zip(exchange.sent, _results(exchange), strict=True):
                judges[exchange.purpose](exchange, sent, result)
                _note_delay(verdict.experience, exchange, result)
        elif exchange.purpose == "look_up" and exchange.code == 200:
            payments.on_look_up(exchange)
    own = {entry["passbook"] for entry in facts.run.passbooks[number]}
    # Statements are judged in a second pass: a receipt can be on the tape after a statement that lists it.
    for tape in (play(facts.record.client(number), only="statement"), facts.final_statements):
        for exchange in tape:
            if exchange.code == 200 and exchange.sent[0]["passbook"] in own:
                proofs.check_statement(exchange, receipts.sampled)
    receipts.finish(facts.sealed_counts)
    payments.finish(
        transfer for page in play(facts.record.transfers(number)) for transfer in page.got["transfers"]
    )
    proofs.finish()
    stories = receipts.stories.values()
    verdict.experience.add_payments(stories, facts.faults)
    last_due = max((story.due for story in stories), default=0.0)
    verdict.experience.add_unsent(last_due, receipts.last_sent)
    verdict.totals["decisions"] = len(stories)
    verdict.totals["executed"] = sum(story.transfers for story in stories)
    verdict.totals["cancelled or rejected"] = sum(story.never_at is not None for story in stories)
    verdict.totals["never presented"] = sum(not story.presented for story in stories)
    return verdict


def _note_delay(experience: Experience, exchange: Exchange, result: Json) -> None:
    if exchange.purpose in ("decide", "pay") and result["status"] in ("retry", "unknown", "in_doubt"):
        what = "in_doubt" if result["status"] == "in_doubt" else result["reason"]
        if what != "awaiting_audit":
            experience.add_delay(exchange.end, what)
