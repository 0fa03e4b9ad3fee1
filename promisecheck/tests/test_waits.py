"""How waits are charged to faults."""

import unittest

from promisecheck.faultlog import Fault
from promisecheck.judge.waits import Experience, trials_of


class WaitsTest(unittest.TestCase):
    def test_a_fault_is_charged_for_decisions_that_a_backlog_kept_from_being_sent(self) -> None:
        experience = Experience()
        experience.add_unsent(last_due=100, last_sent=200)
        _calm, trial = trials_of([Fault(150, 151, "kill:log#1", ("log-0-0",))], experience)
        self.assertAlmostEqual(50.5, trial.worst.seconds)
