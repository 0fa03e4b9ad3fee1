"""Faults from outside the cluster: wall clocks, banks, and an operator who cheats."""

import secrets
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from promisecheck.deployment import Deployment, Node
from promisecheck.faultlog import LAGGING, OVERDUE, STALLED
from promisecheck.faults.cluster import FAULTS_PATH, StuckError, wait_until
from promisecheck.faults.trial import Trial
from promisecheck.judge.ages import MAX_AGE_S
from promisecheck.record import Json

BOARD_LEAVES_S = 3
REAL_DELAYS = {"median_ms": 1000, "p98_ms": 3000}
RETRY_AFTER_S = 5
LAG_S = 4.5
"""Past a payment's first two graces, and within the 5 s that a bank has to answer."""
UNATTENDED_S = 4
"""Past the 2 s after which a claim is in doubt, and the next second's enquiry."""
AFTER_PAUSES_S = 41
"""The line stays slow for as long as a fenced payment may take, so that it is judged."""


def _clock_file(deployment: Deployment, node: Node) -> Path:
    return deployment.directory / f"{node.name}.clock"


def movable_clock(deployment: Deployment, node: Node) -> dict[str, str]:
    """The environment under which a node's wall clock, and no other, follows a file."""
    library = next(Path("/usr/lib").glob("**/faketime/libfaketime.so.1"), None)
    if not library:
        raise SystemExit("Moving clocks needs libfaketime: install Debian's faketime.")
    _clock_file(deployment, node).write_text("+0\n")
    return {
        "LD_PRELOAD": str(library),
        "FAKETIME_TIMESTAMP_FILE": str(_clock_file(deployment, node)),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


def clock(trial: Trial) -> None:
    """Hours one way, then hours the other, each victim by its own amount. The clocks stay wrong."""
    victims = trial.victims()
    for sign in trial.rng.sample("+-", 2):
        for node in victims:
            file = _clock_file(trial.cluster.deployment, node)
            file.with_suffix(".new").write_text(f"{sign}{trial.rng.randint(2, 12)}h\n")
            file.with_suffix(".new").replace(file)
        with trial.logged([], f"clocks moved {sign}: {','.join(node.name for node in victims)}"):
            trial.hold(4, 5)


def set_mode(trial: Trial, name: str, mode: str, delays: dict[str, int] | None = None) -> None:
    [bank] = trial.cluster.deployment.role("bank")
    order = {"bank": name, "mode": mode, **(delays or trial.cluster.bank_delays)}
    wait_until(f"{name} was {mode}", lambda: trial.cluster.ask(bank, FAULTS_PATH, order).get("mode") == mode)


def bank_mode(mode: str, least_s: float = 4, most_s: float = 7) -> Callable[[Trial], None]:
    def fault(trial: Trial) -> None:
        name = trial.rng.choice(trial.cluster.deployment.banks)
        with trial.logged([name], mode):
            set_mode(trial, name, mode)
            trial.hold(least_s, most_s)
            set_mode(trial, name, "up")

    return fault


def shorten_age_limit(deployment: Deployment) -> None:
    for node in deployment.role("log"):
        deployment.update_settings(node, limits={"payout_max_age_s": MAX_AGE_S})


def overdue(trial: Trial) -> None:
    name = trial.rng.choice(trial.cluster.deployment.banks)
    set_mode(trial, name, "down")
    with trial.logged([name], OVERDUE):
        trial.hold(45, 50)
    set_mode(trial, name, "up")


def oversleep(trial: Trial) -> None:
    """The target freezes with requests for payouts that grow too old, and wakes once their bank is back."""
    name = trial.rng.choice(trial.cluster.deployment.banks)
    set_mode(trial, name, "down")
    with ExitStack() as asleep:
        with trial.logged([name], OVERDUE):
            trial.hold(2, 4)
            asleep.enter_context(trial.frozen(trial.victims()))
            trial.hold(45, 50)
        set_mode(trial, name, "up")
        trial.hold(4, 6)


def real_delays(trial: Trial) -> None:
    """From now on, every bank takes as long over each transfer as a real one."""
    trial.cluster.bank_delays = REAL_DELAYS
    with trial.logged([], "real delays"):
        for name in trial.cluster.deployment.banks:
            set_mode(trial, name, "up")
        trial.hold(8, 10)


def stall(trial: Trial) -> None:
    """Too short for a request to time out, or for a gateway to queue 1,000 transfers for one bank."""
    with trial.frozen(trial.group, STALLED):
        trial.hold(0.5, 3)


def lag(trial: Trial) -> None:
    """No fence may overtake a transfer while its gateway runs, and some must once the gateway is paused."""
    line = trial.bank_line
    assert line, "a plan with this fault has a line"
    line.fenced.clear()
    with trial.logged([line.bank], LAGGING):
        line.delay_s = LAG_S
        trial.hold(55, 56)
        too_soon = len(line.fenced)
        for gateway in trial.cluster.deployment.role("gateway"):
            with trial.frozen([gateway]):
                trial.hold(UNATTENDED_S, UNATTENDED_S)
            trial.hold(LAG_S, LAG_S)
        trial.hold(AFTER_PAUSES_S, AFTER_PAUSES_S)
        line.delay_s = 0
    if too_soon:
        raise StuckError(f"{too_soon} payments were fenced while their gateways waited for the bank")
    if not line.fenced:
        raise StuckError("no fence overtook a paused gateway's transfer, so the pauses tested nothing")
    print(f"fences overtook {line.fenced.total()} transfers of {len(line.fenced)} payments", flush=True)


def throttle(trial: Trial) -> None:
    """The line answers every request 429, and notes which gateway sent it and when."""
    line = trial.bank_line
    assert line, "a plan with this fault has a line"
    with trial.logged([line.bank], "answering 429"):
        line.retry_after_s = RETRY_AFTER_S
        trial.hold(3 * RETRY_AFTER_S, 4 * RETRY_AFTER_S)
        line.retry_after_s = 0
    if not line.throttled:
        raise StuckError("no request met the 429")
    while line.throttled:
        trial.note(line.throttled.pop(0))


def double_receipt(trial: Trial) -> None:
    """Two receipts for one slot convict, and the conviction outlives three board nodes."""
    cluster, board = trial.cluster, trial.cluster.deployment.role("board")
    decision = {"id": f"cheat-{secrets.token_hex(4)}", "worker": "w", "kind": "pay", "amount_minor": 1}
    decision |= {"currency": "EUR", "bank": cluster.deployment.banks[0], "account": "CHEATED"}

    def result(node: Node, path: str, body: Json, status: str) -> Json:
        found: Json = {}

        def ask() -> bool:
            found.update(cluster.ask(node, path, body).get("results", [{}])[0])
            return found.get("status") == status

        wait_until(f"{path} answered {status}", ask)
        return found

    with trial.logged([], "two receipts for one slot"):
        cluster.ask(trial.group[0], FAULTS_PATH, {"cheat": "double_receipt", "id": decision["id"]})
        issued = result(trial.group[0], "/v1/decisions", {"decisions": [decision]}, "issued")
        receipts = [issued[name].rpartition(".")[0] for name in ("receipt", "second_receipt")]
        evidence = {"evidence": [{"offence": "double_receipt", "receipts": receipts}]}
        result(board[0], "/v1/evidence", evidence, "convicted")
        with trial.stopped(trial.leader_first(board)[:3]):
            trial.hold(BOARD_LEAVES_S, BOARD_LEAVES_S)
