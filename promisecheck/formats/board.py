"""The genesis, and what the board certifies under it."""

import base64
import zlib
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from enum import IntEnum

from promisecheck.formats.codec import (
    VERSION,
    InvalidError,
    Reader,
    check_signature,
    domain,
    encode_num,
    parse,
    require,
    sha256,
)
from promisecheck.formats.merkle import leaf_hash, root_from_path

QUORUM = 4
SEAT_QUORUM = 5
AMENDED = 128
"""Added to the standing's byte."""
Seats = tuple[tuple[str, bytes], ...]
Votes = list[tuple[int, bytes]]


def takes(added_lane: int, word: int) -> bool:
    z = (word + added_lane * 0x9E3779B97F4A7C15) % 2**64
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    z = (z ^ z >> 27) * 0x94D049BB133111EB % 2**64
    return (z ^ z >> 31) % (added_lane + 1) == 0


def _read_votes(reader: Reader) -> Votes:
    return reader.many(lambda r: (r.num(), r.signature()))


def _check_votes(seats: Seats, votes: Votes, least: int, message: bytes, what: str) -> None:
    signers = [seat for seat, _ in votes]
    require(len(signers) >= least and signers == sorted(set(signers)), f"too few parties signed {what}")
    for seat, signature in votes:
        check_signature(seats[seat][1], signature, message, what)


@dataclass(frozen=True)
class Genesis:
    fingerprint: bytes
    parties: Seats
    lanes: int
    seal_ms: int
    demand_ms: int

    @staticmethod
    def read(reader: Reader) -> "Genesis":
        parties = tuple(reader.many(lambda r: (r.text(), r.hash())))
        reader.many(lambda r: (r.text(), r.hash(), r.num()))
        _operator, _key, _minimum_bond = reader.text(), reader.hash(), reader.num()
        lanes, _shards, seal_ms, _margin, demand_ms, _blocks, _withdrawal = (reader.num() for _ in range(7))
        reader.hash()
        return Genesis(sha256(domain("genesis") + reader.since(0)), parties, lanes, seal_ms, demand_ms)

    def log_id(self, lane: int) -> bytes:
        return sha256(domain("log_id") + self.fingerprint + encode_num(lane))

    def lanes_of(self, decision_id: str, lanes: int) -> list[int]:
        """The id's founding lane, and each added lane that takes it."""
        digest = sha256(domain("id") + decision_id.encode())
        added = (lane for lane in range(self.lanes, lanes) if takes(lane, int.from_bytes(digest[8:16])))
        return [int.from_bytes(digest[-4:]) % self.lanes, *added]

    def reference(self, lane: int, slot: int) -> str:
        return f"TW{self.fingerprint[:3].hex().upper()}-{lane}-{slot}"

    def open_checkpoint(self, lane: int, note: str, seatings: Iterable[Seats]) -> tuple[int, bytes]:
        """The size and root of a C2SP checkpoint that four parties of one seating signed."""
        text, _, signatures = note.partition("\n\n")
        origin, size, root = text.split("\n")
        require(origin == f"tallyway/{self.log_id(lane).hex()}", "the checkpoint is of another log")
        signed = [line.split(" ")[1:] for line in signatures.splitlines()]
        require(len({name for name, _ in signed}) >= QUORUM, "the checkpoint has too few signatures")
        for keys in map(dict, seatings):
            with suppress(InvalidError, KeyError):
                for name, signature in signed:
                    check_signature(keys[name], base64.b64decode(signature)[4:], f"{text}\n".encode(), name)
                return int(size), base64.b64decode(root)
        raise InvalidError("a signature of a checkpoint is wrong")


@dataclass(frozen=True)
class Head:
    size: int
    root: bytes

    @staticmethod
    def read(reader: Reader) -> "Head":
        return Head(reader.num(), reader.hash())

    def check_holds(self, fields: bytes, index: int, path: list[bytes]) -> None:
        root = root_from_path(leaf_hash(VERSION + fields), index, self.size, path)
        require(root == self.root, "a record is not under the certificate")


@dataclass(frozen=True)
class ReservedWindow:
    lane: int
    window: int
    block: bytes
    key: bytes
    bond_number: int
    reserved_at_ms: int
    deadline_ms: int

    @staticmethod
    def read(r: Reader) -> "ReservedWindow":
        return ReservedWindow(r.num(), r.num(), r.hash(), r.hash(), r.num(), r.num(), r.num())


@dataclass(frozen=True)
class LaneStatus:
    open: list[ReservedWindow]
    records: Head
    log_root: bytes
    counts_root: bytes
    decisions: int

    @staticmethod
    def read(r: Reader) -> "LaneStatus":
        return LaneStatus(r.many(ReservedWindow.read), Head.read(r), r.hash(), r.hash(), r.num())


