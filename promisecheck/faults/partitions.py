"""Faults of the network. Packets are dropped silently, as by a dead switch."""

from promisecheck.faults.trial import REPLICATED, Trial


def cut(trial: Trial) -> None:
    """Cut off from everything, clients included."""
    victims = trial.victims()
    with trial.partitioned(victims, trial.isolation.around(victims)):
        trial.hold(2, 7)


def split(trial: Trial) -> None:
    """The leader and the largest minority, with a gateway and a watch, on the small side."""
    deployment = trial.cluster.deployment
    numbers = sorted({(node.role, node.group) for node in trial.group if node.role in REPLICATED})
    groups = [trial.leader_first(deployment.group(role, number)) for role, number in numbers]
    small_side = [node for group in groups for node in group[: len(group) // 2]]
    small_side += [trial.rng.choice(deployment.role(role)) for role in ("gateway", "watch")]
    with trial.partitioned(small_side):
        trial.hold(3, 9)


def deaf(trial: Trial) -> None:
    victims = trial.victims()
    with trial.partitioned(victims, trial.isolation.packets(trial.others(victims), victims)):
        trial.hold(2, 7)


def mute(trial: Trial) -> None:
    victims = trial.victims()
    with trial.partitioned(victims, trial.isolation.packets(victims, trial.others(victims))):
        trial.hold(2, 7)


def unreachable(trial: Trial) -> None:
    """It can call the other nodes, and they cannot call it."""
    victims = trial.victims()
    with trial.partitioned(victims, trial.isolation.calls(trial.others(victims), victims)):
        trial.hold(4, 8)


def no_board(trial: Trial) -> None:
    """Cut off from the board alone: a whole lane for just under the 10 s allowed, one node for longer."""
    victims, board, net = trial.victims(), trial.cluster.deployment.role("board"), trial.isolation
    with trial.partitioned(victims, net.packets(victims, board) + net.packets(board, victims)):
        trial.hold(*((9, 9.5) if victims == trial.group else (32, 35)))
