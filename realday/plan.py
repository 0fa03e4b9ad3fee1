"""What a day is: its machines, its sizes and its timetable."""

import json
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

POWER_CUT = "lane's power cut"
FAULTS = ("frozen leader", "site cut off", POWER_CUT, "store stopped")
NODE_ROLES = ("log", "ledger", "board", "watch", "gateway", "bank")


@dataclass(frozen=True)
class Plan:
    hosts: dict[str, list[str]]
    """For each of NODE_ROLES, and for `store`, `cash_outs`, `file`, `demands` and `origin`."""
    sites: list[list[str]]
    port: int = 7000
    lanes: int = 1
    replicas: int = 5
    watch_processes: int = 1
    gateways: int = 300
    decisions: int = 1_000_000_000
    accounts: int = 200_000_000
    cash_outs_per_s: int = 20_000
    file_per_s: int = 35_000
    demands: int = 200_000
    warmup_s: int = 90
    seconds: int = 1200
    patience_s: int = 120
    faults: list[str] = field(default_factory=lambda: list(FAULTS))
    machine_identity: bool = False
    """Whether the log's machines declare identities, which saves the 12 s wait for a copy after a power cut.

    It is off because a deployment declares none unless its operator does, and here they and each boot id are
    made up. Turn it on to time a deployment that declares them. See journal/the-same-machine.md.
    """
    trace: bool = False
    """Whether single cash-outs are followed across the machines, which shows where each stall was spent.

    It is off because the nodes' notes take memory, about 200 bytes a payout in all. Turn it on to account for
    a wait. See journal/tracing-single-payouts.md.
    """
    jvm_options: dict[str, str] = field(default_factory=dict)
    """By role, in place of what `init sandbox` writes."""

    @staticmethod
    def read(path: Path) -> "Plan":
        plan = Plan(**json.loads(path.read_text()))
        missing = {*NODE_ROLES, "store", "cash_outs", "file", "demands", "origin"} - plan.hosts.keys()
        if missing or not set(plan.faults) <= set(FAULTS):
            raise ValueError(f"no hosts for {sorted(missing)}" if missing else f"the faults are {FAULTS}")
        if shared := plan.shared_by_leaders():
            raise ValueError(
                f"the leaders of two lanes could share {shared[0]}: in the engine's site, give each lane "
                f"log machines of its own. The first {plan.replicas} of `hosts.log` are lane 0's, and so on."
            )
        return plan

    def shared_by_leaders(self) -> list[str]:
        """Machines with replicas of several lanes in the engine's site, to which every lead moves."""
        logs = self.hosts["log"]
        near = {host for site in self.sites if self.hosts["cash_outs"][0] in site for host in site}
        seats = {
            (logs[seat % len(logs)], seat // self.replicas) for seat in range(self.lanes * self.replicas)
        }
        lanes_at = Counter(host for host, _ in seats)
        return sorted(host for host in near if lanes_at[host] > 1)

    @property
    def watches(self) -> int:
        return max(2, len(self.hosts["watch"]) // self.watch_processes)

    @property
    def origin(self) -> str:
        return self.hosts["origin"][0]

    @property
    def every_host(self) -> list[str]:
        return sorted({host for hosts in self.hosts.values() for host in hosts})

    def cut_off_with(self, host: str) -> list[str]:
        """Its site's servers. Generators and banks are only near a site, and still reach the others."""
        site = next(site for site in self.sites if host in site)
        return [each for each in site if {*self.jobs_of(each)} & {*NODE_ROLES, "store"} - {"bank"}]

    def jobs_of(self, host: str) -> list[str]:
        return [job for job, hosts in self.hosts.items() if host in hosts]

    @property
    def fault_gap_s(self) -> int:
        return self.seconds // (len(self.faults) + 1)

    def timetable(self) -> list[tuple[int, str]]:
        """Each fault with its second. They divide the day into equal parts."""
        return [(self.fault_gap_s * number, fault) for number, fault in enumerate(self.faults, 1)]
