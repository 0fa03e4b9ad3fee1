"""The part of the report that shows where the time went."""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import accumulate

from promisecheck.record import Json
from realday.plan import Plan

SHARES = (0.5, 0.9, 1.0)
STATES = ("user", "kernel", "io_wait", "stolen", "idle")


def _phase(name: str, ends: Counter[float], last: str = "") -> str:
    """Gives when half, nine tenths and all had ended."""
    times = sorted(+ends)
    totals = list(zip(times, accumulate(ends[at] for at in times), strict=True))
    marks = (next(at for at, total in totals if total >= math.ceil(share * ends.total())) for share in SHARES)
    return f"{name:<34}" + "".join(f"{at:>8.1f}" for at in marks) + f"  {last}".rstrip()


def _payouts_done(reports: list[Json], start: int) -> Counter[float]:
    """By the second in which each fell due, and its added wait. The banks' own time is left out."""
    ends: Counter[float] = Counter()
    for each in reports:
        for ms, numbers in each["counts_by_added_ms"].items():
            for second, count in enumerate(numbers, round(each["started_utc_ms"] / 1000 - start) + 1):
                ends[round(second + int(ms) / 1000, 1)] += count
    return +ends


def phases(results: dict[str, Json], start: int) -> Iterator[str]:
    yield f"{'ended after, s':<34}{'half':>8}{'90%':>8}{'last':>8}"
    ready: dict[str, dict[str, float]] = {}
    for each in results.values():
        for phase, nodes in each["ready_after_s"].items():
            ready.setdefault(phase, {}).update(nodes)
    for phase, nodes in ready.items():
        if nodes:
            yield _phase(f"{phase}: nodes ready", Counter(nodes.values()), max(nodes, key=nodes.__getitem__))
    for job in ("cash_outs", "file"):
        if ends := _payouts_done([each[job] for each in results.values() if each.get(job)], start):
            yield _phase(f"{job}: paid", ends)


def machines(plan: Plan, results: dict[str, Json]) -> Iterator[str]:
    """For the calm before the first fault."""
    columns = "".join(f"{name:>8}" for name in (*STATES, "Mbit/s", "disk %", "MB/s"))
    yield f"{'cores':<24}{columns}  busiest thread; mean ms"
    # Hosts on loopback are one machine.
    hosts = [plan.origin] if plan.origin.startswith("127.") else sorted(results, key=plan.jobs_of)
    for host in hosts:
        usage = results[host]["usage"]
        cores = "".join(f"{usage[state]:>8.1f}" for state in STATES)
        traffic = (usage["sent"] * 8e-6, usage["disk_busy"] * 100, usage["written"] * 1e-6)
        thread, share = usage["busiest"]
        timers = "".join(f"; {timer} {ms:.1f}" for timer, ms in usage["mean_ms"].items() if " raft_" in timer)
        name = f"{host} {plan.jobs_of(host)[0]}"
        yield f"{name:<24}{cores}{''.join(f'{x:>8.0f}' for x in traffic)}  {thread} {share:.2f}{timers}"
    yield f"least free disk: {min(each['free_gb'] for each in results.values()):.1f} GB"
