"""The record of a run: a directory of files that the driver writes and the judge reads."""

import base64
import gzip
import io
import json
import lzma
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]
CHUNK_BYTES = 1 << 18
CLAIM_STATES = ("executed", "bank_rejected", "in_doubt")
_LONG_MEMORY = {"id": lzma.FILTER_LZMA2, "preset": 0, "dict_size": 16 << 20, "nice_len": 273}
"""A statement repeats nearly all of that account's last one, which is too far back for gzip."""
_ENCODER = json.JSONEncoder(separators=(",", ":"), check_circular=False)


def encode_json(value: object) -> bytes:
    return _ENCODER.encode(value).encode()


@dataclass
class Exchange:
    """One request and what came back. Times are the driver's wall clock, in seconds."""

    purpose: str
    node: str
    start: float
    end: float = 0.0
    sent: list[Json] = field(default_factory=list)
    """The items of a list request, each as `body`, with the driver's notes beside it."""
    code: int = 0
    """The HTTP status, or 0 if no answer came."""
    got: Json = field(default_factory=dict)
    error: str = ""
    delivered: bool = True
    """False if no connection was made, so that the request cannot have been acted on."""
    content: bytes = b""
    """`got` as it arrived, which goes on the tape in its place and so is not encoded again."""
    page: bytes = b""
    """A statement's bytes, which follow the exchange's line on the tape. Base64 would hide their repeats."""

    @property
    def answer(self) -> Json:
        """`got`, or the first result in it. It is empty unless that came with a 200."""
        return next(iter(self.got.get("results", ())), self.got) if self.code == 200 else {}

    def take_page(self) -> None:
        self.page, self.content = base64.b64decode(self.got.pop("page", "")), b""


def _open(path: Path, writing: bool) -> gzip.GzipFile | lzma.LZMAFile:
    if path.suffix == ".gz":
        return gzip.GzipFile(path, "ab" if writing else "rb", compresslevel=1)
    return lzma.LZMAFile(path, "ab", filters=[_LONG_MEMORY]) if writing else lzma.LZMAFile(path)


class Tape:
    """Appends exchanges to one file. Another thread compresses and writes, so the caller never waits."""

    def __init__(self, path: Path) -> None:
        self._file, self._writer = _open(path, writing=True), ThreadPoolExecutor(1)
        self._lines = bytearray()
        self._writes: deque[Future[int]] = deque()

    def write(self, exchange: Exchange) -> None:
        fields = vars(exchange) | {"page": len(exchange.page)}
        got, content = fields.pop("got"), fields.pop("content")
        answer = content.replace(b"\n", b" ") or encode_json(got)
        self._lines += b'%b,"got":%b}\n%b' % (encode_json(fields)[:-1], answer, exchange.page)
        if len(self._lines) >= CHUNK_BYTES:
            self._hand_over()

    def close(self) -> None:
        self._hand_over()
        for write in self._writes:
            write.result()
        self._writer.shutdown()
        self._file.close()

    def _hand_over(self) -> None:
        self._writes.append(self._writer.submit(self._file.write, self._lines))
        self._lines = bytearray()
        while self._writes and self._writes[0].done():
            self._writes.popleft().result()


def play(path: Path) -> Iterator[Exchange]:
    """The exchanges in the order that they ended."""
    with io.BufferedReader(_open(path, writing=False), CHUNK_BYTES) as lines:
        for line in lines:
            fields = json.loads(line)
            yield Exchange(**fields | {"page": lines.read(fields["page"])})


def claim_code(bank_number: int, status: str) -> int:
    """The byte that stands for a claim. 0 is a slot that the ledger lists for no bank."""
    return 1 + bank_number * len(CLAIM_STATES) + CLAIM_STATES.index(status)


