"""The machine that makes the old log. It hands out the files, sets the start and gathers the results."""

import json
import socket
import subprocess
import threading
import time
import urllib.request
from contextlib import closing
from http.client import HTTPConnection, HTTPResponse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from shutil import copyfileobj
from urllib.error import HTTPError, URLError

from promisecheck.deployment import Deployment
from promisecheck.record import Json
from realday.notes import key_of
from realday.plan import NODE_ROLES, Plan

PORT_AT = 37
"""From the plan's first port. No node has it."""
GENERATORS_START_S = 25
DEMANDS_SIGNED_PER_S = 2000
CLOCK_READINGS = 25


def preload(plan: Plan, tallyway: Path, directory: Path) -> None:
    places = [f"--place={role}={','.join(plan.hosts[role])}" for role in NODE_ROLES]
    groups = f"--lanes={plan.lanes} --replicas={plan.replicas}"
    watches = f"--watches={plan.watches} --watch-processes={plan.watch_processes}"
    shape = f"--port={plan.port} {groups} {watches} --gateways={plan.gateways} --bank-contract=keys"
    sizes = f"--leaves={plan.decisions} --subjects={plan.accounts} --tables-in=/dev/shm"
    for words in (
        ["init", "sandbox", f"--hosts={plan.origin}", *places, *shape.split()],
        ["scale", "preload", f"--store-hosts={','.join(plan.hosts['store'])}", *sizes.split()],
    ):
        subprocess.run([tallyway, *words, f"--dir={directory}"], check=True, stdout=subprocess.DEVNULL)


class Origin(ThreadingHTTPServer):
    """It serves the trial deployment's keys, so it answers only the plan's machines."""

    request_queue_size = 1024

    def __init__(self, plan: Plan, directory: Path) -> None:
        super().__init__((plan.origin, plan.port + PORT_AT), _Handler)
        self.plan, self.deployment = plan, Deployment(directory)
        self.results: dict[str, Json] = {}
        self.start = 0
        self.all_here = threading.Barrier(len(plan.every_host), self._set_start)
        self._known = {"127.0.0.1", *map(socket.gethostbyname, plan.every_host)}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def knows(self, address: str) -> bool:
        return address in self._known

    def _set_start(self) -> None:
        lead_s = max(self.plan.warmup_s, self.plan.demands // DEMANDS_SIGNED_PER_S)
        self.start = int(time.time()) + GENERATORS_START_S + lead_s

    def packing_for(self, host: str) -> list[str]:
        directory = self.deployment.directory
        others = [self.deployment.data_dir(node) for node in self.deployment.nodes if node.host != host]
        if not {"store", "demands"} & set(self.plan.jobs_of(host)):
            others.append(directory / "seeded")
        left_out = [f"--exclude=./{path.relative_to(directory)}" for path in others]
        return ["tar", "-b2048", "-C", str(directory), *left_out, "-cf-", "."]


class _Handler(BaseHTTPRequestHandler):
    server: Origin
    disable_nagle_algorithm = True

    def do_POST(self) -> None:
        if not self.server.knows(self.client_address[0]):
            self.send_error(403)
            return
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.end_headers()
        if self.path == "/files":
            subprocess.run(self.server.packing_for(body["host"]), stdout=self.connection.fileno(), check=True)
        elif self.path == "/clock":
            self.wfile.write(str(time.time_ns() // 1000).encode())
        elif self.path == "/samples":
            taken = (each.get("cash_outs", {}).get("samples", {}) for each in self.server.results.values())
            keys = [key_of(sample) for kinds in taken for samples in kinds.values() for sample in samples]
            self.wfile.write(json.dumps(keys).encode())
        else:
            self.server.results[body["host"]] = body
            self.server.all_here.wait()
            self.wfile.write(str(self.server.start).encode())

    def log_message(self, format: str, *args: object) -> None:
        pass


def _call(plan: Plan, path: str, body: Json) -> HTTPResponse:
    """Waits for the origin, which listens only once it has made the log."""
    while True:
        try:
            url = f"http://{plan.origin}:{plan.port + PORT_AT}{path}"
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            response: HTTPResponse = direct.open(url, json.dumps(body).encode())
            return response
        except HTTPError:
            raise
        except URLError:
            time.sleep(1)


def fetch_files(plan: Plan, host: str, directory: Path) -> None:
    partial = directory.with_name(directory.name + ".partial")
    partial.mkdir(mode=0o700, parents=True, exist_ok=True)
    with subprocess.Popen(["tar", "-b2048", "-C", partial, "-xpf-"], stdin=subprocess.PIPE) as tar:
        assert tar.stdin
        copyfileobj(_call(plan, "/files", {"host": host}), tar.stdin, 1 << 20)
    if tar.returncode:
        raise subprocess.CalledProcessError(tar.returncode, "tar")
    partial.rename(directory)


def meet(plan: Plan, host: str, results: Json) -> int:
    """Waits for every machine. Gives the time at which a day would start if they are all ready."""
    return int(_call(plan, "/meeting", results | {"host": host}).read())


def sampled(plan: Plan) -> set[int]:
    """The payouts that the generators have picked to be followed."""
    return set(json.load(_call(plan, "/samples", {})))


def compare_clocks(plan: Plan) -> tuple[int, int]:
    """The time here, and how far it is ahead of the origin's, in microseconds, by the quickest round trip."""

    def reading() -> tuple[int, int]:
        with closing(HTTPConnection(plan.origin, plan.port + PORT_AT)) as connection:
            connection.connect()
            asked = time.time_ns() // 1000
            connection.request("POST", "/clock", b"{}")
            theirs = int(connection.getresponse().read())
            heard = time.time_ns() // 1000
            return heard - asked, (asked + heard) // 2 - theirs

    return time.time_ns() // 1000, min(reading() for _ in range(CLOCK_READINGS))[1]
