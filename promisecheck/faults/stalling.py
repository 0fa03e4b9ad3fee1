"""The faults whose stalls docs/faults.md defines. Each lasts a fixed time, so that trials compare."""

import signal
import time

from promisecheck.deployment import Deployment, Node
from promisecheck.faults.isolation import Isolation
from promisecheck.faults.slow_disks import slowed
from promisecheck.faults.trial import Trial

SITES = 3
ONE_WAY_BETWEEN_SITES_MS = 15
LOST_S = 4
SLOW_S = 7
SLOW_SYNC_MS = 400
SLOW_LINK_MS = 200
RUNNING_S, STARVED_S = 0.01, 0.09


def sites(deployment: Deployment) -> list[list[Node]]:
    """Each role's nodes are dealt to the sites in turn. The engine and the banks are near to all."""
    roles = [deployment.role(role) for role in ("board", "log", "ledger", "gateway", "watch")]
    return [[node for nodes in roles for node in nodes[site::SITES]] for site in range(SITES)]


def spread_over_sites(deployment: Deployment, net: Isolation) -> None:
    each = sites(deployment)
    pairs = [(one, other) for one in each for other in each if one != other]
    net.delay([rule for pair in pairs for rule in net.packets(*pair)], ONE_WAY_BETWEEN_SITES_MS)


def suspend(trial: Trial) -> None:
    with trial.frozen(trial.victims()):
        time.sleep(LOST_S)


def crash(trial: Trial) -> None:
    """Killed, and started again at once. The banks are no part of the deployment."""
    with trial.stopped([node for node in trial.victims() if node.role != "bank"]):
        pass


def _site_of(trial: Trial) -> list[Node]:
    [victim] = trial.victims()
    return next(site for site in sites(trial.cluster.deployment) if victim in site)


def cut_site(trial: Trial) -> None:
    """Cut off from everything, the engine and the banks included."""
    site = _site_of(trial)
    with trial.partitioned(site, trial.isolation.around(site)):
        time.sleep(LOST_S)


def split_site(trial: Trial) -> None:
    """Cut off from the other sites only, so its nodes still answer the engine."""
    with trial.partitioned(_site_of(trial)):
        time.sleep(LOST_S)


def slow_disk(trial: Trial) -> None:
    [victim] = trial.victims()
    with trial.logged([], f"a slow disk on {victim.name}"), slowed(trial, victim, SLOW_SYNC_MS):
        time.sleep(SLOW_S)


def slow_processor(trial: Trial) -> None:
    """It runs for a tenth of the time, as under a processor quota."""
    victims, until = trial.victims(), time.monotonic() + SLOW_S
    with trial.logged([], f"a slow processor on {victims[0].name}"):
        while time.monotonic() < until:
            trial.cluster.send(victims, signal.SIGSTOP)
            time.sleep(STARVED_S)
            trial.cluster.send(victims, signal.SIGCONT)
            time.sleep(RUNNING_S)


def slow_link(trial: Trial) -> None:
    """All that it sends is late, and all that it is sent is prompt."""
    victims, net = trial.victims(), trial.isolation
    sent = net.packets(victims, trial.others(victims)) + net.client_answers(victims)
    with trial.logged([], f"a slow link from {victims[0].name}"), net.delaying(sent, SLOW_LINK_MS):
        time.sleep(SLOW_S)
