"""Reads a whole record, and holds it against every promise."""

from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial

from promisecheck.deployment import Trust
from promisecheck.faultlog import STRANDED, read_faults
from promisecheck.judge.ages import require_outwaited
from promisecheck.judge.brakes import Brakes
from promisecheck.judge.claims import judge_strays
from promisecheck.judge.client import Facts, Tally, judge_client
from promisecheck.judge.doubts import judge_stranding
from promisecheck.judge.findings import OCCASIONAL, Findings, Promise
from promisecheck.judge.freezes import judge_freezes
from promisecheck.judge.growth import Growth
from promisecheck.judge.history import History
from promisecheck.judge.lies import judge_lies
from promisecheck.judge.memory import HeapRise, judge_memory
from promisecheck.judge.observations import Timeline, judge_audits, judge_statuses
from promisecheck.judge.office import judge_office
from promisecheck.judge.priority import BankClock
from promisecheck.judge.privacy import judge_privacy
from promisecheck.judge.sealed import SealedLane
from promisecheck.judge.slashes import judge_slashes
from promisecheck.judge.spans import Spans
from promisecheck.judge.terms import judge_funding, judge_rates, judge_retry_after
from promisecheck.judge.treasury import Treasury
from promisecheck.judge.upgrade import Upgrade
from promisecheck.judge.upkeep import Upkeep
from promisecheck.judge.wages import judge_wages
from promisecheck.judge.waits import Trial, judge_waits, trials_of
from promisecheck.record import Exchange, Record, Run, play


@dataclass
class Verdict(Tally):
    trials: list[Trial] = field(default_factory=list)
    memory: list[Exchange] = field(default_factory=list)
    heap_rises: list[HeapRise] = field(default_factory=list)

    @property
    def passed(self) -> bool:
        return not self.findings.violations


def judge(record: Record, timed: bool) -> Verdict:
    trust, run, verdict = Trust(record.directory), Run.load(record), Verdict()
    findings, faults = verdict.findings, read_faults(record.faults, trust, Trust(record.founding))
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
    timeline = Timeline(trust.lanes, [watch.name for watch in trust.role("watch")])
    judge_statuses(reads, history, timeline, findings)
    judge_audits(reads, history, timeline, findings)
    judge_slashes(trust, faults, history, timeline, run.first_conviction, findings)
    judge_privacy(record, reads, history.blocks.values(), findings)
    judge_strays(ending, findings)
    lanes = [SealedLane(record, history, lane) for lane in range(trust.lanes)]
    counts = [lane.audit(findings, ending) for lane in lanes]
    verdict.heap_rises = judge_memory(
        verdict.memory, trust.nodes, partial(_accounts_by, lanes, timeline), findings
    )
    doubts = list(play(record.doubts)) if record.doubts.exists() else []
    for fault in faults:
        if fault.note == STRANDED:
            judge_stranding(doubts, fault.start, fault.end, findings)
    statements = [read for read in ending if read.purpose in ("statement", "census", "outcomes")]
    lists, upgrade = [read for read in ending if read.purpose == "list"], Upgrade(faults)
    upkeep, spans = Upkeep(faults, history.windows, timeline), Spans(faults, trust.nodes)
    growth = Growth(trust, faults, history, timeline)
    commands = list(play(record.commands)) if record.commands.exists() else []
    facts = Facts(
        record,
        run,
        trust,
        faults,
        history,
        timeline,
        upkeep,
        spans,
        counts,
        upgrade,
        growth,
        commands,
        statements,
        lists,
        doubts,
        BankClock(reads),
        timed,
    )
    with ProcessPoolExecutor() as pool:
        for part in pool.map(partial(judge_client, facts), range(run.clients)):
            verdict.add(part)
    statuses = [read for read in reads if read.purpose == "status"]
    upkeep.finish(statuses, verdict.sights, findings)
    spans.finish(statuses, verdict.sights, findings)
    judge_lies(faults, statuses, findings)
    notes = list(play(record.notes)) if record.notes.exists() else []
    judge_freezes(notes, findings)
    judge_rates(notes, findings)
    judge_retry_after(notes, findings)
    judge_funding(faults, notes, verdict.sights, findings)
    if record.wages.exists():
        pages = play(record.transfers(run.employer))
        transfers = (transfer for page in pages for transfer in page.got["transfers"])
        for word, wages in judge_wages(play(record.wages), transfers, faults, findings).items():
            verdict.totals[f"paid anew on {word}"] = wages
    if record.payroll.exists():
        paid = [each for page in play(record.transfers(run.employer)) for each in page.got["transfers"]]
        brakes = Brakes(play(record.payroll), paid, facts.bank_clock, findings)
        brakes.judge()
        brakes.require_every_event()
        verdict.totals.update({f"answers that said {event}": n for event, n in brakes.events.items()})
    if record.treasury.exists():
        paid = [each for page in play(record.transfers(run.employer)) for each in page.got["transfers"]]
        feed = play(record.events(run.employer))
        treasury = Treasury(play(record.treasury), paid, feed, facts.bank_clock, findings)
        treasury.judge()
        treasury.require_every_sight()
        verdict.totals.update({f"of {sight}": n for sight, n in treasury.sights.items() if n})
    if record.office.exists():
        judge_office(record, run, faults, ending, findings)
    require_outwaited(faults, verdict.outwaited, findings)
    growth.finish(reads, verdict.seen_of_growth, findings)
    upgrade.finish(commands, doubts, verdict.sights, findings)
    upgrade.require_level_raised(ending, findings)
    verdict.totals["convictions"] = len(history.convictions) - run.first_conviction
    verdict.totals["logs searched"] = len([*record.logs.glob("*.log")])
    verdict.trials = trials_of(faults, verdict.experience)
    if timed:
        judge_waits(verdict.trials, findings)
        upgrade.require_short_switch(findings)
    for promise in set(Promise) - OCCASIONAL - set(findings.checks):
        findings.check(promise, False, 0, "the run never put this promise to the test")
    return verdict


def _accounts_by(lanes: list[SealedLane], timeline: Timeline, when: float) -> list[int]:
    return [lane.accounts_by(timeline, when) for lane in lanes]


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
