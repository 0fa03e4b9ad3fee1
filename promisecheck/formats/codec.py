"""The encoding, hashes and signatures that every format is made of."""

import base64
import hashlib
from collections.abc import Callable
from typing import TypeVar

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

T = TypeVar("T")
VERSION = b"\x01"


class InvalidError(Exception):
    """Bytes that do not parse, or do not prove what they claim."""


def require(condition: object, problem: str) -> None:
    if not condition:
        raise InvalidError(problem)


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def domain(name: str) -> bytes:
    return f"tw1/{name}\0".encode()


def encode_num(value: int) -> bytes:
    out = bytearray()
    while value >= 0x80:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    out.append(value)
    return bytes(out)


def to64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def from_url64(text: str) -> bytes:
    return base64.urlsafe_b64decode(text + "==")


def to_url64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def check_signature(key: bytes, signature: bytes, message: bytes, what: str) -> None:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature as error:
        raise InvalidError(f"the signature of {what} is wrong") from error


class Reader:
    """Takes values from the front of some bytes."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.at = 0

    def take(self, length: int) -> bytes:
        start = self.at
        self.at += length
        if self.at > len(self.data):
            raise InvalidError("the bytes end early")
        return self.data[start : self.at]

    def u8(self) -> int:
        self.at += 1
        try:
            return self.data[self.at - 1]
        except IndexError as error:
            raise InvalidError("the bytes end early") from error

    def num(self) -> int:
        value = shift = 0
        while (byte := self.u8()) & 0x80:
            value |= (byte & 0x7F) << shift
            shift += 7
        return value | byte << shift

    def hash(self) -> bytes:
        return self.take(32)

    def signature(self) -> bytes:
        return self.take(64)

    def blob(self) -> bytes:
        return self.take(self.num())

    def text(self) -> str:
        return self.blob().decode()

    def many(self, item: Callable[["Reader"], T]) -> list[T]:
        return [item(self) for _ in range(self.num())]

    def maybe(self, item: Callable[["Reader"], T]) -> T | None:
        return item(self) if self.u8() else None

    def since(self, start: int) -> bytes:
        return self.data[start : self.at]


def parse(data: bytes, value: Callable[[Reader], T]) -> T:
    """Reads one versioned value, which must use up the bytes."""
    reader = Reader(data)
    require(reader.take(1) == VERSION, "the version is not 1")
    result = value(reader)
    require(reader.at == len(data), "there are bytes after the end")
    return result


def parse64(text: str, value: Callable[[Reader], T]) -> T:
    return parse(base64.b64decode(text), value)
