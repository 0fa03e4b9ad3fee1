"""A freeze of one bank, and what that bank executed while it stood."""

import time

from promisecheck.driver.observer import TRANSFER_COUNT
from promisecheck.faultlog import AGELESS
from promisecheck.faults.cluster import wait_until
from promisecheck.faults.trial import Trial
from promisecheck.record import Exchange


def long_freeze(trial: Trial) -> None:
    freeze(trial, 45, AGELESS)


def freeze(trial: Trial, least_s: float = 12, note: str = "its payments are frozen") -> None:
    cluster, deployment = trial.cluster, trial.cluster.deployment
    name, banks = trial.rng.choice(deployment.banks), deployment.role("bank")
    with trial.logged([name], note):
        start, order = time.time(), {"reason": trial.label, "bank": name}
        answer = cluster.insist(deployment.role("log"), "/v1/freezes", "id", order)
        in_force = time.time()
        page = cluster.insist(banks, TRANSFER_COUNT, "next")
        trial.hold(least_s, least_s + 3)
        end = cluster.insist(banks, TRANSFER_COUNT, "next")["next"]
        paid: list[str] = []
        while page["next"] < end:
            page = cluster.insist(banks, f"/v1/transfers?from={page['next']}", "transfers")
            paid += [each["reference"] for each in page["transfers"] if each["bank"] == name]
        trial.note(Exchange("freeze", name, start, in_force, got=answer | {"paid": paid}))
        wait_until(
            "the freeze was lifted", lambda: cluster.succeeds(deployment.directory, "unfreeze", answer["id"])
        )
