"""Entry and range demands about a sealed receipt, none of which an honest log may fail."""

import random
from itertools import cycle

from promisecheck.deployment import Deployment
from promisecheck.formats.codec import domain, encode_num, sha256, to64
from promisecheck.formats.merkle import WINDOW_SLOTS
from promisecheck.formats.receipt import Leaf, PublicPart
from promisecheck.record import Json

KINDS = ("entry", "range", "entry through a watch", "count")
RANGE_SIZES = (1, 2, 8, 32)
PAST_ANY_COUNT = 1 << 40
FAR_EXPIRY_MS = 1 << 50
RANGE_CHOICE = b"\2"


class Demands:
    def __init__(self, deployment: Deployment, rng: random.Random) -> None:
        self._fingerprint, self._rng, self._kinds = deployment.genesis.fingerprint, rng, cycle(KINDS)
        self._account = deployment.role("watch")[0].party
        self._key = deployment.account_key(self._account)

    def about(self, receipt: str) -> tuple[bool, Json]:
        """A demand of the next kind, and whether it goes to a watch in place of the board."""
        part, kind = PublicPart.of(receipt), next(self._kinds)
        lane, leaf = part.header.lane, Leaf.of(part.leaf)
        if kind == "range":
            count = min(self._rng.choice(RANGE_SIZES), part.slot % WINDOW_SLOTS + 1)
            return False, self._range(lane, part.slot + 1 - count, count)
        ordinal = leaf.ordinal + (PAST_ANY_COUNT if kind == "count" else 0)
        entry = {"lane": lane, "tag": to64(leaf.tag), "ordinal": ordinal}
        entry |= {"sealed_windows": part.header.window + 1}
        if kind == "entry through a watch":
            return True, entry
        return False, entry | {"receipt": receipt.rpartition(".")[0]}

    def _range(self, lane: int, first_slot: int, count: int) -> Json:
        demand = sha256(
            domain("demand") + RANGE_CHOICE + b"".join(map(encode_num, (lane, first_slot, count)))
        )
        account = encode_num(len(self._account)) + self._account.encode()
        filing = domain("filing") + self._fingerprint + demand + account + encode_num(FAR_EXPIRY_MS)
        return {
            "lane": lane,
            "first_slot": first_slot,
            "count": count,
            "account": self._account,
            "expires_at_ms": FAR_EXPIRY_MS,
            "signature": to64(self._key.sign(filing)),
        }
