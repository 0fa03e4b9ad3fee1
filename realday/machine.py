"""One machine's nodes and test store."""

import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
import uuid
from pathlib import Path

from promisecheck.deployment import Deployment, Node
from promisecheck.record import Json
from realday.plan import Plan

STORE_MS = 60
BANK_DELAYS = {"mode": "up", "median_ms": 1000, "p98_ms": 3000}
READY_WITHIN_S = 600


class Machine:
    def __init__(self, plan: Plan, host: str, tallyway: Path, directory: Path) -> None:
        self.plan, self.host, self._tallyway = plan, host, tallyway
        self.deployment = Deployment(directory)
        self.nodes = [node for node in self.deployment.nodes if node.host == host]
        self._tls = ssl.create_default_context(cadata=self.deployment.authorities)
        self._store: subprocess.Popen[bytes] | None = None
        self._memory = Path(tempfile.mkdtemp(prefix="tallyway-day-", dir="/dev/shm"))
        self.trace_folder = self._memory / "trace"
        self.environment = dict(os.environ)
        if plan.trace:
            self.trace_folder.mkdir()
            options = os.environ.get("TALLYWAY_JAVA_OPTS", "")
            self.environment["TALLYWAY_JAVA_OPTS"] = f"{options} -Dtallyway.trace={self.trace_folder}"
        self.ready_after_s: dict[str, dict[str, float]] = {}
        """For each kind of start, how long each node took."""

    def command(self, words: str) -> list[str]:
        return [str(self._tallyway), *words.split(), f"--dir={self.deployment.directory}"]

    def start_store(self) -> None:
        if self.host in (stores := self.plan.hosts["store"]):
            options = f"--only={stores.index(self.host) + 1} --listen={self.host} --delay-ms={STORE_MS}"
            self._store = subprocess.Popen(self.command(f"scale stores {options}"))

    def stop_store(self) -> None:
        if self._store:
            self._store.kill()
            self._store.wait()

    def _declare_identity(self, node: Node) -> None:
        path = self.deployment.settings_dir(node) / "node.json"
        settings = json.loads(path.read_text())
        settings.pop("machine", None)
        if self.plan.machine_identity:
            settings["machine"] = {name: str(self._memory / name) for name in ("identity", "boot_id")}
        path.write_text(json.dumps(settings, indent=2))

    def pretend_reboot(self) -> None:
        """Nodes that are launched from now on find another boot id, and no restart marks."""
        (self._memory / "boot_id").write_text(str(uuid.uuid4()))
        self.environment["RUNTIME_DIRECTORY"] = tempfile.mkdtemp(dir=self._memory)

    def start_nodes(self) -> None:
        for name in ("identity", "boot_id"):
            (self._memory / name).write_text(str(uuid.uuid4()))
        for node in self.nodes:
            if node.role == "log":
                self._declare_identity(node)
            if options := self.plan.jvm_options.get(node.role):
                (self.deployment.settings_dir(node) / "jvm.options").write_text(options + "\n")
        if self.nodes:
            up = self.command(f"up --no-index --host={self.host}")
            subprocess.run(up, check=True, stdout=subprocess.DEVNULL, env=self.environment)

    def stop_nodes(self) -> None:
        if self.nodes:
            subprocess.run(self.command(f"down --host={self.host}"), check=True, stdout=subprocess.DEVNULL)
        shutil.rmtree(self._memory)

    def time_start(self, kind: str, nodes: list[Node], began: float, until: float) -> list[Node]:
        """Notes when each of the nodes is ready, and gives those that were not in time."""
        times = self.ready_after_s.setdefault(kind, {})
        while nodes and time.time() < until:
            for node in nodes:
                if self.ask(node, "/health").get("ready"):
                    times[node.name] = time.time() - began
            nodes = [node for node in nodes if node.name not in times]
            time.sleep(0.1)
        return nodes

    def await_ready(self, began: float) -> None:
        for node in self.time_start("first start", self.nodes, began, began + READY_WITHIN_S):
            raise TimeoutError(f"{node.name} is not ready: {self.ask(node, '/health')}")
        for node in self.nodes:
            for bank in self.deployment.banks if node.role == "bank" else ():
                self.ask(node, "/v1/faults", BANK_DELAYS | {"bank": bank})
                if self.ask(node, f"/v1/banks/{bank}").get("median_ms") != BANK_DELAYS["median_ms"]:
                    raise ValueError(f"{bank} did not take its delays")

    def lock_file(self, node: Node) -> Path:
        return self.deployment.party_dir(node) / "run" / f"{node.name}.pid"

    def names_by_process(self) -> dict[str, str]:
        return {self.lock_file(node).read_text().strip(): node.name for node in self.nodes}

    def send(self, nodes: list[Node], what: signal.Signals) -> None:
        for node in nodes:
            os.kill(int(self.lock_file(node).read_text()), what)

    def launch(self, node: Node) -> None:
        """As a service manager would: at once, and with no checks."""
        with (self.deployment.directory / "logs" / f"{node.name}.log").open("ab") as log:
            subprocess.Popen(self.command(f"node {node.name}"), stdout=log, stderr=log, env=self.environment)

    def log_leader(self) -> Node:
        while True:
            for node in self.deployment.group("log", 0):
                if self.ask(node, "/health").get("leader"):
                    return node
            time.sleep(0.1)

    def ask(self, node: Node, path: str, body: object = None) -> Json:
        """The node's JSON answer, whatever its status code, or nothing if it gives none."""
        try:
            answer: Json = json.loads(self.read(node, path, body))
            return answer
        except ValueError:
            return {}

    def read(self, node: Node, path: str, body: object = None, timeout_s: float = 5) -> bytes:
        connection = (
            http.client.HTTPSConnection(node.host, node.ports[0], timeout=timeout_s, context=self._tls)
            if node.url.startswith("https")
            else http.client.HTTPConnection(node.host, node.ports[0], timeout=timeout_s)
        )
        token = self.deployment.tokens.get(node.role)
        try:
            method, content = ("GET", None) if body is None else ("POST", json.dumps(body))
            connection.request(method, path, content, {"Authorization": f"Bearer {token}"} if token else {})
            return connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            return b""
        finally:
            connection.close()
