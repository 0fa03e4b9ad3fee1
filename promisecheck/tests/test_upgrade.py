"""An upgrade passes only if all that the older release left was put to use, and held."""

import unittest

from promisecheck.faultlog import SWITCHING, UPGRADED, UPGRADING, Fault
from promisecheck.judge.findings import Findings
from promisecheck.judge.upgrade import OLD_RECEIPT_USES, Upgrade
from promisecheck.judge.upkeep import Sights
from promisecheck.record import Exchange
from promisecheck.tests.samples import STORY

FAULTS = [Fault(10, 11, "upgrade#1", (name,), UPGRADING) for name in ("board-0", "watch-0")]
FAULTS.append(Fault(10, 11, "upgrade#1", ("-",), SWITCHING))
FAULTS.append(Fault(20, 20, "upgrade#1", ("-",), UPGRADED))


def violations(exit_code: int = 0, attempt: str = "1", used_at: float = 21, open_at: float = 10.5) -> int:
    upgrade, findings, sights = Upgrade(FAULTS), Findings(), Sights()
    for purpose, status in OLD_RECEIPT_USES:
        upgrade.on_step(Exchange(purpose, "node", used_at, used_at), STORY, {"status": status}, sights)
    upgrade.on_demand(Exchange("demand", "board-0", open_at, open_at), {"status": "open"}, sights)
    lists = [
        Exchange("doubts", "gateway", 0, got={"doubts": [{"reference": "R", "attempt": listed}]})
        for listed in ("1", attempt)
    ]
    upgrade.finish([Exchange("verify", "command", 30, code=exit_code)], lists, sights, findings)
    return findings.violations.total()


class UpgradeTest(unittest.TestCase):
    def test_an_honest_upgrade_passes(self) -> None:
        self.assertEqual(0, violations())

    def test_a_paper_that_no_longer_verifies_is_caught(self) -> None:
        self.assertEqual(1, violations(exit_code=1))

    def test_a_doubt_that_changed_is_caught(self) -> None:
        self.assertEqual(1, violations(attempt="2"))

    def test_a_long_stop_is_caught(self) -> None:
        findings = Findings()
        Upgrade([Fault(10, 40, "upgrade#1", ("-",), SWITCHING)]).require_short_switch(findings)
        self.assertEqual(1, findings.violations.total())

    def test_an_upgrade_that_tested_nothing_fails(self) -> None:
        self.assertEqual(len(OLD_RECEIPT_USES), violations(used_at=19))
        self.assertEqual(3, violations(open_at=5))
