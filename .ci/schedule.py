"""Runs jobs side by side, each on cores and ports of its own."""

import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from jobs import CLUSTER, ROOT, Job

# Above the ports that older releases pick for themselves, and below those of outgoing connections.
PORT_BLOCKS = range(16_000, 32_000, 2_000)
BYTES_FOR_CORE = 2 << 30
CONTAINER = Path("/sys/fs/cgroup")
# No job is near this on two cores. It only ends one that hangs, so that the others are still reported.
LONGEST_SECONDS = 40 * 60


@dataclass(frozen=True)
class Ended:
    job: Job
    seconds: float
    problem: str | None


@dataclass(frozen=True)
class _Running:
    job: Job
    process: subprocess.Popen[bytes]
    since: float
    cores: list[int]
    ports: socket.socket | None


def usable_cores() -> list[int]:
    """This process's cores, or as many as the memory can serve."""
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return sorted(os.sched_getaffinity(0))[: max(1, memory // BYTES_FOR_CORE)]


def granted_cores() -> list[int]:
    """The same within a container's limits, for a machine that was not set up for CI."""
    cores = usable_cores()
    # Each file says "max" where there is no limit.
    with suppress(OSError, ValueError):
        del cores[max(1, int((CONTAINER / "memory.max").read_text()) // BYTES_FOR_CORE) :]
    with suppress(OSError, ValueError):
        quota, period = map(int, (CONTAINER / "cpu.max").read_text().split())
        del cores[max(1, quota // period) :]
    return cores


class Schedule:
    """Starts each job, in the order given, once what it needs has passed and there is room."""

    def __init__(self, jobs: list[Job], cores: list[int]) -> None:
        self._waiting = list(jobs)
        self._cores = cores
        self._running: list[_Running] = []
        self._failed: set[str] = set()

    def run(self) -> Iterator[Ended]:
        try:
            while self._waiting or self._running:
                yield from self._drop_hopeless()
                self._start_what_fits()
                time.sleep(0.1)
                yield from self._collect()
        finally:
            for running in self._running:
                _stop(running.process)

    def _drop_hopeless(self) -> Iterator[Ended]:
        for job in list(self._waiting):
            if broken := self._failed.intersection(job.needs):
                self._waiting.remove(job)
                self._failed.add(job.name)
                yield Ended(job, 0, f"not run, because {min(broken)} failed")

    def _start_what_fits(self) -> None:
        unfinished = {job.name: job for job in self._waiting + [each.job for each in self._running]}
        only_timed = all(job.timed for job in unfinished.values())
        blocked = False
        for job in list(self._waiting):
            if unfinished.keys() & job.needs or (job.timed and not only_timed):
                continue
            # Small jobs fill the gaps. No cluster overtakes another, or a large one would start last.
            if not blocked or job.cores < CLUSTER:
                blocked |= not self._start(job)

    def _start(self, job: Job) -> bool:
        taken = {core for each in self._running if each.job.cores for core in each.cores}
        free = [core for core in self._cores if core not in taken]
        count = min(job.cores, len(self._cores))
        needs_ports = job.cores == 0 or job.cores >= CLUSTER
        if len(free) < count:
            return False
        ports = _claim_ports() if needs_ports else None
        if needs_ports and not ports:
            return False
        cores = free[:count] or self._cores
        self._waiting.remove(job)
        self._running.append(_Running(job, _launch(job, cores, ports), time.monotonic(), cores, ports))
        return True

    def _collect(self) -> Iterator[Ended]:
        for running in list(self._running):
            seconds = time.monotonic() - running.since
            code = running.process.poll()
            if code is None and seconds < LONGEST_SECONDS:
                continue
            _stop(running.process)
            self._running.remove(running)
            if running.ports:
                running.ports.close()
            if code != 0:
                self._failed.add(running.job.name)
            problem = "it hung" if code is None else f"exit code {code}" if code else None
            yield Ended(running.job, seconds, problem)


def _claim_ports() -> socket.socket | None:
    """Listens on the first port of a free block, which keeps other jobs and other runs out of it."""
    for first in PORT_BLOCKS:
        with suppress(OSError):
            return socket.create_server(("127.0.0.1", first))
    return None


def _launch(job: Job, cores: list[int], ports: socket.socket | None) -> subprocess.Popen[bytes]:
    shutil.rmtree(job.folder, ignore_errors=True)
    job.folder.mkdir(parents=True)
    environment = {**os.environ, "OUT": str(job.folder)}
    if ports:
        first = ports.getsockname()[1] + 1
        environment |= {"PORT": str(first), "TALLYWAY_FREE_PORTS": f"{first}-{first + PORT_BLOCKS.step - 2}"}
    with (job.folder / "log").open("wb") as log:
        return subprocess.Popen(
            ["taskset", "-c", ",".join(map(str, cores)), "bash", "-eo", "pipefail", "-c", job.command],
            cwd=ROOT,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )


def _stop(process: subprocess.Popen[bytes]) -> None:
    """Ends a job and what it left running. A test that is told to end takes its cluster down."""
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGTERM)
        for _ in range(100):
            time.sleep(0.1)
            process.poll()
            os.killpg(process.pid, 0)
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()
