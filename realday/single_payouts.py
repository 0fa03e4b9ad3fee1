"""Follows single cash-outs from the engine's queue to the answer, across the machines."""

from collections import Counter, defaultdict
from collections.abc import Container, Iterator
from dataclasses import dataclass
from itertools import pairwise

from promisecheck.record import Json
from realday.notes import key_of

SKEW_US = 30_000
"""What the clocks may still differ by."""
SLOWEST = 10
SHOWN_WHOLE = 3
SHOWN_EACH_SECOND_ABOVE_MS = 700


@dataclass(frozen=True)
class Part:
    """The time until `what` happened on `host`."""

    what: str
    host: str
    where: str
    ms: float
    withheld_ms: float


@dataclass(frozen=True)
class Way:
    name: str
    due_s: float
    second: int
    """That of a fault that it met, or else the one in which it fell due."""
    bank_ms: float
    parts: list[Part]
    """They leave out the bank's own time, and add up to the added wait."""

    @property
    def ms(self) -> float:
        return sum(part.ms for part in self.parts)


def _less_the_bank(whats: list[str], lengths: list[float], bank_ms: float) -> list[float]:
    """The bank worked until an answer that took that long, or else from when it first had the transfer."""
    answers = (at for at, what in enumerate(whats) if what == "bank_answered" and lengths[at] >= bank_ms)
    first = next(answers, whats.index("granted") + 1 if "granted" in whats else 0)
    left, rest = list(lengths), bank_ms
    for at in (*range(first, len(left)), *reversed(range(first))):
        taken = min(rest, left[at])
        left[at], rest = left[at] - taken, rest - taken
    return left


def _on_origins_clock(machine: Json, at: int) -> int:
    """Its clock was compared with the origin's before and after the day, and drifts evenly in between."""
    (first, ahead_first), (last, ahead_last) = machine["clock"]
    return int(at - ahead_first - (ahead_last - ahead_first) * (at - first) // (last - first))


class Ways:
    def __init__(self, results: dict[str, Json], start: int, faults_at: list[int]) -> None:
        self._results, self._start, self._faults_at = results, start, faults_at
        self._notes: defaultdict[int, list[tuple[int, str, str, str]]] = defaultdict(list)
        for host, each in results.items():
            for key, at, what, where in each["notes"]:
                self._notes[key].append((_on_origins_clock(each, at), what, host, where))
        self.slowest, self.random = (list(self._of(kind)) for kind in ("slowest", "random"))

    def _of(self, kind: str) -> Iterator[Way]:
        for host, each in self._results.items():
            for sample in each.get("cash_outs", {}).get("samples", {}).get(kind, []):
                yield self._way(sample, host)

    def _withheld_ms(self, host: str, begin: int, end: int) -> float:
        each = self._results[host]
        spans = ((_on_origins_clock(each, at), ms) for at, ms in each["withheld"])
        return float(sum(max(0, min(end, at) - max(begin, at - 1000 * ms)) for at, ms in spans)) / 1000

    def _way(self, sample: Json, engine: str) -> Way:
        steps = (
            (_on_origins_clock(self._results[engine], s["utc_micros"]), s["what"]) for s in sample["steps"]
        )
        own = [(at, what, engine, "engine") for at, what in steps]
        (due, *_), (end, *_) = own[0], own[-1]
        near = (note for note in self._notes[key_of(sample)] if due - SKEW_US < note[0] < end + SKEW_US)
        between = [
            *own[1:-1],
            *((min(end, max(due, at)), what, host, where) for at, what, host, where in near),
        ]
        pairs = list(pairwise([own[0], *sorted(between, key=lambda note: note[0]), own[-1]]))
        bank_ms = sample["bank_micros"] / 1000
        lengths = _less_the_bank([b[1] for _, b in pairs], [(b[0] - a[0]) / 1000 for a, b in pairs], bank_ms)
        parts = [
            Part(*b[1:], ms, min(ms, max(self._withheld_ms(host, a[0], b[0]) for host in {a[2], b[2]})))
            for (a, b), ms in zip(pairs, lengths, strict=True)
        ]
        due_s, end_s = due / 1e6 - self._start, end / 1e6 - self._start
        second = next((at for at in self._faults_at if due_s < at < end_s), int(due_s))
        return Way(f"lane {sample['lane']} slot {sample['slot']}", due_s, second, bank_ms, parts)


def _slowest_first(ways: list[Way], seconds: Container[int]) -> list[Way]:
    return sorted((way for way in ways if way.second in seconds), key=lambda way: -way.ms)


def table(ways: Ways, spans: list[tuple[str, set[int]]]) -> Iterator[str]:
    """The first span is the calm. A cell is the mean time that ended with its row's step."""
    calm = _slowest_first(ways.random, spans[0][1])
    quarter = len(calm) // 4
    columns = {"typical": calm[quarter : len(calm) - quarter], "slowest 1%": calm[: 1 + len(calm) // 100]}
    columns |= {name: _slowest_first(ways.slowest, seconds)[:SLOWEST] for name, seconds in spans}
    means: dict[str, Counter[str]] = {}
    for name, some in columns.items():
        sums: defaultdict[str, float] = defaultdict(float)
        for part in (part for way in some for part in way.parts):
            sums[part.what] += part.ms
            sums["in all"] += part.ms
            sums["a core withheld"] += part.withheld_ms
        means[name] = Counter({what: round(ms / len(some)) for what, ms in sums.items()})
    steps = dict.fromkeys(
        part.what for some in columns.values() for way in reversed(some) for part in way.parts
    )
    yield f"{'ms until':<24}" + "".join(f"{name:>18}" for name in columns)
    for what in (*steps, "in all", "a core withheld"):
        yield f"{what:<24}" + "".join(f"{each[what]:>18}" for each in means.values())


def _whole(way: Way) -> Iterator[str]:
    yield f"{way.name}, due at {way.due_s:.2f} s: {way.ms:.0f} ms, and {way.bank_ms:.0f} at its bank"
    for part in way.parts:
        withheld = f" ({part.withheld_ms:.0f} withheld)" if part.withheld_ms >= 1 else ""
        yield f"{part.ms:>9.0f}  {part.what:<20}{part.host} {part.where}{withheld}"


def lines(ways: Ways, spans: list[tuple[str, set[int]]]) -> Iterator[str]:
    """Every step of the slowest cash-outs of each span, and then of each bad second."""
    for name, seconds in spans:
        yield f"== {name}: the slowest"
        slowest = _slowest_first(ways.slowest, seconds)
        for way in slowest[:SHOWN_WHOLE]:
            yield from _whole(way)
        yield f"== {name}: the slowest of each bad second"
        by_second = {int(way.due_s): way for way in reversed(slowest) if way.ms > SHOWN_EACH_SECOND_ABOVE_MS}
        for second in sorted(by_second):
            yield from _whole(by_second[second])
