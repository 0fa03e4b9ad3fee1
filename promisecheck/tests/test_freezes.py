"""Money that leaves under a freeze is caught."""

import unittest

from promisecheck.judge.findings import Findings
from promisecheck.judge.freezes import judge_freezes
from promisecheck.record import Exchange


def violations(granted: int, *paid: str) -> int:
    findings = Findings()
    got = {"already_granted": granted, "references": ["a"], "paid": paid}
    judge_freezes([Exchange("freeze", "bank-0", 0, 1, got=got)], findings)
    return findings.violations.total()


class FreezesTest(unittest.TestCase):
    def test_only_what_was_granted_may_arrive(self) -> None:
        self.assertEqual(0, violations(1, "a"))
        self.assertEqual(1, violations(1, "b"))
        self.assertEqual(0, violations(2, "a", "b"))
