import unittest
from dataclasses import replace

from promisecheck.record import Json
from realday import report, time_spent
from realday.plan import NODE_ROLES, POWER_CUT, Plan

START = 1000
HOSTS = {job: ["a"] for job in (*NODE_ROLES, "store", "cash_outs", "origin")} | {"file": [], "demands": []}
PLAN = Plan(HOSTS, [["a"]], seconds=200, faults=["frozen leader"])


def results(**changes: object) -> dict[str, Json]:
    """The generator began 2 s late, and only the second of the fault was slow."""
    cash_outs = {
        "started_utc_ms": (START + 2) * 1000,
        "max_ms_by_second": [80] * 98 + [4200] + [80] * 99,
        "quick_max_ms_by_second": [80] * 198,
        "refused_by_second": [0] * 98 + [7],
        "counts_by_added_ms": {"60": [9] * 198, "80": [1] * 198, "4352": [0] * 98 + [500]},
        "faults": {},
    } | dict.fromkeys(("payments_per_s", "sent", "refused", "shed", "unfinished"), 0)
    usage: Json = dict.fromkeys((*time_spent.STATES, "sent", "disk_busy", "written"), 1)
    usage |= {"busiest": ["log/main", 0.5], "mean_ms": {}}
    ready = {"power cut": {"log-0": 4.0, "log-1": 9.5, "log-2": 3.0}}
    machine = {"leaders": {}, "usage": usage, "free_gb": 1, "ready_after_s": ready}
    return {"a": machine | {"cash_outs": cash_outs | changes}}


class ReportTest(unittest.TestCase):
    def test_a_cash_out_that_a_slow_bank_kept_until_a_fault_is_charged_to_that(self) -> None:
        slow = results(max_ms_by_second=[80] * 86 + [9000], quick_max_ms_by_second=[80] * 86 + [300])

        calm, fault = list(report.lines(PLAN, slow, START))[1:3]

        self.assertEqual((calm.split()[2], fault.split()[2]), ("0.30", "9.00"))

    def test_a_stall_is_charged_to_its_fault_and_not_to_the_calm(self) -> None:
        _, calm, fault, *_ = report.lines(PLAN, results(), START)
        self.assertEqual(calm.split()[2:], ["0.08", "60", "80", "0"])
        self.assertEqual(fault.split()[2:], ["4.20", "60", "4352", "7"])

    def test_a_phase_shows_its_tail_and_who_was_last(self) -> None:
        _, nodes, payouts = time_spent.phases(results(), START)
        self.assertEqual(nodes.split()[-4:], ["4.0", "9.5", "9.5", "log-1"])
        # Of 2,480 payouts, the 500 slow ones end at 105.4 s, after 1,030 others.
        self.assertEqual(payouts.split()[-3:], ["105.4", "176.1", "200.1"])

    def test_a_power_cut_says_whether_its_boot_id_was_injected(self) -> None:
        for declared, words in ((True, "boot id was injected"), (False, "declared no identity")):
            plan = replace(PLAN, faults=[POWER_CUT], machine_identity=declared)
            self.assertIn(words, "\n".join(report.lines(plan, results(), START)))

    def test_slowness_is_no_breach(self) -> None:
        self.assertEqual(report.breaches(PLAN, results()), [])

    def test_wrong_and_unfinished_payments_are_breaches(self) -> None:
        found = report.breaches(PLAN, results(faults={"paid twice": 2}, unfinished=3))
        self.assertEqual(found, ["cash_outs: paid twice (2)", "cash_outs: unfinished (3)"])

    def test_a_generator_that_died_is_a_breach(self) -> None:
        silent = results()
        silent["a"]["cash_outs"] = {}
        self.assertEqual(report.breaches(PLAN, silent), ["cash_outs: its generator gave no report (1)"])
