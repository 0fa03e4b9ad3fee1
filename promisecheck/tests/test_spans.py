"""Doctored records of a stop, a second founding and a slow bank are each caught."""

import unittest
from dataclasses import replace

from promisecheck.faultlog import LAGGING, REFOUNDED, SEALED_UP, STALLED, Fault
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.slashes import long_outages
from promisecheck.judge.spans import Spans
from promisecheck.judge.story import Story
from promisecheck.judge.upkeep import Sights
from promisecheck.record import Exchange, Json
from promisecheck.tests.samples import STORY, node

NODES = [node("log-0"), node("log-1", 1), node("ledger-0")]
RETRY = {"status": "retry"}


def broken(
    note: str,
    target: str,
    story: Story = STORY,
    step: tuple[str, Json] = ("pay", RETRY),
    open_lane: int = 0,
    at: float = 14,
) -> set[Promise]:
    """The span lasts from second 10 to second 60."""
    spans, sights, findings = Spans([Fault(10, 60, "a#1", (target,), note)], NODES), Sights(), Findings()
    spans.on_step(Exchange(step[0], "node", at, at + 1, code=200), story, step[1], sights, findings)
    spans.finish_client({"a": story}, findings)
    lanes: list[Json] = [{"open": [{}] * (lane == open_lane)} for lane in range(2)]
    spans.finish([Exchange("status", "board", at, at + 1, code=200, got={"lanes": lanes})], sights, findings)
    return set(findings.violations)


class StopTest(unittest.TestCase):
    def test_only_the_stopped_lane_must_have_no_open_window(self) -> None:
        self.assertEqual(set(), broken(SEALED_UP, "log-1", open_lane=0))
        self.assertEqual({Promise.STOPS}, broken(SEALED_UP, "log-1", open_lane=1))

    def test_a_stop_that_nobody_watched_does_not_pass(self) -> None:
        self.assertEqual({Promise.STOPS}, broken(SEALED_UP, "log-1", at=70))

    def test_a_stop_excuses_no_slash(self) -> None:
        stop, board = Fault(10, 60, "a#1", ("log-0",), SEALED_UP), [node("board-0")]
        self.assertEqual([], long_outages(NODES[:1], board, [stop]))
        self.assertEqual([(10, 60)], long_outages(NODES[:1], board, [replace(stop, note="killed")]))


class FoundingTest(unittest.TestCase):
    def test_a_second_group_must_do_nothing(self) -> None:
        for target, purpose, status in (("log-0", "decide", "issued"), ("ledger-0", "pay", "executed")):
            self.assertEqual(set(), broken(REFOUNDED, target, step=(purpose, RETRY)))
            self.assertEqual(
                {Promise.FOUNDED_ONCE}, broken(REFOUNDED, target, step=(purpose, {"status": status}))
            )

    def test_it_must_have_been_asked_for_a_repeat(self) -> None:
        self.assertEqual({Promise.FOUNDED_ONCE}, broken(REFOUNDED, "ledger-0", replace(STORY, paid_at=None)))


class SlowBankTest(unittest.TestCase):
    def test_bank_down_is_caught_during_a_stall_and_just_after(self) -> None:
        down = ("pay", RETRY | {"reason": "bank_down"})
        self.assertEqual(set(), broken(STALLED, "bank", step=("pay", {"status": "in_doubt"})))
        for at, expected in ((14, {Promise.STALLS}), (61, {Promise.STALLS}), (70, set())):
            self.assertEqual(expected, broken(STALLED, "bank", step=down, at=at))

    def test_a_payment_must_finish_while_the_line_is_still_slow(self) -> None:
        story = replace(STORY, issued_at=11, may_be_paid=True)
        self.assertEqual(set(), broken(LAGGING, "bank-0", replace(story, paid_at=25)))
        for paid_at in (27, 61, None):
            self.assertEqual({Promise.FENCES}, broken(LAGGING, "bank-0", replace(story, paid_at=paid_at)))

    def test_a_slow_line_that_nobody_used_does_not_pass(self) -> None:
        self.assertEqual({Promise.FENCES}, broken(LAGGING, "bank-1"))
