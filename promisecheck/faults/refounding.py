"""Reinstalls every lane or every shard from its first pack, and later puts the true disks back."""

import shutil
from pathlib import Path

from promisecheck.deployment import Deployment, Node
from promisecheck.faultlog import REFOUNDED
from promisecheck.faults.disks import replace_disk
from promisecheck.faults.trial import Trial


def _first_disk(deployment: Deployment, node: Node) -> Path:
    return deployment.directory / "first-disks" / node.name


def keep_first_disks(deployment: Deployment) -> None:
    """Before any node has started, while each still has its founder's mark."""
    for node in deployment.role("log", "ledger"):
        shutil.copytree(deployment.data_dir(node), _first_disk(deployment, node))


def refound(trial: Trial) -> None:
    cluster, deployment = trial.cluster, trial.cluster.deployment
    nodes = deployment.role(trial.role)
    with trial.stopped(nodes, "reinstalled"):
        for node in nodes:
            shutil.move(deployment.data_dir(node), trial.scratch / node.name)
            shutil.copytree(_first_disk(deployment, node), deployment.data_dir(node))
    with trial.logged(nodes, REFOUNDED):
        for number in {node.group for node in nodes}:
            cluster.leader(deployment.group(trial.role, number))
        trial.hold(8, 9)
    with trial.stopped(nodes, "given their own disks back"):
        for node in nodes:
            replace_disk(trial, node, trial.scratch / node.name)