@dataclass(frozen=True)
class Record:
    directory: Path

    @property
    def run(self) -> Path:
        """The settings of the run, and its sampled passbooks."""
        return self.directory / "run.json"

    @property
    def observations(self) -> Path:
        """Reads of the board, the watches and metrics, throughout the run."""
        return self.directory / "observations.jsonl.gz"

    @property
    def ending(self) -> Path:
        """The board's history and each node's state, once the load is over."""
        return self.directory / "ending.jsonl.gz"

    @property
    def faults(self) -> Path:
        return self.directory / "faults.txt"

    @property
    def incidents(self) -> Path:
        """What the injector saw go wrong, such as a node that exited unasked."""
        return self.directory / "incidents.txt"

    @property
    def report(self) -> Path:
        return self.directory / "report.txt"

    @property
    def waits(self) -> Path:
        return self.directory / "waits.txt"

    @property
    def logs(self) -> Path:
        """What each node printed."""
        return self.directory / "logs"

    @property
    def private(self) -> Path:
        """The beginnings of the secrets, and all else that the judge looks for where it must not be."""
        return self.directory / "private.json"

    @property
    def doubts(self) -> Path:
        """The lists of payments in doubt that a person read, and that person's rulings."""
        return self.directory / "doubts.jsonl.gz"

    @property
    def commands(self) -> Path:
        """How each command that read or saved papers around an upgrade ended."""
        return self.directory / "commands.jsonl.gz"

    @property
    def founding(self) -> Path:
        """A directory with the trust file as the run found it. The record's own is the one that it left."""
        return self.directory / "founding"

    @property
    def errands(self) -> Path:
        """Extra payouts that faults have asked the first client for."""
        return self.directory / "errands.jsonl"

    @property
    def notes(self) -> Path:
        """What the injector read or was sent during its faults."""
        return self.directory / "notes.jsonl.gz"

    @property
    def wages(self) -> Path:
        """What the engine that pays anew sent, heard and did, in a plan that has it."""
        return self.directory / "wages.jsonl.gz"

    @property
    def payroll(self) -> Path:
        """The same for the engine that races limits and approvals."""
        return self.directory / "payroll.jsonl.gz"

    @property
    def office(self) -> Path:
        """The same for the back office."""
        return self.directory / "office.jsonl.gz"

    @property
    def treasury(self) -> Path:
        """The same for the treasury, with its bank that takes files and its old system."""
        return self.directory / "treasury.jsonl.gz"

    @property
    def books(self) -> Path:
        """The index's whole export at the end, in a run with a back office."""
        return self.directory / "books.jsonl.gz"

    @property
    def old_release(self) -> Path:
        """Exists while some node may still run an older release. It tells the clients so."""
        return self.directory / "old-release"

    @property
    def cursor(self) -> Path:
        """How far the feed has been read."""
        return self.directory / "cursor.txt"

    def events(self, client: int) -> Path:
        """The feed's events about one client's decisions."""
        return self.directory / f"events-{client}.jsonl.gz"

    def clear_ending(self) -> None:
        """Tapes only append, so this goes before the histories are collected again."""
        for path in (self.ending, self.books, *self.directory.glob("transfers-*")):
            path.unlink(missing_ok=True)

    def statements(self, client: int) -> Path:
        return self.directory / f"statements-{client}.xz"

    def claims(self, lane: int) -> Path:
        """The ledger's word at the end, as a `claim_code` for each of the lane's leaves."""
        return self.directory / f"claims-{lane}.bin"

    def client(self, number: int) -> Path:
        return self.directory / f"client-{number}.jsonl.gz"

    def transfers(self, client: int) -> Path:
        """The banks' record of one client's decisions. Client 0 also gets those that are nobody's."""
        return self.directory / f"transfers-{client}.jsonl.gz"

    def leaves(self, lane: int) -> Path:
        """Every used leaf of the lane, end to end."""
        return self.directory / f"leaves-{lane}.bin"


@dataclass(frozen=True)
class Run:
    """The settings of a run. Its `name` starts every id and account, so that a cluster can be used again."""

    name: str
    seed: int
    rate: int
    clients: int
    first_transfer: int
    first_conviction: int
    passbooks: list[list[Json]]
    """For each client, the `bank`, `account` and `passbook` of the accounts whose statements it reads."""
    keyed_banks: list[str]
    names_seals: bool = False
    """Whether the first client also files demands that name a seal."""
    only_paying_banks: list[str] = field(default_factory=list)

    def save(self, record: Record) -> None:
        record.run.write_text(json.dumps(vars(self), indent=1))

    @staticmethod
    def load(record: Record) -> "Run":
        return Run(**json.loads(record.run.read_text()))

    @property
    def employer(self) -> int:
        """The number in the ids of the engine that pays anew. Its tapes come after the clients'."""
        return self.clients

    @property
    def office(self) -> int:
        return self.clients + 1

    def decision_id(self, client: int, serial: int | str) -> str:
        return f"{self.name}-{client}-{serial}"

    def deal(self, page: Exchange, list_name: str, tapes: list[Tape]) -> None:
        """Puts each item of a page on the tape of the client whose decision it is about."""
        shares: list[list[Json]] = [[] for _ in tapes]
        for item in page.got[list_name]:
            shares[self.client_of(item["id"])].append(item)
        for tape, share in zip(tapes, shares, strict=True):
            if share:
                tape.write(Exchange(list_name, page.node, page.start, page.end, got={list_name: share}))

    def owns(self, decision_id: str) -> bool:
        return decision_id.startswith(f"{self.name}-")

    def client_of(self, decision_id: str) -> int:
        name, _, rest = decision_id.partition("-")
        return int(rest.partition("-")[0]) if name == self.name else 0