class Change(IntEnum):
    """The amendments that a status repeats."""

    ADD_LANES = 2
    ADD_SHARDS = 3
    REPLACE_PARTY = 4
    USE_SHARDS = 6


@dataclass(frozen=True)
class Milestone:
    serial: int
    change: Change
    number: int
    """The new total, or the seat."""
    party: tuple[str, bytes] | None
    amendment: bytes
    votes: Votes
    height: int
    first_windows: list[int]

    @staticmethod
    def read(r: Reader) -> "Milestone":
        start = r.at
        serial, _least_height, change, number = r.num(), r.num(), Change(r.u8()), r.num()
        party = (r.text(), r.hash()) if change == Change.REPLACE_PARTY else None
        _listing = r.hash()
        return Milestone(
            serial, change, number, party, r.since(start), _read_votes(r), r.num(), r.many(Reader.num)
        )


@dataclass(frozen=True)
class Certificate:
    height: int
    block: bytes
    time_ms: int
    lanes: list[LaneStatus]
    convictions: Head
    status_bytes: bytes
    signatures: Votes
    amendments: int
    milestones: list[Milestone]

    @staticmethod
    def read(r: Reader) -> "Certificate":
        start = r.at
        height, block, time_ms = r.num(), r.hash(), r.num()
        _utc, standing, _bond_number, _bond, _balances = r.num(), r.u8(), r.num(), r.num(), r.hash()
        r.many(lambda keys: (keys.hash(), keys.many(Reader.num)))
        lanes, convictions = r.many(LaneStatus.read), Head.read(r)
        _notices, _open_demands = Head.read(r), r.num()
        amended = (Head.read(r).size, r.many(Milestone.read)) if standing & AMENDED else (0, [])
        return Certificate(
            height, block, time_ms, lanes, convictions, r.since(start), _read_votes(r), *amended
        )

    def seatings(self, genesis: Genesis) -> list[Seats]:
        """Who has sat, from the founding to this status. Five of each seating signed for the next."""
        seatings, serials = [genesis.parties], [step.serial for step in self.milestones]
        require(serials == sorted(set(serials)), "amendments are out of order")
        for step in self.milestones:
            if step.party and step.height < self.height:
                seats, message = seatings[-1], domain("amendment") + genesis.fingerprint + step.amendment
                _check_votes(seats, step.votes, SEAT_QUORUM, message, "a change of seats")
                seatings.append((*seats[: step.number], step.party, *seats[step.number + 1 :]))
        return seatings

    def verified(self, genesis: Genesis) -> "Certificate":
        message = domain("status") + genesis.fingerprint + self.status_bytes
        _check_votes(self.seatings(genesis)[-1], self.signatures, QUORUM, message, "a certificate")
        return self


@dataclass(frozen=True)
class WindowRecord:
    reserved: ReservedWindow
    used: int
    root: bytes
    counts_root: bytes
    sealed_at_ms: int
    sealed_utc_ms: int
    fields: bytes

    @staticmethod
    def read_proven(r: Reader, certificate: Certificate) -> "WindowRecord":
        """Reads a Proven<WindowRecord>, and checks it under the certificate."""
        start = r.at
        record = WindowRecord(
            ReservedWindow.read(r), r.num(), r.hash(), r.hash(), r.num(), r.num(), r.since(start)
        )
        index, path = r.num(), r.many(Reader.hash)
        require(index == record.reserved.window, "a window's record is out of place")
        certificate.lanes[record.reserved.lane].records.check_holds(record.fields, index, path)
        return record


@dataclass(frozen=True)
class Block:
    height: int
    previous: bytes
    time_ms: int
    hash: bytes
    size: int
    packed: bytes

    @staticmethod
    def of(raw: bytes) -> "Block":
        def read(r: Reader) -> Block:
            height, previous, time_ms = r.num(), r.hash(), r.num()
            _utc, _random, _kind, _count = r.num(), r.hash(), r.u8(), r.num()
            return Block(height, previous, time_ms, sha256(domain("block") + raw), len(raw), r.blob())

        # The block that raises the level of the rules has that level for its version.
        return parse(b"\x01" + raw[1:] if b"\x02" <= raw[:1] <= b"\x06" else raw, read)

    def items(self) -> bytes:
        return zlib.decompressobj(-zlib.MAX_WBITS).decompress(self.packed)


@dataclass(frozen=True)
class Vouch:
    lane: int
    window: int
    root: bytes
    counts_root: bytes
    excluded: list[tuple[int, int]]

    @staticmethod
    def read_signed(r: Reader, genesis: Genesis, watch_key: bytes) -> "Vouch":
        start = r.at
        vouch = Vouch(r.num(), r.num(), r.hash(), r.hash(), r.many(lambda run: (run.num(), run.num())))
        message = domain("vouch") + genesis.log_id(vouch.lane) + r.since(start)
        check_signature(watch_key, r.signature(), message, "a vouch")
        return vouch
