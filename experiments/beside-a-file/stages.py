"""Where a cash-out waits beside a file. Usage: stages.py PLAN DIR. See README.md."""

import json
import os
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promisecheck.deployment import REPOSITORY
from promisecheck.record import Json
from realday.faults import sleep_until
from realday.machine import Machine
from realday.origin import preload
from realday.plan import Plan

BUCKET = re.compile(
    r'^tallyway_(?:log_round|step|raft_(sync))_seconds_bucket\{(.*?),?le="(.*)"\} (\S+)$',
    re.MULTILINE,
)
ROOM = re.compile(r"^tallyway_log_file_room_rows (\S+)$", re.MULTILINE)
PAUSE = re.compile(r"^\[(\d+)ms\].*Pause.* ([\d.]+)ms$", re.MULTILINE)
BOUNDS = ("0.005", "0.01", "0.025", "0.05", "0.1", "0.25")


def buckets(machines: list[Machine]) -> Counter[tuple[str, str]]:
    counts: Counter[tuple[str, str]] = Counter()
    for machine in machines:
        for node in machine.nodes:
            for sync, labels, bound, count in BUCKET.findall(
                machine.read(node, "/metrics").decode()
            ):
                name = (
                    f"{node.role} sync"
                    if sync
                    else " ".join(re.findall('"(.*?)"', labels))
                )
                counts[name, bound] += int(float(count))
    return counts


def pauses(machines: list[Machine], start: int, seconds: int) -> dict[str, list[int]]:
    by_role = defaultdict(list)
    for machine in machines:
        for node in machine.nodes:
            log = (
                machine.deployment.directory / "logs" / f"{node.name}.log"
            ).read_text()
            for at, ms in PAUSE.findall(log):
                if 0 <= int(at) / 1000 - start < seconds:
                    by_role[node.role].append(round(float(ms)))
    return {role: sorted(all_ms) for role, all_ms in by_role.items()}


def generate(machine: Machine, start: int, options: str) -> Json:
    plan = machine.plan
    words = f"bench --accounts={plan.accounts} --warmup={plan.warmup_s} --seconds={plan.seconds}"
    command = machine.command(f"{words} --start-at={start} --json {options}")
    report: Json = json.loads(
        subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    )
    return report


def measure(plan: Plan, machines: list[Machine], threads: ThreadPoolExecutor) -> None:
    start = int(time.time()) + 10 + plan.warmup_s
    lists = f"--rate={plan.file_per_s} --batch=500 --no-receipts --shed-at-end --seed={-start}"
    file = threads.submit(generate, machines[0], start, lists)
    cash = threads.submit(
        generate, machines[0], start, f"--rate={plan.cash_outs_per_s} --seed={start}"
    )
    sleep_until(start)
    before, leader, rooms = buckets(machines), machines[0].log_leader(), []
    for second in range(2, plan.seconds, 2):
        sleep_until(start + second)
        rooms += [
            int(float(rows))
            for rows in ROOM.findall(machines[0].read(leader, "/metrics").decode())
        ]
    counts = buckets(machines) - before
    print("percent over", *BOUNDS)
    for name in sorted({name for name, _ in counts}):
        total = counts[name, "+Inf"]
        print(
            name,
            total,
            *(f"{100 - 100 * counts[name, bound] / total:.1f}" for bound in BOUNDS),
        )
    for role, all_ms in pauses(machines, start, plan.seconds).items():
        print(
            role,
            "pauses",
            len(all_ms),
            "median",
            all_ms[len(all_ms) // 2],
            "longest",
            *all_ms[-3:],
        )
    print("room", *rooms)
    print("worst by second", *map(round, cash.result()["max_ms_by_second"]))
    faults = sum(
        each.result()[key]
        for each in (cash, file)
        for key in ("wrong", "unfinished", "refused")
    )
    print("file", file.result()["payments_per_s"], "faults", faults)
    print("p50", cash.result()["added_p50_ms"], "p99", cash.result()["added_p99_ms"])


def main() -> None:
    plan, directory = Plan.read(Path(sys.argv[1])), Path(sys.argv[2]).resolve()
    os.environ.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy")
    os.environ.update(AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true")
    if not directory.exists():
        preload(plan, REPOSITORY / "tallyway", directory)
        return
    machines = [
        Machine(plan, host, REPOSITORY / "tallyway", directory)
        for host in plan.every_host
    ]
    with ThreadPoolExecutor(len(machines)) as threads:
        try:
            list(threads.map(Machine.start_store, machines))
            os.environ["TALLYWAY_JAVA_OPTS"] = "-Xlog:gc:stderr:timemillis"
            list(threads.map(Machine.start_nodes, machines))
            del os.environ["TALLYWAY_JAVA_OPTS"]
            list(
                threads.map(lambda machine: machine.await_ready(time.time()), machines)
            )
            measure(plan, machines, threads)
        finally:
            list(threads.map(Machine.stop_nodes, machines))
            list(threads.map(Machine.stop_store, machines))


main()
