"""What happens in each second of a round."""

from signal import SIGKILL, SIGSTOP, Signals
from typing import NamedTuple


class Load(NamedTuple):
    label: str
    arguments: str


class Strike(NamedTuple):
    role: str
    how: Signals


class Revive(NamedTuple):
    emptied: bool = False


Step = Load | Strike | Revive
Steps = list[tuple[int, Step]]


class Plan(NamedTuple):
    seconds: int
    steps: Steps


def fault(second: int, role: str, how: Signals) -> Steps:
    """Takes a leader away for 4 s, under load. Lasts 22 s."""
    return [
        (second, Load(f"{how.name}-{role}", "bench --seconds 12")),
        (second + 8, Strike(role, how)),
        (second + 13, Revive()),
    ]


STEADY_THEN_BURSTS: Steps = [
    (22, Load("steady", "bench --warmup 25 --seconds 20")),
    (76, Load("beside-bursts", "bench --warmup 3 --seconds 12")),
    (76, Load("bursts", "bench --rate 5000 --batch 1000 --seconds 15 --seed 2")),
]

PLANS = {
    "engine": Plan(
        222,
        [
            *STEADY_THEN_BURSTS,
            *fault(100, "log", SIGSTOP),
            *fault(122, "ledger", SIGSTOP),
            *fault(144, "log", SIGKILL),
            *fault(166, "ledger", SIGKILL),
            (188, Load("most-100", "bench --rate max --batch 100 --seconds 10")),
        ],
    ),
    "signatures": Plan(
        205,
        [
            *STEADY_THEN_BURSTS,
            (100, Load("slow", "bench --rate 200 --seconds 10")),
            (119, Load("most-1", "bench --rate max --seconds 10")),
            (144, Load("most-100", "bench --rate max --batch 100 --seconds 10")),
            *fault(176, "log", SIGKILL),
        ],
    ),
    "payments": Plan(
        180,
        [
            *STEADY_THEN_BURSTS,
            *fault(100, "ledger", SIGSTOP),
            *fault(122, "ledger", SIGKILL),
            (146, Load("most-100", "bench --rate max --batch 100 --seconds 10")),
        ],
    ),
    # ClaimLoad keeps a timetable of its own, which these seconds match.
    "claims": Plan(
        150,
        [
            (15, Load("claims", "ClaimLoad.java")),
            (74, Strike("ledger", SIGSTOP)),
            (78, Revive()),
            (86, Strike("ledger", SIGKILL)),
            (89, Revive(emptied=True)),
            (101, Strike("ledger", SIGKILL)),
            (104, Revive()),
        ],
    ),
}
