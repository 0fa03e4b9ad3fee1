"""One fault under way: its dice, its victims, and its lines in the fault log."""

import random
import signal
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from promisecheck.deployment import Node
from promisecheck.faultlog import Fault
from promisecheck.faults.cluster import Cluster
from promisecheck.faults.isolation import Isolation
from promisecheck.faults.lagging import BankLine
from promisecheck.record import Exchange, Tape

REPLICATED = ("board", "log", "ledger")
_notes_lock = threading.Lock()


@dataclass
class Trial:
    label: str
    """`ACTION:TARGET#NUMBER`. A target is a role, perhaps with `-leader`, `-three`, `-busy` or `-all`."""
    cluster: Cluster
    namespaces: Isolation | None
    rng: random.Random
    fault_log: Path
    scratch: Path
    bank_line: BankLine | None

    def __post_init__(self) -> None:
        self.role, _, self._which = self.label.partition("#")[0].partition(":")[2].partition("-")
        deployment = self.cluster.deployment
        if self.role in REPLICATED:
            self.group = deployment.group(self.role, self.rng.choice(deployment.role(self.role)).group)
        else:
            self.group = deployment.nodes if self.role == "all" else deployment.role(self.role)

    @property
    def isolation(self) -> Isolation:
        assert self.namespaces, "this fault is listed as needing no namespaces"
        return self.namespaces

    def leader_first(self, group: list[Node] | None = None) -> list[Node]:
        """The group's leader, then the others in random order."""
        group = group or self.group
        order = self.rng.sample(group, len(group))
        leader = self.cluster.leader(group) if group[0].role in REPLICATED and group[1:] else order[0]
        return [leader, *(node for node in order if node != leader)]

    def victims(self) -> list[Node]:
        if "all" in (self.role, self._which):
            return self.group
        if self._which == "busy":
            in_hand = "tallyway_gateway_payments_in_hand"
            return [max(self.group, key=lambda node: self.cluster.metric(node, in_hand))]
        order = self.leader_first()
        if self._which == "three":
            return order[:3] if self.rng.random() < 0.7 else order[-3:]
        return order[:1] if self._which == "leader" else order[-1:]

    def others(self, nodes: list[Node]) -> list[Node]:
        return [node for node in self.cluster.deployment.nodes if node not in nodes]

    def hold(self, least_s: float, most_s: float) -> None:
        time.sleep(self.rng.uniform(least_s, most_s))

    def note(self, exchange: Exchange) -> None:
        with _notes_lock:
            tape = Tape(self.cluster.record.notes)
            tape.write(exchange)
            tape.close()

    def restart_in_turn(self) -> None:
        """A planned restart of each node of the group in turn. The bank is no node of the product's."""
        for node in self.leader_first()[::-1]:
            if node.role == "bank" and self.role == "all":
                continue
            with self.stopped([node], "asked to stop", signal.SIGTERM):
                pass
            with self.logged([], "starting"):
                self.cluster.wait_until_ready([node])

    @contextmanager
    def logged(self, out_of_service: Iterable[Node | str], note: str = "") -> Iterator[None]:
        targets = tuple(target if isinstance(target, str) else target.name for target in out_of_service)
        start = time.time()
        try:
            yield
        finally:
            Fault(start, time.time(), self.label, targets, note).append_to(self.fault_log)

    @contextmanager
    def stopped(
        self, nodes: list[Node], note: str = "killed", how: signal.Signals = signal.SIGKILL
    ) -> Iterator[None]:
        with self.logged(nodes, note):
            self.cluster.stop(nodes, how)
            try:
                yield
            finally:
                self.cluster.start(nodes)

    @contextmanager
    def frozen(self, nodes: list[Node], note: str = "frozen") -> Iterator[None]:
        with self.logged(nodes, note):
            self.cluster.send(nodes, signal.SIGSTOP)
            try:
                yield
            finally:
                self.cluster.send(nodes, signal.SIGCONT)

    @contextmanager
    def partitioned(self, small_side: list[Node], rules: list[str] | None = None) -> Iterator[None]:
        """By default, nothing passes between the small side and the rest. Clients and the bank reach both."""
        rest = [node for node in self.others(small_side) if node.role != "bank"]
        rules = rules or self.isolation.packets(small_side, rest) + self.isolation.packets(rest, small_side)
        with self.logged(small_side, "partitioned"), self.isolation.dropping(rules):
            yield
