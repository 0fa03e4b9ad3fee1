"""Moves a cluster of an older release to this one by the manual, and uses what the older one saved."""

import json
import shutil
import signal
import subprocess
import time
from itertools import product
from pathlib import Path

from promisecheck.deployment import Node
from promisecheck.faultlog import SWITCHING, UPGRADED, UPGRADING, Fault
from promisecheck.faults.cluster import Cluster
from promisecheck.faults.stranding import banks_word, list_doubts, lose_transfers
from promisecheck.faults.trial import Trial
from promisecheck.faults.upkeep import TIMEOUT
from promisecheck.record import Exchange, Json, Run, Tape

LEVELS_RISE_S = 10
"""A leader raises its group's level within seconds of the last member's upgrade."""
SETTLING_S = 10
"""By then the gateways have settled every doubt that needs no person."""
SAVED_DECISIONS = 20
PAPERS = ("receipts.jsonl", "proofs.jsonl", "statement.json")


def _run(cluster: Cluster, launcher: Path, *words: str, save_as: str = "output", **notes: object) -> None:
    """Runs a command in the cluster's directory, and records how it ended."""
    directory, age = cluster.deployment.directory, "new" if launcher == cluster.launcher else "old"
    shown = " ".join(word for word in words if not word.startswith("--passbook"))
    command = Exchange(f"{age} tallyway {shown}", "command", time.time())
    done = subprocess.run(
        [str(launcher), *words, f"--dir={directory}"],
        cwd=directory,
        capture_output=True,
        text=True,
        check=False,
    )
    (directory / save_as).write_text(done.stdout)
    command.end, command.code, command.error = time.time(), done.returncode, done.stderr[-500:]
    command.got = dict(notes) | ({"output": done.stdout} if "--json" in words else {})
    tape = Tape(cluster.record.commands)
    tape.write(command)
    tape.close()


def _save_papers(cluster: Cluster, launcher: Path, prefix: str) -> None:
    """The old release's decisions and passbook are used each time."""
    passbook = Run.load(cluster.record).passbooks[0][0]["passbook"]
    _run(cluster, launcher, "decide", "decisions.jsonl", save_as=f"{prefix}-receipts.jsonl")
    _run(cluster, launcher, "prove", "before-receipts.jsonl", save_as=f"{prefix}-proofs.jsonl")
    _run(cluster, launcher, "statement", f"--passbook={passbook}", f"--out={prefix}-statement.json")


def keep_papers(trial: Trial) -> None:
    """The old release saves receipts, proofs, a statement and an audit, and has payments in doubt."""
    cluster = trial.cluster
    decision = {"worker": "w", "kind": "pay", "amount_minor": 1, "currency": "EUR", "account": "SAVED"}
    decision |= {"bank": cluster.deployment.banks[0]}
    lines = (json.dumps(decision | {"id": f"saved-{number}"}) + "\n" for number in range(SAVED_DECISIONS))
    (cluster.deployment.directory / "decisions.jsonl").write_text("".join(lines))
    with trial.logged([], "saving papers"):
        _save_papers(cluster, cluster.first_launcher, "before")
        _run(cluster, cluster.first_launcher, "board", "audit", "--state=audit")
    lose_transfers(trial)
    with trial.logged([], "settling"):
        cluster.wait_until_ready(cluster.deployment.role("bank"))
        trial.hold(SETTLING_S, SETTLING_S)
    listing, tape = list_doubts(cluster), Tape(cluster.record.doubts)
    listing.got["doubts"] = [d for d in listing.got["doubts"] if _is_lost(cluster, d)]
    tape.write(listing)
    tape.close()


def _is_lost(cluster: Cluster, doubt: Json) -> bool:
    return doubt["bank"] in cluster.deployment.unfenced_banks and banks_word(cluster, doubt) == "not_seen"


