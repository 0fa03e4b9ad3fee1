"""Network and mount namespaces of the check's own, so that its cuts and full disks touch nothing else."""

import ctypes
import os
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import count, product
from pathlib import Path

from promisecheck.deployment import Node

_NEW_NETWORK, _NEW_MOUNTS = 0x40000000, 0x00020000
FIRST_GROUP_ID = 61000
CLIENTS_MARK = 0
DISK_BYTES = 16 << 30


def _run(*command: str, text: str = "") -> None:
    subprocess.run(command, input=text, text=True, check=True)


class Isolation:
    """Moves this process into new namespaces. Make it before any thread or node is started."""

    def __init__(self) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(_NEW_NETWORK | _NEW_MOUNTS):
            cause = os.strerror(ctypes.get_errno())
            raise SystemExit(f"Partitions and full disks need namespaces, and so root on Linux: {cause}.")
        _run("mount", "--make-rprivate", "/")
        _run("ip", "link", "set", "lo", "up")
        self._marks: dict[Node, int] = {}
        self._tables = count()
        self._disks: list[Path] = []

    def label(self, nodes: list[Node]) -> dict[Node, int]:
        """Gives each node a group id to run under. Every connection is marked with its dialler's."""
        self._marks = {node: FIRST_GROUP_ID + number for number, node in enumerate(nodes)}
        rules = [f"ct state new meta skgid {mark} ct mark set {mark}" for mark in self._marks.values()]
        self._add_table("output", rules)
        return self._marks

    @contextmanager
    def dropping(self, rules: list[str]) -> Iterator[None]:
        table = self._add_table("input", [f"{rule} drop" for rule in rules])
        try:
            yield
        finally:
            _run("nft", "delete", "table", "ip", table)

    def packets(self, senders: list[Node], receivers: list[Node]) -> list[str]:
        """Matches what the senders send to the receivers, whichever of them dialled."""
        return self._half("original", senders, receivers) + self._half("reply", receivers, senders)

    def calls(self, diallers: list[Node], listeners: list[Node]) -> list[str]:
        """Matches only the connections that the diallers make."""
        return self._half("original", diallers, listeners)

    def client_calls(self, listeners: list[Node]) -> list[str]:
        return [f"ct mark {CLIENTS_MARK} tcp {end} {_ports(listeners)}" for end in ("dport", "sport")]

    def give_disks(self, directories: Iterable[Path]) -> None:
        for directory in directories:
            directory.mkdir(parents=True, exist_ok=True)
            content = {path: path.read_bytes() for path in directory.iterdir()}
            _run("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES},mode=700", "disk", str(directory))
            self._disks.append(directory)
            for path, data in content.items():
                path.write_bytes(data)

    def take_disks(self) -> None:
        for directory in self._disks:
            _run("umount", "--lazy", str(directory))

    @contextmanager
    def leaving_free(self, directories: list[Path], free_bytes: int) -> Iterator[None]:
        for directory in directories:
            # The node may write between the reading and the shrinking, which then fails.
            while _resize(directory, shutil.disk_usage(directory).used + free_bytes):
                pass
        try:
            yield
        finally:
            for directory in directories:
                _resize(directory, DISK_BYTES)

    def _half(self, direction: str, diallers: list[Node], listeners: list[Node]) -> list[str]:
        end = "dport" if direction == "original" else "sport"
        return [
            f"ct mark {self._marks[dialler]} ct direction {direction} tcp {end} {_ports([listener])}"
            for dialler, listener in product(diallers, listeners)
        ]

    def _add_table(self, hook: str, rules: list[str]) -> str:
        table = f"t{next(self._tables)}"
        chain = "\n".join([f"type filter hook {hook} priority 0", *rules])
        _run("nft", "-f", "-", text=f"table ip {table} {{\nchain c {{\n{chain}\n}}\n}}\n")
        return table


def _ports(nodes: list[Node]) -> str:
    return "{" + ", ".join(str(port) for node in nodes for port in node.ports) + "}"


def _resize(directory: Path, size: int) -> int:
    remount = ["mount", "-o", f"remount,size={size}", str(directory)]
    return subprocess.run(remount, check=False, capture_output=True).returncode
