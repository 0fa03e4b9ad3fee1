"""One lane's page of a worker's statement."""

from dataclasses import dataclass

from promisecheck.formats.board import Certificate, Genesis, WindowRecord
from promisecheck.formats.codec import Reader, check_signature, domain, require
from promisecheck.formats.merkle import CountProof, WindowProof
from promisecheck.formats.receipt import Body, Decision, Leaf, Passbook

OUTCOMES = ("unknown", "not_sent", "at_bank", "in_doubt", "paid", "rejected", "cancelled", "returned")


@dataclass(frozen=True)
class StatementPage:
    """A page whose every proof holds. Whether it is whole is the caller's question."""

    certificate: Certificate
    lane: int
    counted_window: int | None
    count: int
    entries: list[tuple[Leaf, Decision]]

    @staticmethod
    def read(r: Reader, genesis: Genesis, passbook: Passbook) -> "StatementPage":
        certificate, lane = Certificate.read(r).verified(genesis), r.num()

        def read_record() -> WindowRecord:
            record = WindowRecord.read_proven(r, certificate)
            require(record.reserved.lane == lane, "a window is of another lane")
            return record

        def read_count(_: Reader) -> tuple[int, int]:
            record, proof = read_record(), CountProof.read(r)
            require(proof.tag == passbook.tag, "the count is of another account")
            require(proof.root() == record.counts_root, "the count is not under the seal")
            return record.reserved.window, proof.count()

        def read_entry(_: Reader) -> tuple[Leaf, Decision]:
            record, proof, body = read_record(), WindowProof.read(r), Body.read(r)
            require(len(proof.leaves) == 1 and proof.root(record.used) == record.root, "an entry is unproven")
            leaf = Leaf.of(proof.leaves[0][1])
            require(leaf.tag == passbook.tag, "an entry is of another account")
            return leaf, body.open(passbook.body_key(body.salt), leaf)

        window, count = r.maybe(read_count) or (None, 0)
        return StatementPage(certificate, lane, window, count, r.many(read_entry))


def _check_word(r: Reader, start: int, name: str, log_id: bytes, key: bytes) -> None:
    message = domain(name) + log_id + r.since(start)
    check_signature(key, r.signature(), message, f"a watch's {name}")


def _read_outcome(r: Reader) -> str:
    """One past the last outcome means that a part came back, and the amount follows."""
    kind = r.u8()
    if kind < len(OUTCOMES):
        return OUTCOMES[kind]
    require(kind == len(OUTCOMES) and r.num() > 0, "an outcome is malformed")
    return "partly returned"


def _read_pinning(r: Reader, genesis: Genesis, watch_key: bytes) -> None:
    signer, start = r.hash(), r.at
    require(r.hash() == watch_key, "another watch is pinned")
    r.num()
    _check_word(r, start, "pinning", genesis.fingerprint, signer)


@dataclass(frozen=True)
class Census:
    watch_key: bytes
    lane: int
    tag: bytes
    windows: int
    leaves: int
    misnumbered: int

    @staticmethod
    def read_signed(r: Reader, genesis: Genesis) -> "Census":
        key, start = r.hash(), r.at
        census = Census(key, r.num(), r.hash(), r.num(), r.num(), r.num())
        _check_word(r, start, "census", genesis.log_id(census.lane), key)
        return census


@dataclass(frozen=True)
class Outcomes:
    watch_key: bytes
    lane: int
    by_leaf_hash: dict[bytes, str]

    @staticmethod
    def read_signed(r: Reader, genesis: Genesis) -> "Outcomes":
        key, start = r.hash(), r.at
        lane, _height, _time_ms = r.num(), r.num(), r.num()
        outcomes = Outcomes(key, lane, dict(r.many(lambda _: (r.hash(), _read_outcome(r)))))
        r.maybe(lambda _: _read_pinning(r, genesis, key))
        _check_word(r, start, "outcomes", genesis.log_id(lane), key)
        return outcomes
