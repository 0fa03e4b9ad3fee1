"""What each kind of fault cost: the longest wait of a payment, and what clients were told meanwhile."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from promisecheck.faultlog import Fault
from promisecheck.judge.story import Story

LEAD_S = 0.5
"""A payment that was due this long before a fault may have been under way."""
AFTERMATH_S = 10.0
BUCKETS_A_SECOND = 10
NO_FAULT = "no fault"


@dataclass
class Experience:
    """What clients met, by tenths of a second."""

    worst_wait: dict[int, float] = field(default_factory=dict)
    told: dict[int, set[str]] = field(default_factory=lambda: defaultdict(set))
    wait_ms: Counter[int] = field(default_factory=Counter)

    def add_payments(self, stories: Iterable[Story], faults: list[Fault]) -> None:
        """Leaves out holds, which wait for the audit by design, and a faulty bank's own payments."""
        bank_faults: dict[str, list[Fault]] = defaultdict(list)
        for fault in faults:
            bank_faults[fault.targets[0]].append(fault)
        for story in stories:
            if not story.is_pay or not story.paid_at:
                continue
            if not any(
                f.start < story.paid_at and story.due < f.end + AFTERMATH_S for f in bank_faults[story.bank]
            ):
                self._waited(int(story.due * BUCKETS_A_SECOND), story.paid_at - story.due)
                self.wait_ms[round((story.paid_at - story.due) * 1000)] += 1

    def add_unsent(self, last_due: float, last_sent: float) -> None:
        """A client that ended behind its schedule never sent what was due meanwhile. That waited too."""
        for bucket in range(int(last_due * BUCKETS_A_SECOND), int(last_sent * BUCKETS_A_SECOND)):
            self._waited(bucket, last_sent - bucket / BUCKETS_A_SECOND)

    def add_delay(self, when: float, what: str) -> None:
        self.told[int(when * BUCKETS_A_SECOND)].add(what)

    def add(self, other: "Experience") -> None:
        for bucket, wait in other.worst_wait.items():
            self._waited(bucket, wait)
        for bucket, told in other.told.items():
            self.told[bucket] |= told
        self.wait_ms += other.wait_ms

    def _waited(self, bucket: int, wait: float) -> None:
        self.worst_wait[bucket] = max(wait, self.worst_wait.get(bucket, 0.0))

    def percentile_ms(self, fraction: float) -> int:
        left = self.wait_ms.total() * fraction
        for wait in sorted(self.wait_ms):
            left -= self.wait_ms[wait]
            if left <= 0:
                return wait
        return 0


@dataclass
class Trial:
    label: str
    start: float
    end: float
    worst_wait: float = 0.0
    told: set[str] = field(default_factory=set)

    @property
    def kind(self) -> str:
        return self.label.partition("#")[0]


def trials_of(faults: list[Fault], experience: Experience) -> list[Trial]:
    """Charges each moment to the faults in force, or else to the last one if it has just ended."""
    by_label: dict[str, Trial] = {}
    for fault in faults:
        trial = by_label.setdefault(fault.label, Trial(fault.label, fault.start - LEAD_S, fault.end))
        trial.end = max(trial.end, fault.end)
    trials, calm = list(by_label.values()), Trial(NO_FAULT, 0, 0)
    for bucket in experience.worst_wait.keys() | experience.told.keys():
        when = bucket / BUCKETS_A_SECOND
        recent = [trial for trial in trials if trial.start <= when < trial.end + AFTERMATH_S]
        in_force = [trial for trial in recent if when <= trial.end]
        for trial in in_force or [max(recent, key=lambda trial: trial.end, default=calm)]:
            trial.worst_wait = max(trial.worst_wait, experience.worst_wait.get(bucket, 0.0))
            trial.told |= experience.told.get(bucket, set())
    return [calm, *trials]


def goal_s(kind: str) -> float | None:
    """The longest wait allowed while one node is lost or restarted. Other faults may cost any time."""
    action, _, target = kind.partition(":")
    if target in ("bank", "all") or target.endswith(("-three", "-all")):
        return None
    if action == "restart":
        return 0.25
    if action in ("kill", "pause", "cut"):
        return 5.0 if target == "gateway" else 1.0
    return None
