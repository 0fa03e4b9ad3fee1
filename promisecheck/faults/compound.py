"""A second fault beside a first that lasts. Neither excuses a late seal, so they are logged as no outage."""

import json
import signal
from functools import partial
from pathlib import Path

from promisecheck.deployment import Node
from promisecheck.faults.cluster import wait_until
from promisecheck.faults.trial import Trial

PAST_A_SEAL_S = 33
NOTICE_S = 10
FIRST_RECORD_AT = 40
"""A byte of a file's first record, past the headers of both."""
CLOSED_PORT = 699
"""From the cluster's first port. No node listens there."""


def restart_beside_loss(trial: Trial) -> None:
    """As many nodes as may be lost are down, and each of the others is killed and comes straight back."""
    order = trial.leader_first()
    majority = len(order) // 2 + 1
    with trial.stopped(order[majority:]):
        for node in order[:majority]:
            trial.hold(2, 3)
            with trial.logged([], f"{node.name} was killed and started"):
                trial.cluster.stop([node], signal.SIGKILL)
                trial.cluster.start([node])
                trial.cluster.wait_until_ready([node])
        trial.hold(PAST_A_SEAL_S, PAST_A_SEAL_S)


def _byte_at(path: Path, offset: int) -> int:
    with path.open("rb") as file:
        file.seek(offset)
        return file.read(1)[0]


def _flip(path: Path, offset: int) -> None:
    byte = _byte_at(path, offset)
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def _flip_first_root(trial: Trial, node: Node) -> None:
    _flip(min((trial.cluster.deployment.data_dir(node) / "state").rglob("windows-*.seg")), FIRST_RECORD_AT)


def _first_entry(trial: Trial, node: Node) -> tuple[Path, int]:
    """A byte of the first block, or of the first entry until that is packed."""
    data = trial.cluster.deployment.data_dir(node)
    packed = sorted(data.glob("objects/lane-*/history/*"))
    return (packed[0] if packed else min((data / "state").rglob("entries-*.seg"))), FIRST_RECORD_AT


def _reports_damage(trial: Trial, node: Node) -> bool:
    return "damaged" in str(trial.cluster.ask(node, "/health").get("concerns"))


def shared_damage(trial: Trial) -> None:
    """Every replica has the same bad bit, and says so. One disk is then mended, and the rest follow."""
    first = {"slots": [{"lane": trial.group[0].group, "slot": 0}]}
    places = [_first_entry(trial, node) for node in trial.group]
    sound = {path: _byte_at(path, offset) for path, offset in places if path.suffix != ".seg"}
    with trial.logged([], "every replica is damaged"):
        for node, place in zip(trial.group, places, strict=True):
            _flip(*place)
            _flip_first_root(trial, node)
        for node in trial.group:
            trial.cluster.ask(node, "/v1/proofs", first)
            wait_until(f"{node.name} reported its damage", partial(_reports_damage, trial, node))
        trial.hold(PAST_A_SEAL_S, PAST_A_SEAL_S)
    with trial.stopped(trial.group[:1]):
        _flip_first_root(trial, trial.group[0])
    with trial.logged([], "repairing"):
        wait_until("all were mended", lambda: not any(_reports_damage(trial, node) for node in trial.group))
        trial.cluster.wait_until_ready(trial.group)
        wait_until(
            "the objects were mended",
            lambda: all(_byte_at(path, FIRST_RECORD_AT) == byte for path, byte in sound.items()),
        )


def _write_atomically(file: Path, text: str) -> None:
    draft = file.with_suffix(".draft")
    draft.write_text(text)
    draft.replace(file)


def _is_unready(trial: Trial, node: Node) -> bool:
    return trial.cluster.ask(node, "/health").get("ready") is False


def _is_back(trial: Trial, node: Node, moved: Node, misled: Node) -> bool:
    """While either of the two that are out of touch leads, the other does not get ready."""
    if trial.cluster.ask(node, "/health").get("ready"):
        return True
    leader = trial.cluster.leader(trial.group)
    return leader == misled or (leader == moved and node == misled and _is_unready(trial, node))


def _restart(trial: Trial, node: Node, moved: Node, misled: Node) -> None:
    with trial.stopped([node], "asked to stop", signal.SIGTERM):
        pass
    with trial.logged([], "starting"):
        wait_until(f"{node.name} was back", partial(_is_back, trial, node, moved, misled))


def old_address(trial: Trial) -> None:
    """The last board party has a wrong peer address for the first, which leads and still reaches it."""
    cluster, moved, misled = trial.cluster, trial.group[0], trial.group[-1]
    file = cluster.deployment.party_dir(misled) / "trust.json"
    trust = json.loads(text := file.read_text())
    [listed] = [node for node in trust["nodes"] if node["name"] == moved.name]
    listed["peer"] = f"{moved.host}:{cluster.port + CLOSED_PORT}"
    _write_atomically(file, json.dumps(trust))
    try:
        # A connection that stands is kept, so the first restart is what makes the address matter.
        for node in trial.group[:-1]:
            _restart(trial, node, moved, misled)
        for _ in trial.group:
            if (leader := cluster.leader(trial.group)) != moved:
                _restart(trial, leader, moved, misled)
        with trial.logged([], f"{misled.name} cannot dial its leader"):
            wait_until(f"{moved.name} led", lambda: cluster.leader(trial.group) == moved, NOTICE_S)
            wait_until(f"{misled.name} was not ready", partial(_is_unready, trial, misled), NOTICE_S)
            trial.hold(PAST_A_SEAL_S, PAST_A_SEAL_S)
            wait_until(f"{misled.name} was still not ready", partial(_is_unready, trial, misled), NOTICE_S)
    finally:
        _write_atomically(file, text)
    with trial.logged([], "dialling again"):
        cluster.wait_until_ready([misled])
