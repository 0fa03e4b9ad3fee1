"""Object stores of the check's own, which hold the only copies of closed history and can fail."""

import re
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from promisecheck.faults.cluster import Cluster, wait_until
from promisecheck.faults.trial import Trial

FIRST_PORT_AT = 980
SLOW_S = 2
MENDING_PATIENCE_S = 240
CHECK_KIB_PER_S = 4096
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": "dummy",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}


class Store(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, port: int) -> None:
        super().__init__(("127.0.0.1", port), _Handler)
        self.url = f"http://127.0.0.1:{port}/bucket"
        self.objects: dict[str, bytes] = {}
        self.condition = "well"
        self.cold_reads = 0
        """Of ranges inside an object, which no check of the node's own asks for."""
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request: object, client_address: object) -> None:
        """Nodes are killed in the middle of their requests."""

    def lane_keys(self) -> list[str]:
        return [key for key in sorted(self.objects.copy()) if "/lane-" in key]


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Store

    def do_PUT(self) -> None:
        length = int(self.headers["Content-Length"])
        body = self.rfile.read(length)
        if not self._answers() or len(body) < length:
            return
        if self.server.condition == "full":
            self._refuse(507, "StorageFull")
        else:
            self.server.objects[self.path] = body
            self._send(200, b"")

    def do_GET(self) -> None:
        if not self._answers():
            return
        body = self.server.objects.get(self.path)
        first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
        if body is None:
            self._refuse(404, "NoSuchKey")
        elif last >= len(body):
            self._refuse(416, "InvalidRange")
        else:
            self.server.cold_reads += first % (1 << 20) > 0 and first < last
            self._send(206, body[first : last + 1], f"bytes {first}-{last}/{len(body)}")

    def log_message(self, format: str, *args: object) -> None:
        """The fault log says what matters."""

    def _answers(self) -> bool:
        while self.server.condition == "silent":
            time.sleep(0.2)
        if self.server.condition == "slow":
            time.sleep(SLOW_S)
        self.close_connection = self.server.condition == "down"
        return not self.close_connection

    def _refuse(self, status: int, code: str) -> None:
        self._send(status, f"<Error><Code>{code}</Code></Error>".encode())

    def _send(self, status: int, body: bytes, content_range: str = "") -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        if content_range:
            self.send_header("Content-Range", content_range)
        self.end_headers()
        self.wfile.write(body)


_by_role: dict[str, list[Store]] = {}
"""Each run has a process of its own."""


def open_stores(cluster: Cluster) -> None:
    """Two for the log and two for the watches. Call it before any node starts."""
    stores = [Store(cluster.port + FIRST_PORT_AT + number) for number in range(4)]
    _by_role.update(log=stores[:2], watch=stores[2:])
    for node in cluster.deployment.role("log", "watch"):
        cluster.environments[node] = cluster.environments.get(node, {}) | ENVIRONMENT
        cluster.deployment.update_settings(node, limits={"store_check_kib_per_s": CHECK_KIB_PER_S})
    for watch in cluster.deployment.role("watch"):
        own = {"stores": _urls("watch"), "drop_local_copies": True}
        cluster.deployment.update_settings(watch, object_stores=own)


def use_stores(trial: Trial) -> None:
    """Has the log drop its local copies, and waits until clients' requests reach the stores."""
    cluster = trial.cluster
    with trial.logged([], "moving history to the stores"):
        cluster.command(cluster.deployment.directory, "stores", "set", *_urls("log"), "--drop-local-copies")
        wait_until(
            "the log and the watches read history from their stores",
            lambda: all(any(store.cold_reads for store in pair) for pair in _by_role.values()),
        )


def condition(name: str) -> Callable[[Trial], None]:
    def hold(trial: Trial) -> None:
        store = trial.rng.choice(_by_role[trial.role])
        with trial.logged([], f"a store is {name}"):
            store.condition = name
            trial.hold(12, 15)
            store.condition = "well"

    return hold


def spoil(trial: Trial) -> None:
    """One store loses some objects and changes others. The nodes must put them all back."""
    store, other = trial.rng.sample(_by_role[trial.role], 2)
    shared = [key for key in store.lane_keys() if key in other.objects]
    keys = trial.rng.sample(shared, (len(shared) + 1) // 2)
    with trial.logged([], f"a store has lost or changed {len(keys)} objects"):
        for key in keys[::2]:
            del store.objects[key]
        for key in keys[1::2]:
            changed = bytearray(store.objects[key])
            changed[trial.rng.randrange(len(changed))] ^= 1
            store.objects[key] = bytes(changed)
        wait_until(
            "the store was mended",
            lambda: all(store.objects.get(key) == other.objects[key] for key in keys),
            MENDING_PATIENCE_S,
        )


def _urls(role: str) -> list[str]:
    return [store.url for store in _by_role[role]]
