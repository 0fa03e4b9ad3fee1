"""Decisions, their encrypted bodies, leaves and receipts."""

import hmac
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from promisecheck.formats.board import Genesis
from promisecheck.formats.codec import (
    InvalidError,
    Reader,
    check_signature,
    domain,
    from_url64,
    parse,
    require,
    sha256,
)
from promisecheck.formats.merkle import WindowProof, leaf_hash, root_from_path

LEAF_BYTES = 81
KINDS = ("pay", "hold", "clawback")
_BODY_DOMAIN = domain("body")

Decision = dict[str, Any]


class Leaf(NamedTuple):
    slot: int
    tag: bytes
    ordinal: int
    commitment: bytes

    @staticmethod
    def of(data: bytes) -> "Leaf":
        require(len(data) == LEAF_BYTES and data[0] == 1, "a leaf is malformed")
        return Leaf(int.from_bytes(data[1:9]), data[9:41], int.from_bytes(data[41:49]), data[49:])


def _read_decision(r: Reader) -> Decision:
    """A decision as its JSON has it."""
    decision = {"id": r.text(), "worker": r.text(), "kind": KINDS[r.u8()], "amount_minor": r.num()}
    decision |= {"currency": r.text(), "bank": r.text(), "account": r.text()}
    return decision | {name: r.text() for name in ("reason", "payee_name", "ref") if r.u8()}


class Body(NamedTuple):
    key_hash: bytes
    salt: bytes
    ciphertext: bytes

    @staticmethod
    def read(r: Reader) -> "Body":
        return Body(r.hash(), r.take(16), r.blob())

    def commitment(self) -> bytes:
        return sha256(_BODY_DOMAIN + self.key_hash + self.salt + self.ciphertext)

    def open(self, key: bytes, leaf: Leaf) -> Decision:
        require(self.commitment() == leaf.commitment, "the body is not the leaf's")
        require(sha256(key) == self.key_hash, "the key is not the body's")
        try:
            return parse(AESGCM(key).decrypt(bytes(12), self.ciphertext, None), _read_decision)
        except InvalidTag as error:
            raise InvalidError("the body does not decrypt") from error


def read_entries(r: Reader, read_body: Callable[[Reader], Body | None] = Body.read) -> WindowProof:
    """A window proof and its leaves' bodies. The proof's root is the caller's to check."""
    proof, bodies = WindowProof.read(r), r.many(read_body)
    require(proof.leaves and len(bodies) == len(proof.leaves), "leaves or bodies are missing")
    for (_, leaf), body in zip(proof.leaves, bodies, strict=True):
        require(body and body.commitment() == Leaf.of(leaf).commitment, "a body is not its leaf's")
    return proof


class Passbook:
    def __init__(self, text: str) -> None:
        self.secret = from_url64(text.removeprefix("twp1."))[:32]
        self.token = self._derive("token", b"")
        self.tag = sha256(domain("tag") + self.token)

    def body_key(self, salt: bytes) -> bytes:
        return self._derive("key", salt)

    def _derive(self, name: str, data: bytes) -> bytes:
        return hmac.digest(self.secret, domain(name) + data, "sha256")


class BatchHeader(NamedTuple):
    lane: int
    window: int
    block: bytes
    first_slot: int
    size: int
    root: bytes
    fields: bytes
    signature: bytes

    def check_signature(self, genesis: Genesis, key: bytes) -> None:
        signed = domain("batch") + genesis.log_id(self.lane) + self.fields
        check_signature(key, self.signature, signed, "a batch")


@dataclass(frozen=True)
class PublicPart:
    """A leaf with its checked path to a batch header. The header's signature is the caller's to check."""

    header: BatchHeader
    slot: int
    leaf: bytes

    @staticmethod
    def of(receipt: str) -> "PublicPart":
        return parse(from_url64(receipt.split(".")[1]), PublicPart._read)

    @staticmethod
    def _read(r: Reader) -> "PublicPart":
        start = r.at
        header = BatchHeader(
            r.num(), r.num(), r.hash(), r.num(), r.num(), r.hash(), r.since(start), r.signature()
        )
        index, leaf, path = r.num(), r.blob(), r.many(Reader.hash)
        root = root_from_path(leaf_hash(leaf), index, header.size, path)
        require(root == header.root, "the leaf is not in the signed batch")
        return PublicPart(header, header.first_slot + index, leaf)


def open_receipt(receipt: str, leaf: Leaf) -> Decision:
    private = from_url64(receipt.split(".")[2])
    key, salt, ciphertext = parse(private, lambda r: (r.hash(), r.take(16), r.blob()))
    return Body(sha256(key), salt, ciphertext).open(key, leaf)
