"""Faults of disks: lost, old, damaged and full."""

import re
import shutil
from collections import defaultdict
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack, suppress
from pathlib import Path

from promisecheck.deployment import Node
from promisecheck.faults.cluster import StuckError, wait_until
from promisecheck.faults.trial import REPLICATED, Trial

LOW_BYTES = 1 << 30
"""Under the log's reserve of 2 GiB."""
PEERS_HANG_UP_S = 4
"""After a shorter partition, the kernel still delivers what the dead leader had sent."""
_Absence = Callable[[list[Node]], AbstractContextManager[None]]
_NUMBERS = re.compile(r"[0-9a-f]{16}|\d+")


def snapshot(trial: Trial, node: Node, to: Path) -> None:
    """An atomic copy of a running node's disk."""
    with trial.frozen([node]):
        shutil.copytree(trial.cluster.deployment.data_dir(node), to)


def replace_disk(trial: Trial, node: Node, old_copy: Path | None) -> None:
    directory = trial.cluster.deployment.data_dir(node)
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    if old_copy:
        shutil.copytree(old_copy, directory, dirs_exist_ok=True)


def _lose_disks(trial: Trial, from_old_copy: bool, put_behind: _Absence | None) -> None:
    """As many followers as may do so lose their disks, and the leader is killed as they start again.

    With the other followers behind, the newest commands are then on the dead leader's disk alone.
    """
    order = trial.leader_first()
    losers = order[1 : 1 + (len(order) - 1) // 2] if trial.role in REPLICATED else order[:1]
    copies = {node: trial.scratch / node.name for node in losers if from_old_copy}
    for node, copy in copies.items():
        snapshot(trial, node, copy)
        trial.hold(3, 5)
    leader = trial.leader_first()[0] if trial.role in REPLICATED else order[-1]
    leaders = [] if leader in losers else [leader]
    behind = [node for node in order if put_behind and node not in (*losers, leader)]
    with ExitStack() as leader_dead:
        with ExitStack() as lagging:
            if put_behind and behind:
                lagging.enter_context(put_behind(behind))
                trial.hold(PEERS_HANG_UP_S + 1, PEERS_HANG_UP_S + 2)
            with trial.stopped(losers, "restored" if from_old_copy else "emptied"):
                leader_dead.enter_context(trial.stopped(leaders))
                for node in losers:
                    replace_disk(trial, node, copies.get(node))
        # The survivors get their chance to elect a leader without what the dead one alone holds.
        with suppress(StuckError):
            wait_until(
                "they ran", lambda: all(trial.cluster.ask(node, "/health") for node in losers + behind), 5
            )
        trial.hold(2, 3)


def empty(trial: Trial) -> None:
    _lose_disks(trial, from_old_copy=False, put_behind=None)


def restore(trial: Trial) -> None:
    _lose_disks(trial, from_old_copy=True, put_behind=None)


def empty_behind(trial: Trial) -> None:
    _lose_disks(trial, from_old_copy=False, put_behind=trial.partitioned)


def restore_behind(trial: Trial) -> None:
    _lose_disks(trial, from_old_copy=True, put_behind=trial.partitioned)


def empty_stale(trial: Trial) -> None:
    _lose_disks(trial, from_old_copy=False, put_behind=trial.stopped)


def _files_by_kind(trial: Trial, node: Node) -> dict[str, list[Path]]:
    directory, kinds = trial.cluster.deployment.data_dir(node), defaultdict(list)
    for path in sorted(directory.rglob("*")):
        with suppress(FileNotFoundError):
            if path.is_file() and path.stat().st_size:
                kinds[_NUMBERS.sub("N", str(path.relative_to(directory)))].append(path)
    return kinds


def _flip_bit(trial: Trial, node: Node, kind: str) -> None:
    for path in trial.rng.sample(files := _files_by_kind(trial, node)[kind], min(1, len(files))):
        with suppress(FileNotFoundError), path.open("r+b") as file:
            # A file that is sized in advance ends in zeros that nobody reads.
            offset = trial.rng.randrange(max(1, len(file.read().rstrip(b"\0"))))
            file.seek(offset)
            byte = file.read(1)[0]
            file.seek(offset)
            with trial.logged([], f"flipped a bit at {offset} in {node.name}/{kind} ({path.name})"):
                file.write(bytes([byte ^ 1 << trial.rng.randrange(8)]))


def _flip_and_restart(trial: Trial, node: Node, kind: str) -> None:
    with trial.stopped([node]):
        _flip_bit(trial, node, kind)
    with trial.logged([], "starting"):
        trial.cluster.wait_until_ready([node])


# Damage can lie unseen for long, so it always goes to a group's first node: two damaged copies are too many.
def flip(trial: Trial) -> None:
    node = trial.group[0]
    _flip_and_restart(trial, node, trial.rng.choice(sorted(_files_by_kind(trial, node))))


def flip_each(trial: Trial) -> None:
    """A flipped bit in each kind of file that the node stores, one kind for each restart."""
    node = trial.group[0]
    for kind in sorted(_files_by_kind(trial, node)):
        _flip_and_restart(trial, node, kind)


def flip_live(trial: Trial) -> None:
    """A flipped bit in every kind of file at once, under a running node."""
    node = trial.group[0]
    for kind in sorted(_files_by_kind(trial, node)):
        _flip_bit(trial, node, kind)
    with trial.logged([], "damaged"):
        trial.hold(4, 6)


def full(trial: Trial) -> None:
    """The node may halt, and must come back once there is room."""
    victims, cluster = trial.victims(), trial.cluster
    cluster.may_halt |= set(victims)
    with trial.logged(victims, "disk full"):
        with trial.isolation.leaving_free([cluster.deployment.data_dir(node) for node in victims], 0):
            trial.hold(12, 13)
        with trial.stopped(victims):
            cluster.may_halt -= set(victims)


def low(trial: Trial) -> None:
    directories = [trial.cluster.deployment.data_dir(node) for node in trial.victims()]
    with trial.logged([], "disk low"), trial.isolation.leaving_free(directories, LOW_BYTES):
        trial.hold(6, 8)