def _one_at_a_time(trial: Trial, nodes: list[Node]) -> None:
    """Upgrades those of the nodes that are still old, in an order drawn from the seed."""
    cluster = trial.cluster
    old = [node for node in nodes if node not in cluster.upgraded]
    for node in trial.rng.sample(old, len(old)):
        with trial.stopped([node], UPGRADING, signal.SIGTERM):
            cluster.upgraded.add(node)
        with trial.logged([], "starting"):
            cluster.wait_until_ready([node])


def _switch(trial: Trial) -> None:
    """Pauses the log, and moves it, the ledger and the gateways to this release together."""
    cluster, deployment = trial.cluster, trial.cluster.deployment
    logs, payers = deployment.role("log"), deployment.role("gateway", "ledger")
    operator = deployment.party_dir(logs[0])
    payments = deployment.party_dir(deployment.role("gateway")[0])
    shutil.copy(payments / "keys" / "gateway.token", operator / "keys")
    # No log node is logged as out of service, so that this excuses no slash.
    with trial.logged([], SWITCHING):
        cluster.command(operator, "pause", TIMEOUT)
        with trial.logged(payers, "asked to stop"):
            cluster.stop(logs + deployment.role("gateway"), signal.SIGTERM)
            cluster.stop(deployment.role("ledger"), signal.SIGTERM)
            cluster.upgraded.update(logs + payers)
            cluster.start(logs + payers)
            cluster.wait_until_ready(logs + payers)
        cluster.command(operator, "resume", TIMEOUT)


def upgrade_half(trial: Trial) -> None:
    """A bare majority of the board's nodes, or one fewer."""
    board = trial.cluster.deployment.role("board")
    _one_at_a_time(trial, trial.rng.sample(board, len(board) // 2 + trial.rng.randrange(2)))


def upgrade(trial: Trial) -> None:
    """Board nodes and watches go last, as other parties' may."""
    cluster, deployment = trial.cluster, trial.cluster.deployment
    _switch(trial)
    _one_at_a_time(trial, deployment.nodes)
    with trial.logged([], "raising levels"):
        trial.hold(LEVELS_RISE_S, LEVELS_RISE_S)
    Fault(time.time(), time.time(), trial.label, (), UPGRADED).append_to(trial.fault_log)
    cluster.record.old_release.unlink()


def use_founding_trust(trial: Trial) -> None:
    """After amendments, the founding trust file is enough, and no release calls a short list complete."""
    cluster, trust = trial.cluster, f"--trust={trial.cluster.record.founding / 'trust.json'}"
    passbook = f"--passbook={Run.load(cluster.record).passbooks[0][0]['passbook']}"
    with trial.logged([], "using papers"):
        _run(cluster, cluster.launcher, "statement", passbook, trust, "--json", "--out=grown-statement.json")
        _run(cluster, cluster.launcher, "decide", "decisions.jsonl", trust, save_as="grown-receipts.jsonl")
        _run(cluster, cluster.launcher, "prove", "before-receipts.jsonl", trust, save_as="grown-proofs.jsonl")
        for prefix, paper in product(("before", "grown"), PAPERS):
            _run(cluster, cluster.launcher, "verify", f"{prefix}-{paper}", trust)
            _run(cluster, cluster.launcher, "verify", f"{prefix}-{paper}")
        _run(cluster, cluster.launcher, "board", "audit", "--state=audit")
        if cluster.first_launcher != cluster.launcher:
            _run(cluster, cluster.first_launcher, "statement", passbook, trust, "--json", may_fail=True)


def use_papers(trial: Trial) -> None:
    """This release verifies all that the old one saved, and the old commands still work."""
    cluster = trial.cluster
    with trial.logged([], "using papers"):
        _save_papers(cluster, cluster.launcher, "new")
        _save_papers(cluster, cluster.first_launcher, "old")
        for prefix in ("before", "old", "new"):
            for paper in PAPERS:
                _run(cluster, cluster.launcher, "verify", f"{prefix}-{paper}")
        _run(cluster, cluster.launcher, "board", "audit", "--state=audit")
        for node in cluster.deployment.role("board"):
            _run(cluster, cluster.launcher, "board", "audit", f"--node={node.name}")
