"""Joins the machines' results into the day's figures."""

from collections import Counter
from collections.abc import Container, Iterator
from itertools import accumulate

from promisecheck.record import Json
from realday import time_spent
from realday.plan import POWER_CUT, Plan

BEFORE_S, AFTER_S = 10, 60
"""A fault is charged with the payouts that fell due around it. Earlier ones may be at their banks."""
SLOW_BANKS_BEFORE_S = 20
"""From then on, those that their banks had for over 3 s count for it, and not for the span before."""


def _by_second(report: Json, values: list[float], start: int) -> Iterator[tuple[int, float]]:
    return enumerate(values, round(report["started_utc_ms"] / 1000 - start))


def _within(reports: list[Json], name: str, start: int, seconds: Container[int]) -> list[float]:
    return [x for each in reports for second, x in _by_second(each, each[name], start) if second in seconds]


def percentile_ms(reports: list[Json], start: int, seconds: Container[int], share: float) -> int:
    counts: Counter[int] = Counter()
    for each in reports:
        for ms, numbers in each["counts_by_added_ms"].items():
            counts[int(ms)] += int(sum(n for at, n in _by_second(each, numbers, start) if at in seconds))
    waits = sorted(+counts)
    totals = zip(waits, accumulate(counts[ms] for ms in waits), strict=True)
    return next((ms for ms, total in totals if total >= share * counts.total()), 0)


def spans(plan: Plan) -> list[tuple[str, set[int]]]:
    """The seconds of the calm, and then of each fault."""
    length = min(AFTER_S, plan.fault_gap_s - BEFORE_S)
    faults = [(fault, set(range(at - BEFORE_S, at + length))) for at, fault in plan.timetable()]
    calm = set(range(plan.seconds + AFTER_S)).difference(*(seconds for _, seconds in faults))
    return [("outside faults", calm), *faults]


def _cash_outs(plan: Plan, reports: list[Json], start: int) -> Iterator[str]:
    yield f"{'cash-outs':<18}{'stall, s':>10}{'p50, ms':>10}{'p99, ms':>10}{'refused':>10}"
    early = [set(range(at - SLOW_BANKS_BEFORE_S, at - BEFORE_S)) for at, _ in plan.timetable()]
    for (name, seconds), own in zip(spans(plan), [set(), *early], strict=True):
        waits = _within(reports, "max_ms_by_second", start, seconds.difference(*early) | own)
        stall = max(waits + _within(reports, "quick_max_ms_by_second", start, seconds), default=0) / 1000
        p50, p99 = (percentile_ms(reports, start, seconds, share) for share in (0.5, 0.99))
        refused = sum(_within(reports, "refused_by_second", start, seconds))
        yield f"{name:<18}{stall:>10.2f}{p50:>10}{p99:>10}{refused:>10}"


def breaches(plan: Plan, results: dict[str, Json]) -> list[str]:
    """What was wrong, unfinished or unchecked. Slowness is no breach."""
    found = []
    for job in ("cash_outs", "file", "demands"):
        for host in plan.hosts[job]:
            report = results[host][job] or {"faults": {"its generator gave no report": 1}}
            counts = report["faults"] | {"unfinished": report.get("unfinished", 0)}
            found += [f"{job}: {what} ({count})" for what, count in counts.items() if count]
    if any(each["leaders"] != results[plan.origin]["leaders"] for each in results.values()):
        found.append("the machines aimed a fault at different leaders")
    return found


def lines(plan: Plan, results: dict[str, Json], start: int) -> Iterator[str]:
    def of(job: str) -> list[Json]:
        return [each[job] for each in results.values() if each.get(job)]

    yield from _cash_outs(plan, of("cash_outs"), start)
    if POWER_CUT in plan.faults:
        yield (
            "power cut: the log's machines declared made-up identities, and a new boot id was injected"
            if plan.machine_identity
            else "power cut: the log's machines declared no identity, so the wait for a copy applied"
        )
    for job in ("cash_outs", "file"):
        names = ("payments_per_s", "sent", "refused", "shed")
        yield f"{job}: " + ", ".join(f"{name} {sum(each[name] for each in of(job)):,.0f}" for name in names)
    for flood in of("demands"):
        yield f"demands: {flood['answered']:,} answered, the slowest in {flood['slowest_answer_ms']:,} ms"
        yield f"board: {flood['board']}"
        yield f"statements: {flood['statements']}"
    yield from time_spent.phases(results, start)
    yield from time_spent.machines(plan, results)
    yield from breaches(plan, results) or ["Nothing was wrong, unfinished or late, and the bond is whole."]
