"""Network and mount namespaces of the check's own, so that its cuts and full disks touch nothing else."""

import ctypes
import os
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path

from promisecheck.deployment import Node
from promisecheck.faults.delay_line import LARGEST_PACKET, open_line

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
        self._delays_ms: set[int] = set()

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

    @contextmanager
    def delaying(self, rules: list[str], delay_ms: int) -> Iterator[None]:
        table = self.delay(rules, delay_ms)
        try:
            yield
        finally:
            _run("nft", "delete", "table", "ip", table)

    def delay(self, rules: list[str], delay_ms: int) -> str:
        """Marks the packets with their delay, by which they are routed. Gives the table that does so."""
        if not self._delays_ms:
            # Marks must be looked at before it is seen that the address is this machine's.
            _run("ip", "rule", "add", "pref", "2", "lookup", "local")
            _run("ip", "rule", "delete", "pref", "0")
        if delay_ms not in self._delays_ms:
            self._delays_ms.add(delay_ms)
            device, routes = f"delay{delay_ms}", str(1000 + delay_ms)
            open_line(device, delay_ms / 1000)
            for setting, value in (("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")):
                for each in ("all", device):
                    Path(f"/proc/sys/net/ipv4/conf/{each}/{setting}").write_text(value)
            _run("ip", "link", "set", device, "up", "mtu", str(LARGEST_PACKET), "txqueuelen", "20000")
            _run("ip", "route", "add", "default", "dev", device, "table", routes)
            _run("ip", "rule", "add", "pref", "1", "fwmark", str(delay_ms), "lookup", routes)
        return self._add_table("output", [f"{rule} meta mark set {delay_ms}" for rule in rules], "route")

    def packets(self, senders: list[Node], receivers: list[Node]) -> list[str]:
        """Matches what the senders send to the receivers, whichever of them dialled."""
        return self._half("original", senders, receivers) + self._half("reply", receivers, senders)

    def calls(self, diallers: list[Node], listeners: list[Node]) -> list[str]:
        """Matches only the connections that the diallers make."""
        return self._half("original", diallers, listeners)

    def client_answers(self, listeners: list[Node]) -> list[str]:
        return [f"ct mark {CLIENTS_MARK} tcp sport {_ports(listeners)}"]

    def around(self, nodes: list[Node]) -> list[str]:
        """Matches all that passes between these nodes and any other node or client."""
        rest = [node for node in self._marks if node not in nodes]
        from_clients = [f"ct mark {CLIENTS_MARK} tcp dport {_ports(nodes)}"]
        return (
            self.packets(nodes, rest) + self.packets(rest, nodes) + from_clients + self.client_answers(nodes)
        )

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
        marks = ", ".join(str(self._marks[dialler]) for dialler in diallers)
        rule = f"ct mark {{{marks}}} ct direction {direction} tcp {end} {_ports(listeners)}"
        return [rule] if diallers and listeners else []

    def _add_table(self, hook: str, rules: list[str], kind: str = "filter") -> str:
        table = f"t{next(self._tables)}"
        chain = "\n".join([f"type {kind} hook {hook} priority 0", *rules])
        _run("nft", "-f", "-", text=f"table ip {table} {{\nchain c {{\n{chain}\n}}\n}}\n")
        return table


def _ports(nodes: list[Node]) -> str:
    return "{" + ", ".join(str(port) for node in nodes for port in node.ports) + "}"


def _resize(directory: Path, size: int) -> int:
    remount = ["mount", "-o", f"remount,size={size}", str(directory)]
    return subprocess.run(remount, check=False, capture_output=True).returncode
