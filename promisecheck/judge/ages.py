"""Judges payouts that waited for their bank beyond the age limit."""

from collections.abc import Collection, Mapping

from promisecheck.faultlog import AGELESS, OVERDUE, Fault
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.priority import BankClock
from promisecheck.judge.story import Story

MAX_AGE_S = 15
MARGIN_S = 10
"""For the log to notice the age."""


def banks_overdue(faults: list[Fault]) -> list[str]:
    return [fault.targets[0] for fault in faults if fault.note == OVERDUE]


def judge_ages(
    faults: list[Fault], stories: Mapping[str, Story], listed: Collection[str], findings: Findings
) -> None:
    """Someone may have paid these by hand. `listed` is what needs a person at the end."""
    for outage in (fault for fault in faults if fault.note == OVERDUE):
        overdue = {
            name: story
            for name, story in stories.items()
            if story.bank in outage.targets
            and not story.presented
            and story.payout_at
            and outage.spans(story.asked_at, story.payout_at + MAX_AGE_S + MARGIN_S)
        }
        findings.check(Promise.AGE_LIMIT, overdue, outage.end, "no payout reached the age limit")
        for name, story in overdue.items():
            problem = "%s was past the age limit, and was paid or is not listed for a person"
            findings.check(
                Promise.AGE_LIMIT, name in listed and not story.transfers, story.due, problem, name
            )


def judge_ageless(
    faults: list[Fault],
    stories: Mapping[str, Story],
    listed: Collection[str],
    clock: BankClock,
    findings: Findings,
) -> set[str]:
    """What was only frozen or queued needs no person. Gives the faults in which one did outwait the limit."""
    outwaited = set()
    for wait in (fault for fault in faults if fault.note == AGELESS):
        for name, story in stories.items():
            if story.bank in wait.targets and story.payout_at and wait.spans(story.asked_at, story.payout_at):
                problem = "%s was only frozen or queued, and was left to a person"
                findings.check(Promise.AGELESS, name not in listed, story.due, problem, name)
                if story.number >= clock.count_at(story.payout_at + MAX_AGE_S + MARGIN_S):
                    outwaited.add(wait.label)
    return outwaited


def require_outwaited(faults: list[Fault], outwaited: Collection[str], findings: Findings) -> None:
    for wait in (fault for fault in faults if fault.note == AGELESS):
        findings.check(Promise.AGELESS, wait.label in outwaited, wait.end, "none was paid past the age limit")
