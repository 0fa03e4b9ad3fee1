"""How waits are charged to faults."""

import unittest
from dataclasses import replace

from promisecheck.faultlog import Fault
from promisecheck.judge.findings import Findings
from promisecheck.judge.inflight import InFlight
from promisecheck.judge.waits import Experience, Stalls, goal_s, judge_waits, trials_of
from promisecheck.record import Exchange
from promisecheck.tests.samples import STORY, node

LOST_AT = 101.0


def is_late(wait: float, request: Exchange, status: str = "unknown", kind: str = "pause:gateway") -> bool:
    """The fault log says 100, and gateway-0 gives its last answer a second later."""
    faults, experience, findings = [Fault(100, 108, f"{kind}#1", ("gateway-0",))], Experience(), Findings()
    stories = {"a": replace(STORY, due=request.start, paid_at=request.start + wait), "b": replace(STORY)}
    in_flight = InFlight(faults, [node("gateway-0"), node("gateway-1")])
    in_flight.on_pay(
        Exchange("pay", "gateway-0", 100.9, LOST_AT, code=200), {"id": "b"}, {"status": "executed"}
    )
    in_flight.on_pay(request, {"id": "a"}, {"status": status})
    in_flight.mark(stories)
    experience.add_payments(stories.values(), faults, Stalls([]))
    judge_waits(trials_of(faults, experience), findings)
    return bool(findings.violations)


class LostGatewayTest(unittest.TestCase):
    def test_a_payment_in_flight_on_it_has_five_seconds(self) -> None:
        for request, status in (
            (Exchange("pay", "gateway-0", 100.99, 101.001), "unknown"),
            (Exchange("pay", "gateway-0", 100.99, 108, code=200), "already_spent"),
            (Exchange("pay", "gateway-0", 100.5, 100.6, code=200), "in_doubt"),
        ):
            self.assertFalse(is_late(4.9, request, status))
            self.assertTrue(is_late(5.1, request, status))

    def test_every_other_payment_has_one(self) -> None:
        for request, status in (
            (Exchange("pay", "gateway-1", 100.99, 102, code=200), "executed"),
            (Exchange("pay", "gateway-0", 101.2, 108), "unknown"),
            (Exchange("pay", "gateway-0", 101.01, 101.02, delivered=False), "retry"),
            (Exchange("pay", "gateway-0", 100.5, 100.6, code=200), "retry"),
        ):
            self.assertFalse(is_late(0.9, request, status))
            self.assertTrue(is_late(1.1, request, status))

    def test_no_other_kind_of_fault_excuses_a_payment_in_flight(self) -> None:
        request = Exchange("pay", "gateway-0", 100.99, 101.001)
        self.assertTrue(is_late(1.1, request, kind="kill:machine"))
        self.assertTrue(is_late(0.3, request, kind="restart:gateway"))


class WaitsTest(unittest.TestCase):
    def test_a_fault_is_charged_for_decisions_that_a_backlog_kept_from_being_sent(self) -> None:
        experience = Experience()
        experience.add_unsent(last_due=100, last_sent=200)
        _calm, trial = trials_of([Fault(150, 151, "kill:log#1", ("log-0-0",))], experience)
        self.assertAlmostEqual(50.5, trial.worst.seconds)

    def test_the_clients_own_lateness_is_shown_and_not_subtracted(self) -> None:
        experience, stalls = Experience(), Stalls([(0, 0.5), (0.75, 1.25), (2, 2.5), (2.75, 4)])
        experience.add_payments([replace(STORY, due=1, paid_at=3)], [], stalls)
        self.assertEqual((2, 1), trials_of([], experience)[0].worst)

    def test_restarting_every_node_in_turn_has_a_goal(self) -> None:
        self.assertEqual([0.25, None], [goal_s("restart:all"), goal_s("kill:all")])
