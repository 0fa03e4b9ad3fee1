"""Shows each fault second by second, so that a stall can be accounted for."""

import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from promisecheck.deployment import Node
from promisecheck.record import Json
from realday import usage
from realday.faults import sleep_until
from realday.machine import Machine
from realday.plan import Plan

BEFORE_S, AFTER_S = 2, 24
ANSWER_WITHIN_S = 0.7
"""A frozen node must not delay the next reading."""
METRICS = {
    "leads": "raft_leading",
    "term": "raft_term",
    "logged": 'log_decisions_total{result="issued"}',
    "open": "log_payouts_in_hand",
    "window_bytes": "http_instant_limit_bytes",
    "in_window_bytes": "http_instant_bytes",
    "file_room": "log_file_room_rows",
    "transfers": "bank_transfers",
    "conflicts": 'http_responses_total{code="409"}',
}
COLUMNS = (
    f"{'s':>4}{'stall, s':>10}{'refused':>9}  {'leader':<9}{'logged':>7}{'open':>7}"
    f"{'busy':>6}{'JIT':>5}{'disk':>5}{'stolen':>7}  {'ledger':<11}{'paid':>7}{'409s':>6}"
    "  gateway machines: busy/JIT"
)


def _seconds(plan: Plan, at: int) -> range:
    return range(at - BEFORE_S, at + min(AFTER_S, plan.fault_gap_s - BEFORE_S - 1) + 1)


def _metrics(machine: Machine, node: Node) -> dict[str, float]:
    text = machine.read(node, "/metrics", timeout_s=ANSWER_WITHIN_S).decode()
    values = dict(re.findall(r"^tallyway_(\S+) (\S+)$", text, re.MULTILINE))
    return {name: float(values[metric]) for name, metric in METRICS.items() if metric in values}


def _second(machine: Machine, first: usage.Reading, last: usage.Reading) -> Json:
    used = usage.between(machine, first, last)
    compilers = sum(cores for kind, cores in used["threads"].items() if "CompilerThre" in kind)
    return {"busy": used["user"] + used["kernel"], "compilers": compilers} | used


def record(machine: Machine, start: int) -> Json:
    """For each second near a fault, the machine's work in it and its nodes' metrics at its end."""
    nodes = [node for node in machine.nodes if node.role in ("log", "ledger", "bank")]
    seconds: Json = {}
    if not nodes and "gateway" not in machine.plan.jobs_of(machine.host):
        return seconds
    with ThreadPoolExecutor(2 * len(nodes) + 1) as threads:
        for at, _ in machine.plan.timetable():
            readings = []
            for second in _seconds(machine.plan, at):
                sleep_until(start + second)
                asked = {node.name: threads.submit(_metrics, machine, node) for node in nodes}
                readings.append((second, usage.read_counters(machine), asked))
            for (second, first, _), (_, last, asked) in pairwise(readings):
                metrics = {name: answer.result() for name, answer in asked.items()}
                seconds[str(second)] = _second(machine, first, last) | {"nodes": metrics}
    return seconds


class _Second:
    """One second on all machines."""

    def __init__(self, results: dict[str, Json], second: int) -> None:
        self.machines: Json = {host: each["seconds"].get(str(second), {}) for host, each in results.items()}
        self.nodes: Json = {
            name: metrics | {"host": host}
            for host, each in self.machines.items()
            for name, metrics in each.get("nodes", {}).items()
        }

    def leader(self, group: str) -> str:
        """One that is cut off may still think that it leads, in an older term."""
        leading = [name for name, each in self.nodes.items() if name.startswith(group) and each.get("leads")]
        return max(leading, key=lambda name: self.nodes[name]["term"], default="")

    def rise(self, before: "_Second", role: str, metric: str) -> int:
        """A node that has restarted counts from 0 again."""
        pairs = (
            (before.nodes.get(name, {}).get(metric), each.get(metric))
            for name, each in self.nodes.items()
            if name.startswith(role)
        )
        return int(sum(max(0, new - old) for old, new in pairs if old is not None and new is not None))


def _due_in(reports: list[Json], name: str, start: int, second: int) -> list[float]:
    at = ((each[name], second - round(each["started_utc_ms"] / 1000 - start)) for each in reports)
    return [values[index] for values, index in at if 0 <= index < len(values)]


def _leader_columns(now: _Second, logged: int) -> str:
    leader = now.leader("log-0")
    if not leader:
        return f"{'none':<9}{logged:>7}{'':>30}"
    node = now.nodes[leader]
    used = now.machines[node["host"]]
    return (
        f"{leader:<9}{logged:>7}{node.get('open', 0):>7.0f}"
        f"{used['busy']:>6.1f}{used['compilers']:>5.1f}{used['io_wait']:>5.1f}{used['stolen']:>7.1f}"
    )


def lines(plan: Plan, results: dict[str, Json], start: int) -> Iterator[str]:
    """A row gives the longest wait of the cash-outs that fell due in its second. Machines are in cores."""
    cash_outs = [each["cash_outs"] for each in results.values() if each.get("cash_outs")]
    for at, fault in plan.timetable():
        yield from (fault, COLUMNS)
        for second in _seconds(plan, at)[1:-1]:
            before, now = _Second(results, second - 1), _Second(results, second)
            stall = max(_due_in(cash_outs, "max_ms_by_second", start, second), default=0) / 1000
            refused = sum(_due_in(cash_outs, "refused_by_second", start, second))
            gateways = (now.machines[host] for host in plan.hosts["gateway"])
            yield (
                f"{second - at:>4}{stall:>10.2f}{refused:>9}  "
                + _leader_columns(now, now.rise(before, "log", "logged"))
                + f"  {now.leader('ledger-0') or 'none':<11}"
                + f"{now.rise(before, 'bank', 'transfers'):>7}{now.rise(before, 'bank', 'conflicts'):>6}  "
                + " ".join(f"{each['busy']:.1f}/{each['compilers']:.1f}" for each in gateways)
            )
