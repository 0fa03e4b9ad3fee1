"""Takes the stalls of docs/faults.md: one cluster, one run of `bench`, and each fault in turn."""

import argparse
import json
import math
import os
import random
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from promisecheck.deployment import REPOSITORY
from promisecheck.faultlog import Fault, read_faults
from promisecheck.faults.cluster import Cluster
from promisecheck.faults.isolation import Isolation
from promisecheck.faults.keyed import use_keys
from promisecheck.faults.plans import ACTIONS, FIVE, NEED_NETWORK, NEED_SITES, STALLS, action_of
from promisecheck.faults.stalling import spread_over_sites
from promisecheck.faults.trial import Trial
from promisecheck.record import Json, Record

TRIAL_S, CRASH_TRIAL_S, POWER_LOSS_TRIAL_S = 10, 14, 25
"""Long enough for the fault, and for a group to forget that its election timeout ran out."""
GENERATOR_START_S = 8
LONGEST_BANK_S = 3
"""A payout that its bank has for longer may meet two faults, so it counts only in the last line."""
UNUSUAL_MS = 150
"""A second is usual if its longest wait is within this of a calm second's."""


@dataclass(frozen=True)
class Stall:
    seconds: float
    usual_after_s: float
    refused: int
    by_second: list[float]
    steps: str


def stall_of(fault: Fault, until: float, report: Json) -> Stall:
    """Of the payouts that were due from just before one fault until just before the next."""
    waits: list[float] = report.get("quick_max_ms_by_second") or report["max_ms_by_second"]
    began = report["started_utc_ms"] / 1000
    first, end = (max(0, math.floor(at - began) - LONGEST_BANK_S) for at in (fault.start, until))
    usual_ms = statistics.quantiles(waits, n=4)[0] + UNUSUAL_MS
    unusual = [second for second, ms in enumerate(waits[first:end], first) if ms > usual_ms]
    down_s = fault.end - fault.start if fault.label.startswith("crash") else 0
    return Stall(
        max(waits[first:end], default=math.nan) / 1000 - down_s,
        max(0, began + unusual[-1] + 1 - fault.start) if unusual else 0,
        sum(report.get("refused_by_second", [])[first:end]),
        waits[first:end],
        report["steps"][int(fault.label.partition("#")[2])],
    )


def _length_s(fault: str) -> int:
    if fault == "crash:all":
        return POWER_LOSS_TRIAL_S
    return CRASH_TRIAL_S if action_of(fault) == "crash" else TRIAL_S


def _slowest_steps(cluster: Cluster, since: float) -> str:
    longest: dict[str, int] = {}
    for node in cluster.deployment.role("log", "gateway", "ledger"):
        for step in cluster.ask(node, "/v1/slow-steps").get("steps", []):
            if step["utc_ms"] >= int(since) * 1000 and step["stage"] != "at_bank":
                longest[step["stage"]] = max(longest.get(step["stage"], 0), step["longest_ms"])
    return " ".join(f"{stage}={ms}" for stage, ms in longest.items())


def _measure(cluster: Cluster, net: Isolation | None, faults: list[str], args: argparse.Namespace) -> Json:
    """Gives the generator's report, with each trial's slowest steps added."""
    seconds = args.warmup + sum(map(_length_s, faults))
    options = f"--rate {args.rate} --seconds {seconds} --bank-ms 1000,3000 --json"
    command = [str(cluster.launcher), "bench", f"--dir={cluster.deployment.directory}", *options.split()]
    bench = subprocess.Popen([*command, f"--seed={random.randrange(1 << 30)}"], stdout=subprocess.PIPE)
    try:
        time.sleep(GENERATOR_START_S + args.warmup)
        due, steps = time.time(), []
        for number, fault in enumerate(faults):
            label, record = f"{fault}#{number}", cluster.record
            trial = Trial(label, cluster, net, random.Random(), record.faults, record.logs, None)
            ACTIONS[action_of(fault)](trial)
            began, due = due, due + _length_s(fault)
            time.sleep(max(0.0, due - time.time()))
            steps.append(_slowest_steps(cluster, began))
        report: Json = json.loads(bench.communicate()[0])
        return report | {"steps": steps}
    finally:
        bench.kill()


def _print(faults: list[Fault], report: Json, trace: bool) -> None:
    ends = [*(fault.start for fault in faults[1:]), time.time() + LONGEST_BANK_S]
    by_kind: dict[str, list[Stall]] = {}
    for fault, until in zip(faults, ends, strict=True):
        by_kind.setdefault(fault.kind, []).append(stall_of(fault, until, report))
    print("fault: longest stall in s | usual again after s | refused")
    for kind, stalls in by_kind.items():
        columns = [(f"{each.seconds:.2f}", f"{each.usual_after_s:.0f}", str(each.refused)) for each in stalls]
        print(f"{kind}:", " | ".join(" ".join(column) for column in zip(*columns, strict=True)))
        for each in stalls * trace:
            print("  ", *(round(ms) for ms in each.by_second), each.steps)
    print(
        ", ".join(
            f"{name} {report[name]}" for name in ("added_max_ms", "sent", "wrong", "unfinished", "refusals")
        )
    )


def main() -> None:
    parser = argparse.ArgumentParser("scripts/stall-figures", description=__doc__)
    parser.add_argument("rows", nargs="+", metavar="ROW", help=f"{', '.join(STALLS)}; or one ACTION:TARGET")
    parser.add_argument("--trials", type=int, default=5, help="of each fault")
    parser.add_argument("--rate", type=int, default=6000)
    parser.add_argument("--warmup", type=int, default=40, help="seconds of load before the first fault")
    parser.add_argument("--port", type=int, default=os.environ.get("PORT", "7000"))
    parser.add_argument("--tallyway", type=Path, default=os.environ.get("TALLYWAY", REPOSITORY / "tallyway"))
    parser.add_argument("--trace", action="store_true", help="also the longest wait by second and by stage")
    parser.add_argument("--keep", type=Path, help="a new folder for the nodes' logs and the fault log")
    args = parser.parse_args()
    faults = [fault for row in args.rows for fault in STALLS.get(row, [row])] * args.trials
    actions = set(map(action_of, faults))
    if not actions <= ACTIONS.keys():
        parser.error("there is no such row or fault")

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    net = Isolation() if actions & NEED_NETWORK.keys() else None
    scratch = Path(tempfile.mkdtemp(prefix="tallyway-stalls.", dir="/var/tmp"))
    record, launcher = Record(args.keep or scratch), args.tallyway.resolve()
    cluster = Cluster(launcher, launcher, scratch / "cluster", args.port, FIVE, record)
    try:
        use_keys(cluster.deployment, cluster.deployment.banks)
        if net:
            cluster.group_ids = net.label(cluster.deployment.nodes)
            if actions & NEED_SITES.keys():
                spread_over_sites(cluster.deployment, net)
        cluster.open()
        report = _measure(cluster, net, faults, args)
        _print(read_faults(record.faults, cluster.deployment), report, args.trace)
        if record.incidents.exists():
            print(record.incidents.read_text(), end="")
    finally:
        cluster.close()
        shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
