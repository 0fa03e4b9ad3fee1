"""Disks that are slow and not dead. They excuse no late seal, so they are logged as no outage."""

import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from promisecheck.deployment import Node
from promisecheck.faults.cluster import StuckError
from promisecheck.faults.trial import Trial

SYNC_DELAYS_MS = (400, 1000, 2000)
PAST_A_SEAL_S = 33
SYNCS = "fsync,fdatasync"


@contextmanager
def slowed(trial: Trial, node: Node, delay_ms: int) -> Iterator[None]:
    """Every sync of the node's present threads takes this much longer. It needs `strace`."""
    threads = Path(f"/proc/{trial.cluster.pid(node)}/task").iterdir()
    # Tracing stops a thread at each of its calls, so those that serve the network are left alone.
    tracer = subprocess.Popen(
        [
            *("strace", "-qq", "-o", "/dev/null", f"--trace={SYNCS}"),
            f"--inject={SYNCS}:delay_enter={delay_ms}ms",
            *(f"--attach={thread.name}" for thread in threads if _may_sync(thread)),
        ]
    )
    try:
        trial.hold(0.5, 0.5)
        if tracer.poll() is not None:
            raise StuckError(f"strace could not attach to {node.name}")
        yield
    finally:
        tracer.kill()
        tracer.wait()


def _may_sync(thread: Path) -> bool:
    storage = ("raft-", "rocksdb", "log-", "ledger-", "journal-", "store-", "witness-", "seal-")
    try:
        return (thread / "comm").read_text().startswith(storage)
    except OSError:
        return False


def slow_election(trial: Trial) -> None:
    """So many followers are slow that no quorum is quick without the leader, which then dies."""
    leader, *followers = trial.leader_first()
    quick_ones_allowed = len(trial.group) // 2
    slow = followers[: trial.rng.randint(len(followers) - quick_ones_allowed, len(followers))]
    delay_ms = trial.rng.choice(SYNC_DELAYS_MS)
    names = ", ".join(node.name for node in slow)
    with trial.logged([], f"syncs of {delay_ms} ms on {names}"), ExitStack() as disks:
        for node in slow:
            disks.enter_context(slowed(trial, node, delay_ms))
        trial.hold(2, 8)
        with trial.stopped([leader]):
            trial.cluster.leader(followers)
            trial.hold(PAST_A_SEAL_S, PAST_A_SEAL_S)
