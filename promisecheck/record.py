"""The record of a run: a directory of files that the driver writes and the judge reads."""

import gzip
import json
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]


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


class Tape:
    """Appends exchanges to one file."""

    def __init__(self, path: Path) -> None:
        self._file = gzip.GzipFile(path, "wb", compresslevel=1)

    def write(self, exchange: Exchange) -> None:
        self._file.write(json.dumps(vars(exchange), separators=(",", ":")).encode() + b"\n")

    def close(self) -> None:
        self._file.close()


def play(path: Path, only: str = "") -> Iterator[Exchange]:
    """The exchanges in the order that they ended; all of them, or those whose purpose starts with `only`."""
    prefix = f'{{"purpose":"{only}'.encode()
    with gzip.open(path) as lines:
        for line in lines:
            if line.startswith(prefix):
                yield Exchange(**json.loads(line))


@dataclass(frozen=True)
class Record:
    directory: Path

    @property
    def run(self) -> Path:
        """The settings of the run, and its sampled passbooks."""
        return self.directory / "run.json"

    @property
    def observations(self) -> Path:
        """Reads of the board, the watches and memory, throughout the run."""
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

    def save(self, record: Record) -> None:
        record.run.write_text(json.dumps(vars(self), indent=1))

    @staticmethod
    def load(record: Record) -> "Run":
        return Run(**json.loads(record.run.read_text()))

    def decision_id(self, client: int, serial: int) -> str:
        return f"{self.name}-{client}-{serial}"

    def client_of(self, decision_id: str) -> int:
        name, _, rest = decision_id.partition("-")
        return int(rest.partition("-")[0]) if name == self.name else 0
