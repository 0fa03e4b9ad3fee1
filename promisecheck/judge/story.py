"""All that the record says of one decision."""

from dataclasses import dataclass

from promisecheck.formats.receipt import Decision

TRANSFER_FIELDS = ("id", "kind", "amount_minor", "currency", "bank", "account")


def transfer_digest(fields: Decision) -> int:
    return hash(tuple(fields[name] for name in TRANSFER_FIELDS))


@dataclass(slots=True)
class Story:
    due: float
    transfer: int
    """The digest of the transfer that the decision asks for."""
    bank: str
    is_pay: bool
    closed: bool
    kept: bool = False
    """Its receipt was kept back on purpose, so its wait means nothing."""
    asked_at: float = float("inf")
    """When it first went to the log."""
    issued_at: float = 0.0
    receipt: int | None = None
    lane: int = -1
    slot: int = -1
    presented: bool = False
    """Its receipt was sent to be paid or cancelled."""
    may_be_paid: bool = False
    """A request to pay it was answered `executed` or `in_doubt`, or not at all."""
    cancel_sent: bool = False
    cancel_met_doubt: bool = False
    """A cancellation of it was answered `in_doubt`."""
    left_cancelled: bool = False
    """It was cancelled in doubt at a bank with keys, and ended on the list for a person."""
    executed_answers: int = 0
    paid_at: float | None = None
    """When a gateway first said that the bank had it."""
    never_at: float | None = None
    """When a gateway first said that it never was and never will be executed."""
    rejected: bool = False
    in_flight: bool = False
    """A gateway was lost with this payment in hand."""
    transfers: int = 0
    is_payout: bool = False
    """The log acknowledged it as a payout, and so owes it an outcome."""
    payout_at: float | None = None
    """When it first did."""
    fed: str = ""
    """Its last outcome in the feed."""
    refused: bool = False
    """The log refused it, because its bank was retired."""
    errand: str = ""
    number: int = -1
    """Its transfer's place in the banks' list."""
    returned_from: float | None = None
    """When it was first asked that its money come back."""
