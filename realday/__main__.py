"""Runs the real day: cash-outs, a file and demands on an old log, through four faults."""

import argparse
import json
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promisecheck.deployment import REPOSITORY
from promisecheck.record import Json
from realday import around_faults, notes, report, single_payouts
from realday.load import take_part
from realday.machine import Machine
from realday.origin import Origin, compare_clocks, fetch_files, meet, preload, sampled
from realday.plan import Plan

STORE_SETTINGS = {
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": "dummy",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}


def _take_part_traced(machine: Machine, start: int) -> Json:
    plan = machine.plan
    before, names = compare_clocks(plan), machine.names_by_process()
    results = take_part(machine, start) | {"clock": [before, compare_clocks(plan)]}
    names |= machine.names_by_process()
    meet(plan, machine.host, results)
    found = notes.read(machine.trace_folder, sampled(plan))
    return results | {"notes": [(*note, names.get(process, "")) for *note, process in found]}


def _live_the_day(machine: Machine) -> int:
    plan, host = machine.plan, machine.host
    try:
        machine.start_store()
        meet(plan, host, {})
        began = time.time()
        machine.start_nodes()
        machine.await_ready(began)
        start = meet(plan, host, {})
        if host == plan.origin:
            print(f"Every node is ready. The day starts at {start}.", file=sys.stderr)
        meet(plan, host, (_take_part_traced if plan.trace else take_part)(machine, start))
        return start
    finally:
        try:
            machine.stop_nodes()
        finally:
            machine.stop_store()


def main() -> int:
    parser = argparse.ArgumentParser("realday/run", description=__doc__)
    parser.add_argument("plan", type=Path, help="a JSON file of hosts and sizes")
    parser.add_argument("--host", help="which of the plan's hosts this is. Default: all of them")
    parser.add_argument(
        "--dir", type=Path, default=Path("/var/tmp/tallyway-day"), help="kept, and used again"
    )
    parser.add_argument("--tallyway", type=Path, default=REPOSITORY / "tallyway")
    args = parser.parse_args()
    try:
        plan = Plan.read(args.plan)
    except (OSError, TypeError, ValueError) as unusable:
        parser.error(f"{args.plan}: {unusable}")
    if args.host not in (None, *plan.every_host):
        parser.error(f"the plan has no host {args.host}")

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.environ.update(STORE_SETTINGS)
    hosts, directory = [args.host] if args.host else plan.every_host, args.dir.resolve()
    if not directory.exists() and plan.origin in hosts:
        preload(plan, args.tallyway, directory)
    elif not directory.exists():
        fetch_files(plan, args.host, directory)

    origin = Origin(plan, directory) if plan.origin in hosts else None
    machines = [Machine(plan, host, args.tallyway, directory) for host in hosts]
    with ThreadPoolExecutor(len(machines)) as threads:
        start = max(threads.map(_live_the_day, machines))
    if origin is None:
        return 0
    (directory / "results.json").write_text(json.dumps({"start": start, "hosts": origin.results}))
    (directory / "faults.txt").write_text("\n".join([*around_faults.lines(plan, origin.results, start), ""]))
    if plan.trace:
        ways = single_payouts.Ways(origin.results, start, [at for at, _ in plan.timetable()])
        spans = report.spans(plan)
        (directory / "traces.txt").write_text("\n".join([*single_payouts.lines(ways, spans), ""]))
        print(*single_payouts.table(ways, spans), sep="\n")
    print(*report.lines(plan, origin.results, start), sep="\n")
    return 1 if report.breaches(plan, origin.results) else 0


sys.exit(main())
