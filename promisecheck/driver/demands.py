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
ENTRY_CHOICE, RANGE_CHOICE = b"\1", b"\2"
NAMES_SEAL = 1 << 52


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

    def naming_a_seal(self, sealed_receipts: list[str]) -> Json:
        """About one receipt's account as of another's window, which may be earlier or later."""
        part = PublicPart.of(self._rng.choice(sealed_receipts))
        lane, leaf = part.header.lane, Leaf.of(part.leaf)
        headers = [PublicPart.of(receipt).header for receipt in sealed_receipts]
        seal = self._rng.choice([header.window for header in headers if header.lane == lane])
        ordinal = leaf.ordinal + self._rng.choice([0, PAST_ANY_COUNT])
        numbers = encode_num(ordinal) + encode_num(NAMES_SEAL + seal + 1)
        asked: Json = {"lane": lane, "tag": to64(leaf.tag), "ordinal": ordinal, "seal": seal}
        return asked | self._signed(ENTRY_CHOICE + encode_num(lane) + leaf.tag + numbers)

    def _range(self, lane: int, first_slot: int, count: int) -> Json:
        encoded = RANGE_CHOICE + b"".join(map(encode_num, (lane, first_slot, count)))
        return {"lane": lane, "first_slot": first_slot, "count": count} | self._signed(encoded)

    def _signed(self, encoded: bytes) -> Json:
        demand = sha256(domain("demand") + encoded)
        account = encode_num(len(self._account)) + self._account.encode()
        filing = domain("filing") + self._fingerprint + demand + account + encode_num(FAR_EXPIRY_MS)
        return {
            "account": self._account,
            "expires_at_ms": FAR_EXPIRY_MS,
            "signature": to64(self._key.sign(filing)),
        }
