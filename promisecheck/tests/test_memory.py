"""A heap whose floor rises is caught, and garbage, warm-up and new accounts are not mistaken for that."""

import unittest
from collections.abc import Callable

from promisecheck.judge.findings import Findings
from promisecheck.judge.memory import HEAP_METRIC, MIB, START_METRIC, judge_memory
from promisecheck.record import Exchange
from promisecheck.tests.samples import node


def tally(
    name: str,
    live: Callable[[int], float],
    accounts_a_second: int = 0,
    restart_at: int = 0,
    metric: str = HEAP_METRIC,
) -> tuple[int, int]:
    """The checks and violations of half an hour, in which garbage builds up to 128 MiB again and again."""
    reads, findings = [], Findings()
    for at in range(0, 1800, 2):
        got = {metric: live(at) + at % 20 * 7 * MIB, START_METRIC: at >= restart_at}
        reads.append(Exchange("memory", name, at, code=200, got=got))
    judge_memory(reads, [node(name)], lambda at: [int(at) * accounts_a_second], findings)
    return findings.checks.total(), findings.violations.total()


class MemoryTest(unittest.TestCase):
    def test_a_heap_that_settles_in_ten_minutes_passes(self) -> None:
        self.assertEqual((1, 0), tally("log-0", lambda at: min(at, 600) * MIB))

    def test_four_bytes_a_decision_at_full_rate_are_caught(self) -> None:
        self.assertEqual((1, 1), tally("ledger-0", lambda at: at * 6000 * 4))

    def test_accounts_excuse_55_bytes_each_in_a_log_or_a_watch(self) -> None:
        self.assertEqual((1, 0), tally("log-0", lambda at: at * 6000 * 55, 6000))
        self.assertEqual((1, 0), tally("watch-0", lambda at: at * 6000 * 55, 6000))
        self.assertEqual((1, 1), tally("watch-0", lambda at: at * 6000 * 60, 6000))
        self.assertEqual((1, 1), tally("gateway-0", lambda at: at * 6000 * 55, 6000))

    def test_a_node_that_gives_no_reading_is_caught(self) -> None:
        self.assertEqual((1, 1), tally("log-0", lambda _: 0, metric="another"))

    def test_a_restarted_node_is_not_called_flat(self) -> None:
        self.assertEqual((0, 0), tally("log-0", lambda _: 0, restart_at=1300))
