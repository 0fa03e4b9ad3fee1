"""Loses transfers on their way to banks that cannot fence, and then plays the person who settles them."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from promisecheck.deployment import Deployment
from promisecheck.faultlog import STRANDED
from promisecheck.faults.cluster import Cluster, wait_until
from promisecheck.faults.trial import Trial
from promisecheck.record import Exchange, Json, Tape

RULING_AGE_S = 10
"""A ruling does nothing unless the attempt has been held this long."""
SLOWEST_TRANSFER_MS = 5000
OUTCOMES = {"not_seen": "not_executed", "executed": "executed", "rejected": "rejected"}


def forbid_fences(deployment: Deployment) -> None:
    """Has the gateways take every second bank for one that cannot fence."""
    deployment.set_bank_options(deployment.unfenced_banks, fences="false")


def strand(trial: Trial) -> None:
    lose_transfers(trial)
    rule(trial)


def lose_transfers(trial: Trial) -> None:
    """The bank freezes, and dies with transfers unread. With a gateway as the target, one dies with it."""
    bank = trial.cluster.deployment.role("bank")
    with trial.frozen(bank):
        trial.hold(1, 1.5)
        with trial.stopped(list({*bank, *trial.victims()})):
            pass


def _is_young(doubt: Json) -> bool:
    return bool(doubt["age_ms"] < SLOWEST_TRANSFER_MS)


def rule_where_needed(trial: Trial) -> None:
    """What is in doubt at a bank with fences or lasting keys is left to end by itself."""
    gateways = trial.cluster.deployment.role("gateway")
    # A killed sandbox bank forgets what it had called pending, which is listed only after the next look-up.
    with trial.logged([], "waiting for the banks"):
        at_banks = partial(trial.cluster.insist, gateways, "/v1/doubts?at_bank=1", "doubts")
        wait_until("no old payment was at a bank", lambda: all(map(_is_young, at_banks()["doubts"])))
    rule(trial, trial.cluster.deployment.unfenced_banks)


def rule(trial: Trial, banks: list[str] | None = None) -> None:
    cluster, bank = trial.cluster, trial.cluster.deployment.role("bank")
    with trial.logged([], STRANDED):
        cluster.wait_until_ready(bank + trial.group)
        trial.hold(4, 5)
        first = list_doubts(cluster)
        trial.hold(RULING_AGE_S, RULING_AGE_S + 1)
        second = list_doubts(cluster)
        doubts = [doubt for doubt in second.got["doubts"] if not banks or doubt["bank"] in banks]
        with ThreadPoolExecutor(8) as pool:
            rulings = list(pool.map(partial(_settle, cluster), doubts))
    tape = Tape(cluster.record.doubts)
    for exchange in (first, second, *rulings):
        tape.write(exchange)
    tape.close()


def list_doubts(cluster: Cluster) -> Exchange:
    gateways = cluster.deployment.role("gateway")
    listing = Exchange("doubts", "gateway", time.time(), code=200, got={"doubts": []})
    lane, slot, more = 0, 0, True
    while more:
        page = cluster.insist(gateways, f"/v1/doubts?lane={lane}&slot={slot}", "doubts")
        listing.got["doubts"] += page["doubts"]
        if more := page["more"]:
            lane, slot = page["doubts"][-1]["lane"], page["doubts"][-1]["slot"] + 1
    listing.end = time.time()
    return listing


def banks_word(cluster: Cluster, doubt: Json) -> str:
    """Asks the bank with no fence, so that only the ruling can free the payment."""
    banks = cluster.deployment.role("bank")
    if doubt["bank"] in cluster.deployment.banks_with_keys():
        path = f"/v1/banks/{doubt['bank']}/orders?reference={doubt['reference']}&attempt={doubt['attempt']}"
        return str(cluster.insist(banks, path, "status")["status"])
    enquiry = {"attempts": [{name: doubt[name] for name in ("reference", "attempt")}], "fence": False}
    path = f"/v1/banks/{doubt['bank']}/enquiries"
    return str(cluster.insist(banks, path, "results", enquiry)["results"][0]["status"])


def _settle(cluster: Cluster, doubt: Json) -> Exchange:
    word = banks_word(cluster, doubt)
    ruling = Exchange("ruling", "gateway", time.time(), sent=[doubt | {"word": word}], code=200)
    if word in OUTCOMES:
        gateways, path = cluster.deployment.role("gateway"), f"/v1/doubts/{doubt['lane']}/{doubt['slot']}"
        # A ruling on another attempt must do nothing. If this one did, the bank's record would show it.
        for attempt, outcome in ((doubt["attempt"][::-1], "executed"), (doubt["attempt"], OUTCOMES[word])):
            ruling.got = cluster.insist(gateways, path, "reference", {"attempt": attempt, "outcome": outcome})
    ruling.end = time.time()
    return ruling
