#!/usr/bin/env python3
"""Runs builds in turn on a cluster of several machines, which keep in step by the clock alone.

Usage, on every machine: race.py PLAN HOST START DEPLOYMENT WORK BUILD...
"""

import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

from plans import PLANS, Load, Revive, Step, Strike

Node = dict[str, Any]


class Round:
    """One build on a fresh copy of the deployment, as one machine sees it."""

    def __init__(self, host: str, build: Path, directory: Path) -> None:
        self.host, self.build, self.directory = host, build, directory
        self.nodes: list[Node] = json.loads((directory / "trust.json").read_text())["nodes"]
        self.loads: list[tuple[str, subprocess.Popen[str]]] = []
        self.victim: Node | None = None

    def take(self, step: Step) -> None:
        match step:
            case Load(label, arguments):
                if any(node["role"] == "bank" and self.holds(node) for node in self.nodes):
                    self.loads.append((label, self.generator(arguments)))
            case Strike(role, how):
                self.strike(role, how)
            case Revive(emptied):
                self.revive(emptied)

    def generator(self, arguments: str) -> subprocess.Popen[str]:
        program, *rest = arguments.split()
        if program == "bench":
            command = [self.build / "bin/tallyway", "bench", "--json", "--dir", self.directory]
        else:
            command = [self.build / "runtime/bin/java", "-XX:+UseZGC", "-Xms2g"]
            command += [f"@{self.build}/lib/common.options", "-cp", self.build / "lib/tallyway.jar"]
            command += [Path(__file__).parent / program, self.directory]
        return subprocess.Popen([*command, *rest], stdout=subprocess.PIPE, text=True)

    def strike(self, role: str, how: signal.Signals) -> None:
        """Signals the first node that says it leads, once every machine has had time to ask."""
        leader = next((n for n in self.nodes if n["role"] == role and self.leads(n)), None)
        time.sleep(1)
        if leader and self.holds(leader):
            self.victim = next(n for n in self.started() if n["name"] == leader["name"])
            os.kill(self.victim["pid"], how)
            print(self.build.name, how.name, leader["name"], flush=True)

    def revive(self, emptied: bool) -> None:
        if self.victim:
            if emptied:
                shutil.rmtree(self.victim["data_dir"])
            if Path(f"/proc/{self.victim['pid']}").exists():
                os.kill(self.victim["pid"], signal.SIGCONT)
            self.victim = None
            self.up()

    def up(self) -> None:
        command = [self.build / "bin/tallyway", "up", "--dir", self.directory, "--host", self.host]
        command.append("--cold")
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)

    def finish(self) -> None:
        for label, process in self.loads:
            process.kill()
            result = process.communicate()[0].strip() or "unfinished"
            print(self.build.name, label, result, flush=True)
        for node in self.started():
            if Path(f"/proc/{node['pid']}").exists():
                os.kill(node["pid"], signal.SIGKILL)

    def started(self) -> list[Node]:
        listed = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return [node for node in listed if self.holds(node) and node.get("pid")]

    def holds(self, node: Node) -> bool:
        return f"//{self.host}:" in node["url"]

    @staticmethod
    def leads(node: Node) -> bool:
        unchecked = ssl._create_unverified_context()
        try:
            with urllib.request.urlopen(node["url"] + "/health", timeout=0.3, context=unchecked) as r:
                return bool(json.load(r)["leader"])
        except OSError:
            return False


def wait_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def main(plan_name: str, host: str, start: str, deployment: str, work: str, *builds: str) -> None:
    plan = PLANS[plan_name]
    for number, build in enumerate(builds):
        zero = float(start) + number * plan.seconds
        directory = Path(work) / f"round-{number}"
        shutil.copytree(deployment, directory)
        current = Round(host, Path(build), directory)
        wait_until(zero)
        current.up()
        for second, step in plan.steps:
            wait_until(zero + second)
            current.take(step)
        wait_until(zero + plan.seconds - 2)
        current.finish()
        shutil.rmtree(directory / "parties", ignore_errors=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
