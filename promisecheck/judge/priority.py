"""Judges the order in which one bank took a payday file and the cash-outs beside it."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from itertools import accumulate

from promisecheck.driver.errands import CASH_OUT, FILE, RUSH
from promisecheck.faultlog import PAYDAY, RUSHING, Fault
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.story import Story
from promisecheck.record import Exchange

MOST_PASSED_SHARE = 1 / 5
"""In one queue, a cash-out would wait for all that is left of the file, which is over half of it."""
STARVED_S = 5


class BankClock:
    """Places a moment in the banks' list of transfers, by the observer's reads of its length."""

    def __init__(self, reads: Iterable[Exchange]) -> None:
        counts = sorted((r.end, r.got["next"]) for r in reads if r.purpose == "bank_count" and r.code == 200)
        self._ends = [end for end, _ in counts]
        self._counts = list(accumulate((count for _, count in counts), max, initial=0))

    def count_at(self, moment: float) -> int:
        """The banks had executed at least this many by then."""
        return self._counts[bisect_right(self._ends, moment)]


def judge_priority(faults: list[Fault], stories: list[Story], clock: BankClock, findings: Findings) -> None:
    """Order is judged and not time, so that a busy machine does not fail it."""
    paydays, rushes = ([fault for fault in faults if fault.note == note] for note in (PAYDAY, RUSHING))
    for payday, rush in zip(paydays, rushes, strict=False):
        ordered = [s for s in stories if s.transfers and payday.start <= s.due <= rush.end + 1]
        file, rushed = (sorted(s.number for s in ordered if s.errand == name) for name in (FILE, RUSH))
        _judge_passing(payday, file, [s for s in ordered if s.errand == CASH_OUT], clock, findings)
        _judge_starving(rush, file, rushed, clock, findings)


def _judge_passing(
    payday: Fault, file: list[int], cash_outs: list[Story], clock: BankClock, findings: Findings
) -> None:
    judged = False
    for story in cash_outs:
        done = bisect_left(file, clock.count_at(story.asked_at))
        if done <= len(file) / 2:
            judged, ahead = True, bisect_left(file, story.number) - done
            problem = "a cash-out waited for %d of the file's %d payments"
            holds = ahead <= len(file) * MOST_PASSED_SHARE
            findings.check(Promise.PRIORITY, holds, story.asked_at, problem, ahead, len(file))
    findings.check(Promise.PRIORITY, judged, payday.start, "no cash-out met the waiting file")


def _judge_starving(
    rush: Fault, file: list[int], rushed: list[int], clock: BankClock, findings: Findings
) -> None:
    """Covers each span in which both cash-outs and the file were waiting from its start to its end."""
    judged, start = False, rush.start + STARVED_S
    while file and rushed and start + STARVED_S <= rush.end + STARVED_S:
        first, last = clock.count_at(start), clock.count_at(start + STARVED_S)
        if last <= min(file[-1], rushed[-1]):
            judged, paid = True, bisect_left(file, last) - bisect_left(file, first)
            findings.check(Promise.PRIORITY, paid, start, "cash-outs starved the file for %d s", STARVED_S)
        start += 1
    findings.check(Promise.PRIORITY, judged, rush.start, "the file never met a rush of cash-outs")
