import json
import tempfile
import unittest
from pathlib import Path

from realday.plan import Plan

EXAMPLE = json.loads((Path(__file__).parent.parent / "one-machine.json").read_text())
SITES = [["engine", "a1", "a2", "a3", "a4"], ["b1", "b2"], ["c1"]]


def two_lanes(logs: str) -> Plan:
    hosts = EXAMPLE["hosts"] | {"log": logs.split(), "cash_outs": ["engine"]}
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "plan.json"
        path.write_text(json.dumps({"hosts": hosts, "sites": SITES, "lanes": 2}))
        return Plan.read(path)


class PlanTest(unittest.TestCase):
    def test_lanes_may_share_machines_outside_the_engines_site(self) -> None:
        self.assertEqual(two_lanes("a1 a2 b1 b2 c1 a3 a4 b1 b2 c1").lanes, 2)

    def test_a_cut_takes_a_sites_servers_and_leaves_its_engine(self) -> None:
        self.assertEqual(
            two_lanes("a1 a2 b1 b2 c1 a3 a4 b1 b2 c1").cut_off_with("a2"), ["a1", "a2", "a3", "a4"]
        )

    def test_a_plan_whose_leaders_could_share_a_machine_is_refused(self) -> None:
        with self.assertRaisesRegex(ValueError, "could share a1"):
            two_lanes("a1 a2 b1 b2 c1")
