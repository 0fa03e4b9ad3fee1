"""A verdict as text."""

import statistics
from collections import defaultdict
from datetime import UTC, datetime

from promisecheck.judge.findings import Promise
from promisecheck.judge.verdict import Verdict
from promisecheck.judge.waits import AFTERMATH_S, BUCKETS_A_SECOND, Trial, goal_s
from promisecheck.record import Record

MEMORY_PERIODS = 6
MIB = 1 << 20


def _report(verdict: Verdict) -> str:
    sections = [_totals(verdict), _promises(verdict), _waits(verdict), _memory(verdict), _violations(verdict)]
    ending = "PASSED" if verdict.passed else f"FAILED: {verdict.findings.violations.total():,} violations"
    return "\n\n".join([*("\n".join(lines) for lines in sections if lines), ending])


def _waits_by_second(verdict: Verdict) -> str:
    """For each Unix second, the longest wait of a payment that was due in it."""
    worst: dict[int, float] = defaultdict(float)
    for bucket, wait in sorted(verdict.experience.worst_wait.items()):
        worst[bucket // BUCKETS_A_SECOND] = max(wait, worst[bucket // BUCKETS_A_SECOND])
    return "".join(f"{second} {wait:.3f}\n" for second, wait in worst.items())


def publish(verdict: Verdict, record: Record) -> None:
    record.waits.write_text(_waits_by_second(verdict))
    record.report.write_text(text := _report(verdict))
    print(text, end="\n\n", flush=True)


def _totals(verdict: Verdict) -> list[str]:
    experience = verdict.experience
    if not experience.worst_wait:
        return []
    seconds = (max(experience.worst_wait) - min(experience.worst_wait) + 1) / BUCKETS_A_SECOND
    rate = verdict.totals["decisions"] / seconds
    percentiles = (
        f"{name} {experience.percentile_ms(f):,} ms" for name, f in (("p50", 0.5), ("p99", 0.99), ("max", 1))
    )
    return [
        ", ".join(f"{count:,} {name}" for name, count in verdict.totals.items()),
        f"{rate:,.0f} a second for {seconds:.0f} s; waits: {', '.join(percentiles)}",
    ]


def _promises(verdict: Verdict) -> list[str]:
    checks, violations = verdict.findings.checks, verdict.findings.violations
    rows = [f"{p.value:<52}{checks[p]:>12,}{violations[p]:>12,}" for p in Promise if checks[p]]
    return [f"{'Promise':<52}{'checks':>12}{'violations':>12}", *rows]


def _waits(verdict: Verdict) -> list[str]:
    by_kind: dict[str, list[Trial]] = defaultdict(list)
    for trial in verdict.trials:
        by_kind[trial.kind].append(trial)
    lines = [f"{'Longest wait, s':<30} trials  median   worst  goal  clients were told"]
    for kind, trials in by_kind.items():
        waits = [trial.worst_wait for trial in trials]
        told = ", ".join(sorted({what for trial in trials for what in trial.told}))
        figures = f"{len(trials):>7}{statistics.median(waits):>8.2f}{max(waits):>8.2f}{goal_s(kind) or '':>6}"
        lines.append(f"{kind:<30}{figures}  {told}")
    return lines


def _memory(verdict: Verdict) -> list[str]:
    """The least reading of each period is the nearest that a client can get to the live heap."""
    if not verdict.memory:
        return []
    start = verdict.memory[0].start
    period_s = (max(read.start for read in verdict.memory) - start + 1) / MEMORY_PERIODS
    least: dict[tuple[str, str], dict[int, float]] = defaultdict(dict)
    for read in verdict.memory:
        period = int((read.start - start) / period_s)
        for metric, value in read.got.items():
            readings = least[metric.removeprefix("tallyway_").removesuffix("_bytes"), read.node]
            readings[period] = min(value, readings.get(period, value))
    by_role: dict[str, list[float]] = defaultdict(lambda: [0.0] * MEMORY_PERIODS)
    for (metric, node), readings in sorted(least.items()):
        row = by_role[f"{node.partition('-')[0]} {metric}"]
        for period, value in readings.items():
            row[period] = max(row[period], value)
    rows = [f"{name:<30}" + "".join(f"{value / MIB:>8.0f}" for value in row) for name, row in by_role.items()]
    return [f"Memory in MiB: the largest node's least reading in each {period_s:.0f} s", *rows]


def _violations(verdict: Verdict) -> list[str]:
    lines = []
    for promise, examples in verdict.findings.examples.items():
        lines.append(f"VIOLATED: {promise.value}")
        for when, problem in examples:
            near = [
                trial.label
                for trial in verdict.trials
                if when and trial.start - 1 <= when <= trial.end + AFTERMATH_S
            ]
            moment = (
                f"{datetime.fromtimestamp(when, UTC):%H:%M:%S.%f}"[:-3] if 0 < when < float("inf") else ""
            )
            lines.append(f"  {moment} {problem} {' '.join(near)}".rstrip())
    return lines
