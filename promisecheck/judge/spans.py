"""Judges the spans in which a lane has stopped itself, a group was founded again, or a bank is slow."""

from collections.abc import Mapping

from promisecheck.deployment import Node
from promisecheck.faultlog import LAGGING, REFOUNDED, ROLLED_BACK, SEALED_UP, STALLED, Fault
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.story import Story
from promisecheck.judge.upkeep import Sights
from promisecheck.record import Exchange, Json

STALL_AFTERMATH_S = 3.0
FENCED_PATIENCE_S = 15.0
"""The line's 4.5 s, and about 10 s for a client that is busy with other lists."""
REPEAT = "a repeat"
IDLE = {REFOUNDED: Promise.FOUNDED_ONCE, ROLLED_BACK: Promise.ROLLED_BACK}
"""The spans in which a group has forgotten its past, and so must do nothing."""


class Spans:
    def __init__(self, faults: list[Fault], nodes: list[Node]) -> None:
        self._logs = [node for node in nodes if node.role == "log"]
        self._sealed_up = [fault for fault in faults if fault.note == SEALED_UP]
        self._stalls = [fault for fault in faults if fault.note == STALLED]
        self._lags = [fault for fault in faults if fault.note == LAGGING]
        self._foundings = {
            fault: "decide" if self._lanes(fault) else "pay" for fault in faults if fault.note in IDLE
        }

    def on_step(
        self, exchange: Exchange, story: Story, result: Json, sights: Sights, findings: Findings
    ) -> None:
        """An answer from the log or a gateway."""
        for founding, purpose in self._foundings.items():
            if exchange.purpose == purpose and founding.spans(exchange.start, exchange.end):
                idle = result["status"] not in ("issued", "executed")
                problem = "%s answered %s while its group was %s"
                findings.check(
                    IDLE[founding.note], idle, exchange.end, problem, exchange.node, result, founding.note
                )
                done_at = story.issued_at if purpose == "decide" else story.paid_at
                if exchange.code == 200 and done_at and done_at < founding.start:
                    sights.add((founding, REPEAT))
        for stall in self._stalls:
            if exchange.purpose == "pay" and stall.start <= exchange.end <= stall.end + STALL_AFTERMATH_S:
                patient = result.get("reason") != "bank_down"
                findings.check(Promise.STALLS, patient, exchange.end, "%s answered bank_down", exchange.node)

    def finish_client(self, stories: Mapping[str, Story], findings: Findings) -> None:
        for lag in self._lags:
            for name, story in stories.items():
                deadline = story.issued_at + FENCED_PATIENCE_S
                prompt = story.is_pay and story.may_be_paid and not story.kept and not story.cancel_sent
                if (
                    prompt
                    and not story.is_payout
                    and story.bank in lag.targets
                    and lag.spans(story.issued_at, deadline)
                ):
                    took = (story.paid_at or story.never_at or float("inf")) - story.issued_at
                    problem = "%s took %.1f s to finish on a slow line"
                    findings.check(Promise.FENCES, took <= FENCED_PATIENCE_S, deadline, problem, name, took)

    def finish(self, statuses: list[Exchange], sights: Sights, findings: Findings) -> None:
        for founding in self._foundings:
            problem = "nothing that the first group had done was asked of the second"
            findings.check(IDLE[founding.note], (founding, REPEAT) in sights, founding.start, problem)
        for lag in self._lags:
            problem = "no payment was judged on the slow line"
            findings.check(Promise.FENCES, findings.checks[Promise.FENCES], lag.start, problem)
        for span in self._sealed_up:
            during = [s for s in statuses if s.code == 200 and span.spans(s.start, s.end)]
            findings.check(Promise.STOPS, during, span.start, "the board was never read during the stop")
            for status in during:
                for lane in self._lanes(span):
                    closed = not status.got["lanes"][lane]["open"]
                    findings.check(Promise.STOPS, closed, status.end, "lane %d left a window open", lane)

    def _lanes(self, fault: Fault) -> set[int]:
        return {node.group for node in self._logs if fault.hits(node)}
