"""The faults. Each machine does its own part of each, by the clock."""

import signal
import socket
import subprocess
import time
from collections.abc import Callable

from promisecheck.deployment import Node
from promisecheck.record import Json
from realday.machine import Machine
from realday.plan import FAULTS

ASKED_AHEAD_S = 3
LOST_S = 10
POWER_OFF_S = 1
STORE_DOWN_S = 30


def _freeze(machine: Machine, nodes: list[Node]) -> None:
    machine.send(nodes, signal.SIGSTOP)
    try:
        time.sleep(LOST_S)
    finally:
        machine.send(nodes, signal.SIGCONT)


def _freeze_leader(machine: Machine, leader: Node) -> None:
    if leader in machine.nodes:
        _freeze(machine, [leader])


def _cut_site(machine: Machine, leader: Node) -> None:
    """Its servers lose every other machine. On one machine, they freeze instead."""
    site = machine.plan.cut_off_with(leader.host)
    inside = machine.host in site
    if machine.host.startswith("127."):
        _freeze(machine, machine.nodes if inside else [])
        return
    beyond = [socket.gethostbyname(host) for host in machine.plan.every_host if (host in site) != inside]

    # Packets that are sent to loopback for another machine vanish, and their sender is told nothing.
    def routes(verb: str) -> None:
        lines = "".join(f"route {verb} {address}/32 dev lo\n" for address in beyond)
        subprocess.run(["ip", "-batch", "-"], input=lines, text=True, check=True)

    routes("add")
    try:
        time.sleep(LOST_S)
    finally:
        routes("delete")


def _cut_power(machine: Machine, _: Node) -> None:
    """Every replica dies, and starts as after a reboot: with no page cache and no restart mark."""
    replicas = [node for node in machine.nodes if node.role == "log"]
    machine.send(replicas, signal.SIGKILL)
    back_at = time.time() + POWER_OFF_S
    for node in replicas:
        evict = "-type f -size +1M -exec dd if={} iflag=nocache count=0 status=none ;"
        subprocess.run(["find", "-L", machine.deployment.data_dir(node), *evict.split()], check=False)
    machine.pretend_reboot()
    sleep_until(back_at)
    began = time.time()
    for node in replicas:
        lock = machine.lock_file(node)
        lock.rename(lock.with_suffix(f".{int(back_at)}"))
        machine.launch(node)
    machine.time_start("power cut", replicas, began, began + machine.plan.fault_gap_s - 2 * ASKED_AHEAD_S)


def _stop_store(machine: Machine, _: Node) -> None:
    if machine.host == machine.plan.hosts["store"][0]:
        machine.stop_store()
        time.sleep(STORE_DOWN_S)
        machine.start_store()


_ACTIONS: dict[str, Callable[[Machine, Node], None]] = dict(
    zip(FAULTS, (_freeze_leader, _cut_site, _cut_power, _stop_store), strict=True)
)


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


def follow_timetable(machine: Machine, start: int) -> Json:
    """Gives the leader that this machine took each fault to be aimed at."""
    leaders: Json = {}
    for second, fault in machine.plan.timetable():
        sleep_until(start + second - ASKED_AHEAD_S)
        leader = machine.log_leader()
        leaders[str(second)] = leader.name
        sleep_until(start + second)
        _ACTIONS[fault](machine, leader)
    return leaders
