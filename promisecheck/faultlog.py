"""The fault log: one line for each fault, as `START END KIND[#TRIAL] TARGET[,TARGET...] [note]`.

Times are Unix seconds. A target is a node or a host that was out of service, `all`, a bank, or `-`
if nothing was out of service. Lines with the same `KIND#TRIAL` are parts of one fault.
"""

from dataclasses import dataclass
from pathlib import Path

from promisecheck.deployment import Node, Trust

# Notes that the judge reads. Each is the whole note of its line.
ROTATING_KEY = "rotating the key"
PAUSED = "paused"
NEWCOMER_NEEDED = "the quorum needs the new member"
STRANDED = "transfers are stranded"
SEALED_UP = "the lane has stopped itself"
REFOUNDED = "founded a second time"
STALLED = "stalled briefly"
ROLLED_BACK = "rolled back"
UPGRADING = "being upgraded"
SWITCHING = "the log, the ledger and the gateways change release"
UPGRADED = "the upgrade is over"
LAGGING = "transfers lag behind fences"
LYING = "lying"
PAYDAY = "a file waits"
RUSHING = "cash-outs exceed the limit"
OVERDUE = "down beyond the age limit"
AGELESS = "frozen or queued beyond the age limit"
AMENDING = "amending"
RETIRING = "being retired"
SEAT_NEEDED = "the board needs the newcomer"
UNFUNDED = "out of funds"


@dataclass(frozen=True)
class Fault:
    start: float
    end: float
    label: str
    targets: tuple[str, ...]
    note: str = ""

    @property
    def kind(self) -> str:
        return self.label.partition("#")[0]

    def spans(self, start: float, end: float) -> bool:
        return self.start <= start and end <= self.end

    def hits(self, node: Node) -> bool:
        return not {node.name, node.host, "all"}.isdisjoint(self.targets)

    def append_to(self, path: Path) -> None:
        with path.open("a") as log:
            targets = ",".join(self.targets) or "-"
            print(f"{self.start:.3f} {self.end:.3f} {self.label} {targets} {self.note}".rstrip(), file=log)


def read_faults(path: Path, *trusts: Trust) -> list[Fault]:
    known = {"-", "all"}
    for trust in trusts:
        known |= {*trust.banks, *(name for node in trust.nodes for name in (node.name, node.host))}
    faults = []
    for number, line in enumerate(path.read_text().splitlines(), 1):
        if not line.strip() or line.startswith("#"):
            continue
        try:
            start, end, label, targets, *note = line.split()
            label = label if "#" in label else f"{label}#{number}"
            fault = Fault(float(start), float(end), label, tuple(targets.split(",")), " ".join(note))
        except ValueError as error:
            raise SystemExit(f"{path}:{number}: expected START END KIND TARGETS") from error
        if unknown := set(fault.targets) - known:
            raise SystemExit(
                f"{path}:{number}: {', '.join(unknown)} is no node, host or bank of this cluster"
            )
        faults.append(fault)
    return sorted(faults, key=lambda fault: fault.start)
