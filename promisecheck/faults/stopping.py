"""Takes a lane out of service in the ways after which it must have sealed everything by itself."""

import re
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from promisecheck.deployment import Node
from promisecheck.faultlog import SEALED_UP
from promisecheck.faults.cluster import StuckError, wait_until
from promisecheck.faults.trial import Trial

EXIT_PATIENCE_S = 60
"""What the manual tells a service manager to allow before SIGKILL."""
SMALL_HEAP = "258m"
"""Allows 26,000 accounts, which the load passes in seconds at full rate."""
_HEAP_OPTION = re.compile(r"(-Xm[sx])\w+")


def _majority(trial: Trial) -> list[Node]:
    """The target's victims, and as many followers as make them a majority."""
    victims = trial.victims()
    rest = [node for node in trial.leader_first()[::-1] if node not in victims]
    return (victims + rest)[: max(len(victims), len(trial.group) // 2 + 1)]


def _stop_lane(trial: Trial, turns: list[tuple[list[Node], signal.Signals]]) -> None:
    """The nodes stay down for longer than a seal's deadline. The fault log gives no excuse for a slash."""
    down = [node for nodes, _ in turns for node in nodes]
    with ExitStack() as stack:
        stack.callback(trial.cluster.start, down)
        for nodes, how in turns:
            began = time.monotonic()
            with trial.logged([], f"{how.name} to {','.join(node.name for node in nodes)}"):
                trial.cluster.stop(nodes, how)
            if time.monotonic() - began > EXIT_PATIENCE_S:
                raise StuckError(f"{nodes[0].name} took over {EXIT_PATIENCE_S} s to stop")
        with trial.logged(down, SEALED_UP):
            trial.hold(33, 35)


def stop(trial: Trial) -> None:
    _stop_lane(trial, [(_majority(trial), signal.SIGTERM)])


def stop_in_turn(trial: Trial) -> None:
    _stop_lane(trial, [([node], signal.SIGTERM) for node in _majority(trial)])


def stop_last(trial: Trial) -> None:
    """The quorum's last spare members are killed, and at once the target is asked to stop."""
    last, *spare = _majority(trial)
    _stop_lane(trial, [(spare, signal.SIGKILL), ([last], signal.SIGTERM)])


def small_heap(trial: Trial) -> None:
    """Each replica is restarted with too little heap for the lane's accounts, and later with enough."""
    cluster, lane = trial.cluster, trial.group[0].group

    def is_sealed() -> bool:
        status = cluster.insist(cluster.deployment.role("board"), "/v1/status", "lanes")
        return not status["lanes"][lane]["open"]

    with _small_heaps(trial):
        trial.restart_in_turn()
        wait_until("the lane had sealed every window", is_sealed)
        with trial.logged(trial.group, SEALED_UP):
            trial.hold(5, 6)
    trial.restart_in_turn()


@contextmanager
def _small_heaps(trial: Trial) -> Iterator[None]:
    files = [trial.cluster.deployment.settings_dir(node) / "jvm.options" for node in trial.group]
    usual = {file: file.read_text() for file in files}
    for file, options in usual.items():
        file.write_text(_HEAP_OPTION.sub(rf"\g<1>{SMALL_HEAP}", options))
    try:
        yield
    finally:
        for file, options in usual.items():
            file.write_text(options)
