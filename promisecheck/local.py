"""The whole check on this machine: a fresh cluster, load, a plan of faults, and the verdict."""

import multiprocessing
import random
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from itertools import count
from pathlib import Path

from promisecheck.driver.ending import collect_ending
from promisecheck.driver.load import Load
from promisecheck.faults.cluster import Cluster, StuckError
from promisecheck.faults.distance import move_apart
from promisecheck.faults.isolation import Isolation
from promisecheck.faults.keyed import use_keys
from promisecheck.faults.lagging import BankLine
from promisecheck.faults.mixing import mix_contracts
from promisecheck.faults.outside import movable_clock, shorten_age_limit
from promisecheck.faults.plans import ACTIONS, NEED_DISKS, NEED_NETWORK, NEED_SITES, Plan, action_of
from promisecheck.faults.processes import twin_of
from promisecheck.faults.refounding import keep_first_disks
from promisecheck.faults.side_banks import add_side_banks
from promisecheck.faults.stalling import spread_over_sites
from promisecheck.faults.stores import open_stores
from promisecheck.faults.stranding import forbid_fences
from promisecheck.faults.terms import limit_for, limit_last_bank
from promisecheck.faults.trial import Trial
from promisecheck.judge.report import publish
from promisecheck.judge.verdict import judge
from promisecheck.record import Record

WARM_UP_S = 12
CALM_S = 3
MOST_STAGGER_S = 2
ENDING_PATIENCE_S = 60
PATIENCE_AFTER_FAILURE_S = 10


@dataclass(frozen=True)
class LocalRun:
    plan: Plan
    launcher: Path
    directory: Path
    port: int
    rate: int
    seed: int
    timed: bool
    old_launcher: Path | None = None
    """Of the release that makes the cluster, in a plan that upgrades it."""

    def run(self) -> bool:
        """Keeps the report, the fault log and the nodes' logs; and the whole record if the check fails."""
        print(f"== {self.plan.name}: seed {self.seed}, {self.plan.shape}, in {self.directory}", flush=True)
        # A process of its own, because namespaces cannot be left.
        process = multiprocessing.get_context("spawn").Process(target=self._run_and_exit)
        process.start()
        process.join()
        return process.exitcode == 0

    def _run_and_exit(self) -> None:
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        record = Record(self.directory)
        self.directory.mkdir(parents=True)
        self._record(record)
        verdict = judge(record, self.timed)
        publish(verdict, record)
        if verdict.passed:
            for bulky in (*self.directory.glob("*.[gx]z"), *self.directory.glob("*.bin")):
                bulky.unlink()
        sys.exit(not verdict.passed)

    def _record(self, record: Record) -> None:
        actions, home = self.plan.actions, self.directory / "cluster"
        isolation = Isolation() if actions & (NEED_NETWORK.keys() | NEED_DISKS.keys()) else None
        first_launcher = self.launcher
        if "upgrade" in actions:
            if not self.old_launcher:
                raise SystemExit("An upgrade needs --from, with the older release's `tallyway`.")
            first_launcher = self.old_launcher
            record.old_release.touch()
        cluster = Cluster(self.launcher, first_launcher, home, self.port, self.plan.shape, record)
        deployment = cluster.deployment
        if isolation:
            cluster.group_ids = isolation.label(deployment.nodes)
            if actions & NEED_SITES.keys():
                spread_over_sites(deployment, isolation)
            if actions & NEED_DISKS.keys():
                isolation.give_disks(
                    map(deployment.data_dir, deployment.role("board", "log", "ledger", "watch"))
                )
        if "clock" in actions:
            cluster.environments = {node: movable_clock(deployment, node) for node in deployment.nodes}
        if "strand" in actions or "upgrade" in actions:
            forbid_fences(deployment)
        if "far-apart" in actions:
            move_apart(deployment)
        if actions & {"use-keys", "key-terms", "unfunded", "forget-keys"}:
            use_keys(deployment, deployment.banks)
        if "kill-when-full" in actions:
            mix_contracts(deployment)
        if actions & {"payday", "bulk-payday", "long-queue"}:
            limit_last_bank(deployment, limit_for(self.rate, deployment.banks))
        if "unlimited-payday" in actions:
            use_keys(deployment, deployment.banks[-1:])
        if "office" in actions:
            deployment.carry_only_payments(deployment.banks[1])
        if actions & {"overdue", "oversleep", "long-freeze", "long-queue"}:
            shorten_age_limit(deployment)
        if "use-stores" in actions:
            open_stores(cluster)
        if "refound" in actions:
            keep_first_disks(deployment)
        line = BankLine(deployment, self.port) if actions & {"lag", "throttle"} else None
        twins = [twin_of(node) for node in deployment.role("log") if "twin" in actions]
        try:
            cluster.open()
            if "treasury" in actions:
                add_side_banks(cluster)
            hastily = "pay-anew-hastily" in actions
            anew = hastily or "pay-anew" in actions
            naming = "name-seals" in actions
            load = Load(deployment, first_launcher, record, self.rate, self.seed, anew, hastily, naming)
            load = replace(load, brakes="brakes" in actions, races="rivals" in actions)
            load = replace(load, office="office" in actions, treasury="treasury" in actions)
            with load.running(twins):
                self._inject(cluster, isolation, line, record)
            collect_ending(
                deployment,
                record,
                PATIENCE_AFTER_FAILURE_S if record.incidents.exists() else ENDING_PATIENCE_S,
            )
        finally:
            cluster.close()
            if isolation:
                isolation.take_disks()
            shutil.rmtree(home)

    def _inject(
        self, cluster: Cluster, isolation: Isolation | None, line: BankLine | None, record: Record
    ) -> None:
        numbers = count(1)

        def trial_of(fault: str) -> Trial:
            label = f"{fault}#{next(numbers)}"
            rng, scratch = random.Random(f"{self.seed}/{label}"), cluster.deployment.directory / label
            return Trial(label, cluster, isolation, rng, record.faults, scratch, line)

        time.sleep(WARM_UP_S)
        try:
            for step in self.plan.steps:
                print(f"{time.strftime('%X')} {step}", flush=True)
                with ThreadPoolExecutor() as pool:
                    list(pool.map(_carry_out, [trial_of(fault) for fault in step.split("+")]))
                cluster.wait_until_whole()
                time.sleep(CALM_S)
        except StuckError as error:
            cluster.note_incident(f"after {step}: {error}")


def _carry_out(trial: Trial) -> None:
    trial.hold(0, MOST_STAGGER_S)
    trial.scratch.mkdir()
    ACTIONS[action_of(trial.label)](trial)
    shutil.rmtree(trial.scratch)
