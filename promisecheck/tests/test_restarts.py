"""What counts as a refusal during a planned restart."""

import unittest

from promisecheck.faultlog import Fault
from promisecheck.judge.client import results_of
from promisecheck.judge.findings import Findings
from promisecheck.judge.restarts import Restarts
from promisecheck.record import Exchange
from promisecheck.tests.samples import node

FAULTS = [Fault(10, 11, "restart:gateway#1", ("gateway-0",)), Fault(11, 15, "restart:gateway#1", ("-",))]


def answer(name: str, at: float, code: int, status: str = "executed", reason: str = "") -> Exchange:
    results = {"results": [{"status": status, "reason": reason}]}
    return Exchange("pay", name, at, at + 0.01, [{}], code, results, delivered=code != 0)


def refusals(*exchanges: Exchange, is_pay: bool = True) -> int:
    findings = Findings()
    restarts = Restarts(FAULTS, [node("gateway-0"), node("gateway-1")], findings)
    for exchange in exchanges:
        restarts.on_result(exchange, is_pay, results_of(exchange)[0])
    return findings.violations.total()


class RestartsTest(unittest.TestCase):
    def test_the_node_that_is_away_may_be_unavailable(self) -> None:
        away = [answer("gateway-0", 10.1, 200), answer("gateway-0", 10.5, 503), answer("gateway-0", 12, 0)]
        self.assertEqual(0, refusals(*away))

    def test_no_other_node_may(self) -> None:
        self.assertEqual(2, refusals(answer("gateway-1", 10.5, 503), answer("gateway-1", 12, 0)))

    def test_nor_may_it_once_it_is_back(self) -> None:
        self.assertEqual(1, refusals(answer("gateway-0", 12, 200), answer("gateway-0", 13, 503)))

    def test_no_node_may_turn_an_item_away(self) -> None:
        for name in ("gateway-0", "gateway-1"):
            self.assertEqual(1, refusals(answer(name, 12, 200, "retry", "stale_status")))

    def test_only_a_hold_may_wait_for_the_audit(self) -> None:
        waiting = answer("gateway-1", 12, 200, "retry", "awaiting_audit")
        self.assertEqual((0, 1), (refusals(waiting, is_pay=False), refusals(waiting)))
