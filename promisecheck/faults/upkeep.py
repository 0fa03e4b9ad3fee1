"""What those who run nodes do on purpose, by the manual, while the load goes on."""

import json
import signal
import threading
from dataclasses import replace

from promisecheck.deployment import Node
from promisecheck.faultlog import NEWCOMER_NEEDED, PAUSED, ROTATING_KEY
from promisecheck.faults.cluster import RECOVERY_PATIENCE_S, Cluster
from promisecheck.faults.disks import replace_disk
from promisecheck.faults.trial import Trial

TIMEOUT = f"--timeout={RECOVERY_PATIENCE_S}"
SPARE_PORTS = 700
"""From the cluster's first port, past those of its gateways."""
_trust_lock = threading.Lock()


def rotate_key(trial: Trial) -> None:
    with trial.logged([], ROTATING_KEY):
        trial.cluster.command(trial.cluster.deployment.party_dir(trial.group[0]), "key", "rotate", TIMEOUT)
    trial.hold(3, 4)


def rotate_certificates(trial: Trial) -> None:
    """The leader is killed afterwards, so that new connections are made under the new certificates."""
    with trial.logged([], "new certificates"):
        for party in {trial.cluster.deployment.party_dir(node) for node in trial.group}:
            trial.cluster.command(party, "rotate", "certificates")
        trial.hold(2, 3)
    with trial.stopped(trial.leader_first()[:1]):
        trial.hold(0.5, 2)


def pause_log(trial: Trial) -> None:
    """The whole log is then stopped for longer than a seal's deadline, and comes back still paused."""
    cluster, log = trial.cluster, trial.cluster.deployment.role("log")
    party = cluster.deployment.party_dir(log[0])
    with trial.logged([], "pausing"):
        cluster.command(party, "pause", TIMEOUT)
    # No node is logged as out of service, so that this excuses no slash.
    with trial.logged([], PAUSED):
        trial.hold(3, 4)
        cluster.stop(log, signal.SIGKILL)
        trial.hold(33, 35)
        cluster.start(log)
        cluster.wait_until_ready(log)
        trial.hold(3, 4)
    with trial.logged([], "resuming"):
        cluster.command(party, "resume", TIMEOUT)


def replace_member(trial: Trial) -> None:
    """A new node takes a member's place, and must carry the quorum. Then the old one takes it back."""
    cluster, [old] = trial.cluster, trial.victims()
    new = _new_node(cluster, old, int(trial.label.partition("#")[2]))
    _swap(trial, old, new)
    stayers = [node for node in trial.group if node != old]
    with trial.stopped(trial.rng.sample(stayers, len(trial.group) // 2)), trial.logged([], NEWCOMER_NEEDED):
        cluster.leader([new, *stayers])
        trial.hold(6, 8)
    cluster.wait_until_ready([new, *stayers])
    _swap(trial, new, old)
    with _trust_lock:
        trust = json.loads((cluster.deployment.party_dir(old) / "trust.json").read_text())
        trust["nodes"] = [node for node in trust["nodes"] if node["name"] != new.name]
        _hand_out(cluster, json.dumps(trust))


def _new_node(cluster: Cluster, like: Node, number: int) -> Node:
    port, party = cluster.port + SPARE_PORTS + 2 * (number % 100), cluster.deployment.party_dir(like)
    name, address = f"{like.role}-{like.group}-new{number}", f"{like.host}:{port}"
    with _trust_lock:
        cluster.command(party, "init", "node", f"{name}={address}")
        _hand_out(cluster, (party / "trust.json").read_text())
    return replace(like, name=name, url=f"http://{address}", peer=f"{like.host}:{port + 1}")


def _hand_out(cluster: Cluster, trust: str) -> None:
    for path in cluster.deployment.directory.glob("parties/*/trust.json"):
        path.with_suffix(".new").write_text(trust)
        path.with_suffix(".new").replace(path)


def _swap(trial: Trial, leaving: Node, joining: Node) -> None:
    cluster, party = trial.cluster, trial.cluster.deployment.party_dir(leaving)
    with trial.logged([], f"{joining.name} takes the place of {leaving.name}"):
        cluster.start([joining])
        cluster.command(party, "member", "add", joining.name, TIMEOUT)
        cluster.command(party, "member", "remove", leaving.name, TIMEOUT)
        trial.hold(1, 2)
        cluster.stop([leaving], signal.SIGTERM)
        replace_disk(trial, leaving, None)
