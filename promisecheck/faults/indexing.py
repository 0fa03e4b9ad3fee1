"""The operator's index, and its faults. It is in no trust file, and no payment waits for it."""

import shutil
import signal

from promisecheck.deployment import Node
from promisecheck.faults.trial import Trial

INDEX_PORT = 31


def _index(trial: Trial) -> Node:
    party = trial.cluster.deployment.role("log")[0].party
    return Node("index", "index", 0, party, f"http://127.0.0.1:{trial.cluster.port + INDEX_PORT}")


def start_index(trial: Trial) -> None:
    cluster, index = trial.cluster, _index(trial)
    with trial.logged([], "starting the index"):
        cluster.command(
            cluster.deployment.party_dir(index), "init", "index", f"{index.host}:{index.ports[0]}"
        )
        cluster.upgraded.add(index)
        cluster.start([index])
        cluster.wait_until_ready([index])


def lose_index(trial: Trial) -> None:
    """Freezes it, kills it, and then kills it and deletes its data."""
    cluster, index = trial.cluster, _index(trial)
    with trial.logged([], "the index is frozen, killed and emptied"):
        cluster.send([index], signal.SIGSTOP)
        trial.hold(6, 7)
        cluster.send([index], signal.SIGCONT)
        for is_emptied in (False, True):
            trial.hold(2, 3)
            cluster.stop([index], signal.SIGKILL)
            if is_emptied:
                shutil.rmtree(cluster.deployment.data_dir(index))
            cluster.start([index])
            cluster.wait_until_ready([index])
