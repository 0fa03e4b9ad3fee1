"""A bank's own terms: its rate limit, and the account that funds it. A payday file meets that limit."""

import time
from collections.abc import Callable

from promisecheck.deployment import Deployment
from promisecheck.driver.errands import CASH_OUT, FILE, RUSH, Errand
from promisecheck.faultlog import AGELESS, PAYDAY, RUSHING, UNFUNDED
from promisecheck.faults.keyed import set_terms, use_keys
from promisecheck.faults.trial import Trial
from promisecheck.record import Exchange, Run

FILE_S = 45
"""How long the bank needs for the file, beside the ordinary load."""
CASH_OUTS_A_SECOND = 10
RUSH_S = 15
UNFUNDED_S = 35
"""Past the 28 s after which the leader takes up the payouts of the other log nodes."""


def limit_for(rate: int, banks: list[str]) -> int:
    """Requests a second: twice the bank's share of the load, and room for a file at any rate."""
    return 2 * rate // len(banks) + 120


def limit_last_bank(deployment: Deployment, told: int) -> None:
    """Tells the gateways of a limit, at a bank that takes one transfer a request."""
    use_keys(deployment, deployment.banks[-1:], requests_per_second=str(told))


def payday(cash_outs_as: str) -> Callable[[Trial], None]:
    """Cash-outs come while a file waits for the limited bank. Later they alone exceed its limit."""

    def fault(trial: Trial) -> None:
        banks, rate = trial.cluster.deployment.banks, Run.load(trial.cluster.record).rate
        bank, limit, orders = banks[-1], limit_for(rate, banks), trial.cluster.record.errands
        payouts = FILE_S * (limit - rate // len(banks) - CASH_OUTS_A_SECOND)
        with trial.logged([bank], PAYDAY):
            Errand(FILE, [bank], payouts).order(orders)
            Errand(CASH_OUT, [bank], CASH_OUTS_A_SECOND * FILE_S // 2, FILE_S / 2, cash_outs_as).order(orders)
            _count_requests(trial, bank, limit, FILE_S / 2 + 5)
        with trial.logged([bank], RUSHING):
            Errand(RUSH, [bank], 2 * limit * RUSH_S, RUSH_S, "instant").order(orders)
            _count_requests(trial, bank, limit, RUSH_S)
        with trial.logged([bank], "draining"):
            _count_requests(trial, bank, limit, FILE_S + RUSH_S)

    return fault


def long_queue(trial: Trial) -> None:
    """A file that takes the limited bank three times the age limit."""
    banks, rate = trial.cluster.deployment.banks, Run.load(trial.cluster.record).rate
    with trial.logged(banks[-1:], AGELESS):
        payouts = FILE_S * (limit_for(rate, banks) - rate // len(banks))
        Errand(FILE, banks[-1:], payouts).order(trial.cluster.record.errands)
        trial.hold(FILE_S, FILE_S)


def _count_requests(trial: Trial, bank: str, limit: int, seconds: float) -> None:
    """The bank itself refuses nothing, so only the gateways keep to the limit."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        start, counts = time.time(), set_terms(trial, bank, {})
        trial.note(Exchange("requests", bank, start, time.time(), got=counts | {"limit": limit}))
        trial.hold(0.5, 0.5)


def unfunded(trial: Trial) -> None:
    cluster, bank = trial.cluster, trial.rng.choice(trial.cluster.deployment.banks)
    set_terms(trial, bank, {"funded": False})
    with trial.logged([bank], UNFUNDED):
        trial.hold(UNFUNDED_S, UNFUNDED_S + 2)
        trial.note(Exchange("status", bank, time.time(), time.time(), got={"text": cluster.status()}))
    set_terms(trial, bank, {})
