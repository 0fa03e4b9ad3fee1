"""Measures what one machine does between two moments, from Linux's counters and its nodes' metrics."""

import os
import re
import shutil
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from promisecheck.record import Json
from realday.machine import Machine

PROC = Path("/proc")
LEAST_CORES = 0.005
TIMERS = ("raft_commit", "raft_sync", "log_round", "step")


@dataclass(frozen=True)
class Reading:
    at: float
    totals: dict[str, float]
    """Seconds and bytes since the machine started."""
    threads: dict[tuple[str, str, str], float]
    """Seconds on a core, by owner, name and id."""
    timers: dict[str, float]


def _totals() -> dict[str, float]:
    ticks = [int(each) / os.sysconf("SC_CLK_TCK") for each in (PROC / "stat").read_text().split()[1:9]]
    user, nice, system, idle, io_wait, hard, soft, stolen = ticks
    links = [line.split() for line in (PROC / "net/dev").read_text().splitlines()[2:]]
    disks = [line.split() for line in (PROC / "diskstats").read_text().splitlines()]
    tcp = dict(
        zip(
            *(
                line.split()
                for line in (PROC / "net/snmp").read_text().splitlines()
                if line.startswith("Tcp:")
            ),
            strict=True,
        )
    )
    return {
        "user": user + nice,
        "kernel": system + hard + soft,
        "io_wait": io_wait,
        "stolen": stolen,
        "resent_segments": int(tcp["RetransSegs"]),
        "idle": idle,
        # A packet or block may pass several devices, so the busiest one stands for all.
        "sent": max((int(link[9]) for link in links if link[0] != "lo:"), default=0),
        "written": max(int(disk[9]) for disk in disks) * 512,
        "disk_busy": max(int(disk[12]) for disk in disks) / 1000,
    }


def _node_roles(machine: Machine) -> dict[str, str]:
    """By the id of each node's process."""
    roles = {}
    for node in machine.nodes:
        # A node that is starting has no such file yet, or an empty one.
        with suppress(FileNotFoundError):
            if process := machine.lock_file(node).read_text().strip():
                roles[process] = node.role
    return roles


def _threads(processes: Iterable[str], roles: dict[str, str]) -> dict[tuple[str, str, str], float]:
    found = {}
    for process in processes:
        # A process or thread may end while it is read.
        with suppress(OSError):
            owner = roles.get(process) or (PROC / process / "comm").read_text().strip()
            for thread in (PROC / process / "task").iterdir():
                with suppress(OSError):
                    name = re.sub(r"[-# ]*\d+$", "", (thread / "comm").read_text().strip())
                    found[owner, name, thread.name] = int((thread / "schedstat").read_text().split()[0]) / 1e9
    return found


def _timers(machine: Machine) -> dict[str, float]:
    pattern = rf"^tallyway_({'|'.join(TIMERS)})_seconds_(sum|count)(\S*) (\S+)$"
    return {
        f"{node.name} {timer}{labels} {part}": float(value)
        for node in machine.nodes
        if node.role in ("log", "ledger", "gateway")
        for timer, part, labels, value in re.findall(
            pattern, machine.read(node, "/metrics").decode(), re.MULTILINE
        )
    }


def read_counters(machine: Machine) -> Reading:
    """Asks no node, so a fault cannot delay it.

    It reads only this host's nodes, since a plan's hosts may share a machine and each reads every second.
    """
    roles = _node_roles(machine)
    return Reading(time.time(), _totals(), _threads(roles, roles), {})


def read(machine: Machine) -> Reading:
    everything = (process.name for process in PROC.glob("[0-9]*"))
    return Reading(time.time(), _totals(), _threads(everything, _node_roles(machine)), _timers(machine))


def between(machine: Machine, first: Reading, last: Reading) -> Json:
    """Processors are given in cores, and all else for each second."""
    seconds = last.at - first.at
    threads = {key: (spent - first.threads.get(key, 0)) / seconds for key, spent in last.threads.items()}
    kinds: defaultdict[str, float] = defaultdict(float)
    for (owner, name, _), cores in threads.items():
        kinds[f"{owner}/{name}"] += cores
    owner, name, _ = busiest = max(threads, key=threads.__getitem__, default=("", "", ""))
    timers = {key: value - first.timers.get(key, 0) for key, value in last.timers.items()}
    return {name: (last.totals[name] - first.totals[name]) / seconds for name in last.totals} | {
        "threads": {kind: cores for kind, cores in kinds.items() if cores >= LEAST_CORES},
        "busiest": [f"{owner}/{name}", threads.get(busiest, 0)],
        "mean_ms": {
            key.removesuffix(" sum"): 1000 * total / count
            for key, total in timers.items()
            if key.endswith(" sum") and (count := timers[key.replace(" sum", " count")]) > 0
        },
    }


def free_gb(machine: Machine) -> float:
    return shutil.disk_usage(machine.deployment.directory).free / 1e9
