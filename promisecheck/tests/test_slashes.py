"""Which recorded faults excuse a missed seal."""

import unittest

from promisecheck.deployment import Node
from promisecheck.faultlog import Fault
from promisecheck.judge.slashes import long_outages

LOG = [Node(f"log-{n}", "log", 0, "operator", f"https://log-host-{n}:1") for n in range(3)]
BOARD = [Node(f"board-{n}", "board", 0, "party", f"https://board-host-{n}:1") for n in range(7)]


def outages(*faults: tuple[float, float, str]) -> list[tuple[float, float]]:
    return long_outages(LOG, BOARD, [Fault(a, b, "kill#1", tuple(who.split())) for a, b, who in faults])


class OutagesTest(unittest.TestCase):
    def test_losing_a_minority_excuses_nothing(self) -> None:
        self.assertEqual([], outages((0, 100, "log-0")))

    def test_ten_seconds_without_a_quorum_excuse_nothing(self) -> None:
        self.assertEqual([], outages((0, 10, "log-0 log-1"), (20, 30, "log-1 log-2")))

    def test_longer_without_a_quorum_is_an_excuse(self) -> None:
        self.assertEqual([(5, 16)], outages((0, 16, "log-0"), (5, 16, "log-host-1")))

    def test_time_in_which_the_board_is_down_too_does_not_count(self) -> None:
        self.assertEqual([], outages((0, 100, "all"), (100, 105, "log-0 log-1 log-2")))

    def test_three_lost_board_nodes_leave_the_board_up(self) -> None:
        self.assertEqual([(0, 20)], outages((0, 20, "log-0 log-1 board-0 board-1 board-2")))
