"""Growth that breaks a retirement or a statement, or that nothing put to the test, is caught."""

import json
import unittest
from dataclasses import replace
from unittest.mock import Mock

from promisecheck.faultlog import RETIRING, SEAT_NEEDED, Fault
from promisecheck.judge.findings import Findings
from promisecheck.judge.growth import Growth
from promisecheck.judge.story import Story
from promisecheck.record import Exchange
from promisecheck.tests.samples import STORY, timeline_of, window

RETIREMENT = Fault(10, 12, "retire-bank:log#1", (STORY.bank,), RETIRING)


def growth(*faults: Fault, lanes: int = 1) -> Growth:
    history = Mock(milestones=[], is_amended=True, genesis=Mock(lanes=1), window_of=lambda *_: window(0))
    return Growth(Mock(lanes=lanes, banks=[]), list(faults), history, timeline_of([window(0)]))


def retirement_violations(story: Story) -> int:
    growth(RETIREMENT).finish_client({"a": story}, set(), findings := Findings())
    return findings.violations.total()


def statement_violations(complete: bool, lanes: list[int], code: int = 0, old: bool = False) -> int:
    output = json.dumps({"complete": complete, "entries": [{"lane": lane, "slot": 7} for lane in lanes]})
    command = Exchange("statement", "command", 20, 21, code=code, got={"output": output, "may_fail": old})
    growth().judge_statement(command, [(0, 7), (1, 7)], findings := Findings())
    return findings.violations.total()


class GrowthTest(unittest.TestCase):
    def test_a_retired_bank_gets_no_new_receipt_and_keeps_its_old(self) -> None:
        self.assertEqual(0, retirement_violations(STORY))
        self.assertEqual(0, retirement_violations(replace(STORY, asked_at=20, receipt=None, refused=True)))
        self.assertEqual(1, retirement_violations(replace(STORY, asked_at=20)))
        self.assertEqual(1, retirement_violations(replace(STORY, refused=True)))

    def test_only_a_retired_bank_may_be_refused(self) -> None:
        early, late = (Exchange("decide", "log", second, second) for second in (9, 11))
        self.assertTrue(growth(RETIREMENT).may_refuse(STORY.bank, late))
        self.assertFalse(growth(RETIREMENT).may_refuse(STORY.bank, early))
        self.assertFalse(growth(RETIREMENT).may_refuse("bank-2", late))

    def test_a_statement_needs_every_lane(self) -> None:
        self.assertEqual(0, statement_violations(True, [0, 1]))
        self.assertEqual(1, statement_violations(True, [0]))
        self.assertEqual(1, statement_violations(False, [0, 1]))

    def test_an_old_release_may_fail_but_may_not_call_a_short_list_complete(self) -> None:
        self.assertEqual(0, statement_violations(False, [], code=1, old=True))
        self.assertEqual(0, statement_violations(True, [0, 1], old=True))
        self.assertEqual(1, statement_violations(True, [0], old=True))

    def test_an_idle_lane_or_newcomer_is_caught(self) -> None:
        still = [
            Exchange("status", "", t, t, code=200, got={"lanes": [{"sealed_windows": 5}]}) for t in range(9)
        ]
        growth(Fault(0, 10, "need-newcomer:board#1", (), SEAT_NEEDED), lanes=2).finish(
            still, set(), f := Findings()
        )
        self.assertEqual(2, f.violations.total())
