import unittest

from promisecheck.record import Json
from realday import around_faults
from realday.plan import NODE_ROLES, Plan

START, AT = 1000, 100
HOSTS = {job: ["a"] for job in (*NODE_ROLES, "store", "cash_outs", "origin")} | {"log": ["a", "b"]}
PLAN = Plan(HOSTS, [["a"], ["b"]], seconds=2 * AT, faults=["site cut off"])


def rows() -> dict[int, list[str]]:
    """log-0-0 is cut off and still thinks that it leads. log-0-1 leads from the second after."""

    def machine(nodes: Json, busy: float) -> Json:
        return {"busy": busy, "compilers": 0.5, "io_wait": 0, "stolen": 0, "nodes": nodes}

    a, b = {}, {}
    for second in range(AT - 2, AT + 24):
        since = max(0, second - AT)
        old = {"leads": 1, "term": 1, "logged": 10 * min(second, AT - 1)}
        a[str(second)] = machine({"log-0-0": old, "bank": {"transfers": 7 * second}}, 1)
        b[str(second)] = machine({"log-0-1": {"leads": since > 0, "term": 2, "logged": 30 * since}}, 6)
    cash_outs = {
        "started_utc_ms": (START + 2) * 1000,
        "max_ms_by_second": [80] * 98 + [4200] + [80] * 99,
        "refused_by_second": [0] * 98 + [7],
    }
    results: dict[str, Json] = {"a": {"seconds": a, "cash_outs": cash_outs}, "b": {"seconds": b}}
    _, _, *lines = around_faults.lines(PLAN, results, START)
    return {int(line.split()[0]): line.split()[1:] for line in lines}


class AroundFaultsTest(unittest.TestCase):
    def test_a_stall_stands_in_the_second_in_which_its_cash_out_fell_due(self) -> None:
        self.assertEqual([rows()[at][:2] for at in (-1, 0, 1)], [["0.08", "0"], ["4.20", "7"], ["0.08", "0"]])

    def test_the_leader_is_the_one_of_the_highest_term_with_its_own_machine(self) -> None:
        self.assertEqual(rows()[-1][2:6], ["log-0-0", "10", "0", "1.0"])
        self.assertEqual(rows()[1][2:6], ["log-0-1", "30", "0", "6.0"])
