"""A cluster whose nodes are this process's children, so that it can do anything to them."""

import http.client
import json
import os
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import cycle
from pathlib import Path
from urllib.request import urlopen

from promisecheck.deployment import Deployment, Node
from promisecheck.record import Json, Record

RECOVERY_PATIENCE_S = 120
POLL_S = 0.2
MOST_RESTARTS = 3
HALT_EXIT_CODE = 70
FAULTS_PATH = "/v1/faults"
"""Takes the sandbox token, on a bank and on the crooked log alike."""
RULINGS_PATH = "/v1/doubts/"


class StuckError(Exception):
    """The cluster did not do in time what it must do by itself."""


@dataclass(frozen=True)
class Shape:
    replicas: int = 3
    lanes: int = 1
    shards: int = 1
    crooked: bool = False
    watch_processes: int = 1


def wait_until(what: str, holds: Callable[[], object], patience_s: float = RECOVERY_PATIENCE_S) -> None:
    deadline = time.monotonic() + patience_s
    while not holds():
        if time.monotonic() > deadline:
            raise StuckError(f"waited {patience_s} s in vain until {what}")
        time.sleep(POLL_S)


class Cluster:
    def __init__(
        self, launcher: Path, first_launcher: Path, directory: Path, port: int, shape: Shape, record: Record
    ) -> None:
        """`first_launcher` makes the cluster, and runs each node until that is among `upgraded`."""
        self.launcher, self.first_launcher, self._shape, self.record = launcher, first_launcher, shape, record
        self.upgraded: set[Node] = set()
        self.port = port
        sizes = [f"--{name}={getattr(shape, name)}" for name in ("replicas", "lanes", "shards")]
        sizes += [f"--watch-processes={shape.watch_processes}"] * (shape.watch_processes > 1)
        init = [
            str(first_launcher),
            "init",
            "sandbox",
            "--hosts=127.0.0.1",
            f"--port={port}",
            f"--dir={directory}",
        ]
        subprocess.run([*init, *sizes], check=True, stdout=subprocess.DEVNULL)
        self.deployment = Deployment(directory)
        self.environments: dict[Node, dict[str, str]] = {}
        self.group_ids: dict[Node, int] = {}
        self.bank_delays: dict[str, int] = {}
        self.lies: dict[Node, str] = {}
        """The board nodes that start as liars, and what each tells."""
        self.may_halt: set[Node] = set()
        self._running: dict[Node, subprocess.Popen[bytes]] = {}
        self._restarts: Counter[Node] = Counter()
        self._lock, self._closed = threading.RLock(), threading.Event()
        record.logs.mkdir(parents=True)

    def open(self) -> None:
        threading.Thread(target=self._supervise, daemon=True).start()
        self.start(self.deployment.nodes)
        self.wait_until_whole()

    def close(self) -> None:
        self._closed.set()
        with self._lock:
            running = list(self._running)
        self.stop(running, signal.SIGKILL)

    def spawn(self, node: Node, party_dir: Path, log_name: str) -> subprocess.Popen[bytes]:
        verb = "crooked-log" if self._shape.crooked and node.role == "log" else "node"
        verb, lies = ("crooked-party", [f"--lies={self.lies[node]}"]) if node in self.lies else (verb, [])
        launcher = self.launcher if node in self.upgraded else self.first_launcher
        with (self.record.logs / f"{log_name}.log").open("ab") as log:
            return subprocess.Popen(
                [str(launcher), verb, node.name, "--dir", str(party_dir), *lies],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | self.environments.get(node, {}),
                group=self.group_ids.get(node),
            )

    def start(self, nodes: Iterable[Node]) -> None:
        with self._lock:
            for node in nodes:
                if node not in self._running and not self._closed.is_set():
                    self._running[node] = self.spawn(node, self.deployment.party_dir(node), node.name)

    def stop(self, nodes: Iterable[Node], how: signal.Signals) -> None:
        with self._lock:
            processes = [self._running.pop(node) for node in nodes if node in self._running]
        for process in processes:
            process.send_signal(how)
        try:
            wait_until("a node stopped", lambda: all(process.poll() is not None for process in processes))
        finally:
            for process in processes:
                process.kill()

    def send(self, nodes: Iterable[Node], which: signal.Signals) -> None:
        with self._lock:
            for node in self._running.keys() & set(nodes):
                self._running[node].send_signal(which)

    def pid(self, node: Node) -> int:
        with self._lock:
            return self._running[node].pid

    def collect_garbage(self) -> None:
        """Has each node in turn make a full collection, with the `jcmd` of the Java that it runs on."""
        with self._lock:
            pids = [process.pid for process in self._running.values()]
        for pid in pids:
            jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
            subprocess.run([str(jcmd), str(pid), "GC.run"], check=True, stdout=subprocess.DEVNULL)

    def ask(self, node: Node, path: str, body: object = None) -> Json:
        """The node's JSON answer, whatever its status code, or nothing if it gives none."""
        connection = http.client.HTTPConnection(node.host, node.ports[0], timeout=5)
        token = self.deployment.tokens.get("bank" if path.startswith(FAULTS_PATH) else node.role)
        if path.startswith(RULINGS_PATH):
            token = self.deployment.token(node, "admin")
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        try:
            method, content = ("GET", None) if body is None else ("POST", json.dumps(body))
            connection.request(method, path, content, headers)
            answer: Json = json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException):
            return {}
        finally:
            connection.close()
        return answer

    def metric(self, node: Node, series: str) -> float:
        """The sum of the series that begin so; 0 if there is none, or the node does not answer."""
        with suppress(OSError, http.client.HTTPException), urlopen(f"{node.url}/metrics", timeout=5) as page:
            lines = page.read().decode().splitlines()
            return sum(float(line.rpartition(" ")[2]) for line in lines if line.startswith(series))
        return 0.0

    def status(self) -> str:
        """What `tallyway status` prints, whatever its exit code."""
        command = [str(self.launcher), "status", "--dir", str(self.deployment.directory)]
        return subprocess.run(command, check=False, capture_output=True, text=True).stdout

    def insist(self, nodes: list[Node], path: str, field: str, body: object = None) -> Json:
        """Asks the nodes in turn, until an answer has this field."""
        turns, answers = cycle(nodes), list[Json]()

        def ask() -> bool:
            answers.append(self.ask(next(turns), path, body))
            return field in answers[-1]

        wait_until(f"{path} was answered", ask)
        return answers[-1]

    def command(self, directory: Path, *words: str) -> None:
        """Runs a command of the product's, which must succeed."""
        if not self.succeeds(directory, *words):
            raise StuckError(f"`tallyway {' '.join(words)}` failed, and commands.log has its words")

    def succeeds(self, directory: Path, *words: str) -> bool:
        with (self.record.logs / "commands.log").open("ab") as log:
            command = [str(self.launcher), *words, "--dir", str(directory)]
            return not subprocess.run(command, check=False, stdout=log, stderr=log).returncode

    def leader(self, group: list[Node]) -> Node:
        found: list[Node] = []

        def look() -> list[Node]:
            found.extend(node for node in group if self.ask(node, "/health").get("leader"))
            return found

        wait_until(f"the group of {group[0].name} had a leader", look)
        return found[0]

    def wait_until_ready(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            wait_until(f"{node.name} was ready", partial(self._is_ready, node))

    def wait_until_whole(self) -> None:
        self.wait_until_ready(self.deployment.nodes)
        wait_until("the log issued receipts", self._is_issuing)

    def note_incident(self, what: str) -> None:
        with self.record.incidents.open("a") as incidents:
            print(f"{time.time():.3f} {what}", file=incidents)

    def _is_ready(self, node: Node) -> bool:
        if self._restarts[node] > MOST_RESTARTS:
            raise StuckError(f"{node.name} keeps exiting")
        return bool(self.ask(node, "/health").get("ready"))

    def _is_issuing(self) -> bool:
        """Posts a new bond after a slash, as the operator would. The judge decides if the slash was right."""
        if self.ask(self.deployment.role("board")[0], "/v1/status").get("standing") == "suspended":
            post = [str(self.launcher), "bond", "post", "--dir", str(self.deployment.directory)]
            subprocess.run(post, check=False, capture_output=True)
        return bool(self.ask(self.deployment.role("log")[0], "/v1/lanes").get("issuing"))

    def _supervise(self) -> None:
        """Restarts a node that exits unasked, as a service manager would, and notes that it did."""
        while not self._closed.wait(POLL_S):
            with self._lock:
                for node, process in list(self._running.items()):
                    if process.poll() is None:
                        continue
                    del self._running[node]
                    if node in self.may_halt and process.returncode == HALT_EXIT_CODE:
                        continue
                    self.note_incident(f"{node.name} exited unasked, with code {process.returncode}")
                    self._restarts[node] += 1
                    if self._restarts[node] <= MOST_RESTARTS:
                        self.start([node])
