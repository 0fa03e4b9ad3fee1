"""What the check knows of a cluster: the files that `up` and `init sandbox` write."""

import base64
import json
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from promisecheck.formats.board import Genesis
from promisecheck.formats.codec import parse64

REPOSITORY = Path(__file__).resolve().parent.parent
FOUNDING_BANKS = 14
SIDE_BANKS = FILE_BANK, MIRROR_BANK = "filebank", "mirror-old"
"""Only the treasury pays through these, so they are not among a trust file's `banks`."""


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    group: int
    party: str
    url: str
    peer: str = ""

    @cached_property
    def host(self) -> str:
        return urlsplit(self.url).hostname or ""

    @cached_property
    def ports(self) -> list[int]:
        return [int(address.rpartition(":")[2]) for address in (self.url, self.peer) if address]


def read_key(path: Path) -> bytes:
    """A key file is a line of four words, of which the third is the secret."""
    return base64.b64decode(path.read_text().split()[2])


class Trust:
    """The public trust file."""

    def __init__(self, directory: Path) -> None:
        self._path, self._written_ns = directory / "trust.json", 0
        self.refresh()

    def refresh(self) -> bool:
        """Reads the file if it has changed, as it does when the deployment grows."""
        if (written_ns := self._path.stat().st_mtime_ns) == self._written_ns:
            return False
        self._written_ns, trust = written_ns, json.loads(self._path.read_text())
        self.genesis = parse64(trust["genesis"], Genesis.read)
        self.authorities = "".join(party["authority"] for party in trust["parties"])
        self.banks: list[str] = [bank["name"] for bank in trust["banks"] if bank["name"] not in SIDE_BANKS]
        self.unfenced_banks = self.banks[:FOUNDING_BANKS:2]
        """Those that may need a person, in a plan that strands transfers: no fences, and no lasting keys."""
        self.watch_keys = {
            n["name"]: base64.b64decode(n["key"]) for n in trust["nodes"] if n["role"] == "watch"
        }
        self.nodes = [
            Node(n["name"], n["role"], n["group"], n["party"], n["url"], n.get("peer", ""))
            for n in trust["nodes"]
        ]
        self.lanes = len({node.group for node in self.role("log")})
        return True

    def role(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes if node.role in roles]

    def group(self, role: str, number: int) -> list[Node]:
        return [node for node in self.role(role) if node.group == number]


class Deployment(Trust):
    """The trust file, and the parties' directories beside it."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.directory = directory
        self.tokens = {
            role: self.token(self.role(role)[0], name)
            for role, name in (("log", "log"), ("gateway", "gateway"), ("bank", "sandbox"))
        }

    def token(self, node: Node, name: str) -> str:
        return (self.party_dir(node) / "keys" / f"{name}.token").read_text().split()[0]

    def account_key(self, party: str) -> Ed25519PrivateKey:
        path = self.directory / "parties" / party / "keys" / "account.key"
        return Ed25519PrivateKey.from_private_bytes(read_key(path))

    def party_dir(self, node: Node) -> Path:
        return self.directory / "parties" / node.party

    def settings_dir(self, node: Node) -> Path:
        return self.party_dir(node) / "nodes" / node.name

    def set_bank_options(self, banks: list[str], **options: str) -> None:
        """Has every gateway reach these banks through the plain HTTP adapter, from its next start."""
        usual = {"kinds": "pay,hold,clawback", "fences": "true", "never_resent": "true"}
        self.set_bank_adapter(banks, "http", usual | options)

    def _bank_settings(self) -> list[dict[str, Any]]:
        return list(
            json.loads((self.settings_dir(self.role("gateway")[0]) / "node.json").read_text())["banks"]
        )

    def bank_options(self, name: str) -> dict[str, str]:
        return next(dict(bank["options"]) for bank in self._bank_settings() if bank["name"] == name)

    def banks_with_keys(self) -> set[str]:
        return {bank["name"] for bank in self._bank_settings() if bank["adapter"].endswith("_keys")}

    def banks_that_take(self, kinds: str | None) -> list[str]:
        """By their option `kinds`. A sandbox bank without one takes every kind."""
        return [bank["name"] for bank in self._bank_settings() if bank["options"].get("kinds") == kinds]

    def carry_only_payments(self, name: str) -> None:
        """By a real adapter, since the sandbox's own take every kind."""
        if name in self.banks_with_keys():
            self.set_bank_adapter([name], "http_keys", {"kinds": "pay"})
        else:
            self.set_bank_options([name], kinds="pay")

    def set_bank_adapter(self, banks: list[str], adapter: str, options: dict[str, str]) -> None:
        """An option may hold `{gateway}`, for each gateway's own name."""
        for gateway in self.role("gateway"):
            path = self.settings_dir(gateway) / "node.json"
            settings = json.loads(path.read_text())
            for bank in (bank for bank in settings["banks"] if bank["name"] in banks):
                bank["adapter"] = adapter
                # Only the sandbox's own adapter has it, and a gateway holds back a bank with a stray option.
                bank["options"].pop("fences", None)
                bank["options"] |= {name: text.format(gateway=gateway.name) for name, text in options.items()}
            path.write_text(json.dumps(settings))

    def update_settings(self, node: Node, **changes: object) -> None:
        path = self.settings_dir(node) / "node.json"
        path.with_suffix(".new").write_text(json.dumps(json.loads(path.read_text()) | changes))
        path.with_suffix(".new").replace(path)

    def data_dir(self, node: Node) -> Path:
        return self.party_dir(node) / "data" / node.name
