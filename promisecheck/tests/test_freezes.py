"""Money that leaves under a freeze is caught."""

import unittest

from promisecheck.judge.findings import Findings
from promisecheck.judge.freezes import judge_freezes
from promisecheck.record import Exchange


def violations(granted: int, *paid: str, named: int = 1) -> int:
    findings = Findings()
    got = {"already_granted": granted, "references": ["a"] * named, "paid": paid}
    judge_freezes([Exchange("freeze", "bank-0", 0, 1, got=got)], findings)
    return findings.violations.total()


class FreezesTest(unittest.TestCase):
    def test_only_what_was_granted_may_arrive(self) -> None:
        self.assertEqual(0, violations(1, "a"))
        self.assertEqual(1, violations(1, "b"))
        self.assertEqual(1, violations(2, "a", "b"))
        self.assertEqual(0, violations(501, "a", "b", named=500))

    def test_a_freeze_may_not_count_fewer_grants_than_it_names(self) -> None:
        self.assertEqual(1, violations(0, "a"))
