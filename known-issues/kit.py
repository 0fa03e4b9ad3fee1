"""What the cases in this folder share.

A case starts its own cluster from $TALLYWAY (./tallyway) on ports $PORT (11000) to +999, and signals only that cluster.
It exits 1 while its bug is there, 0 once it is gone, and 2 if it could not tell. `--control` leaves the trigger out, and must exit 0.
"""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from pathlib import Path

TW = str(Path(os.environ.get("TALLYWAY", "./tallyway")).resolve())
PORT = int(os.environ.get("PORT", 11000))
CONTROL = "--control" in sys.argv


def decision(id, amount=1000, kind="pay", **fields):
    return {
        "id": id,
        "worker": "w1",
        "kind": kind,
        "amount_minor": amount,
        "currency": "EUR",
        "bank": "bank-3",
        "account": "ACC1",
        **fields,
    }


def until(seconds, probe):
    """The first true value of probe() within the time, or None."""
    end = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < end:
        time.sleep(0.1)
    return found or None


class Cluster:
    def __init__(self, home):
        self.home, self.dir, self.layout, self.children = Path(home), Path(home) / "c", {"nodes": [], "tokens": {}}, []

    def cli(self, *words, stdin=None, timeout=600):
        return subprocess.run(
            [TW, *map(str, words), "--dir", str(self.dir)], input=stdin, capture_output=True, text=True, timeout=timeout
        )

    def reload(self):
        if (self.dir / "cluster.json").exists():
            self.layout = json.loads((self.dir / "cluster.json").read_text())

    def up(self, *options):
        done = self.cli("up", *([] if self.dir.exists() else ["--port", PORT]), *options)
        self.reload()
        assert done.returncode == 0, done.stderr

    def nodes(self, role):
        return [n for n in self.layout["nodes"] if n["role"] == role]

    def node(self, name):
        return next(n for n in self.layout["nodes"] if n["name"] == name)

    def conf(self, node):
        """The folder with the node's node.json and jvm.options."""
        return next(self.dir.glob(f"parties/*/nodes/{node['name']}"))

    def call(self, node, path, body=None, timeout=40):
        """(HTTP status, JSON or text). Status 0 is no answer."""
        token = self.layout["tokens"].get("sandbox" if node["role"] == "bank" or path == "/v1/faults" else node["role"])
        link = http.client.HTTPConnection(urllib.parse.urlsplit(node["url"]).netloc, timeout=timeout)
        try:
            link.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else json.dumps(body),
                {"Content-Type": "application/json"} | ({"Authorization": "Bearer " + token} if token else {}),
            )
            reply = link.getresponse()
            text = reply.read().decode(errors="replace")
            try:
                return reply.status, json.loads(text)
            except ValueError:
                return reply.status, text
        except (OSError, http.client.HTTPException) as problem:
            return 0, repr(problem)
        finally:
            link.close()

    def settle(self, role, path, key, items, seconds=60, again=("retry", "unknown"), **options):
        """Sends the items to the role's running nodes in turn, and again while the status is in `again`. Gives each last result."""
        results, end, turn = [{"status": "unknown"}] * len(items), time.monotonic() + seconds, 0
        while (todo := [i for i, r in enumerate(results) if r["status"] in again]) and time.monotonic() < end:
            running = [n for n in self.nodes(role) if self.alive(n)] or self.nodes(role)
            status, reply = self.call(running[turn % len(running)], path, {key: [items[i] for i in todo], **options})
            for i, result in zip(todo, reply["results"] if status == 200 else []):
                results[i] = result
            turn += 1
            if any(r["status"] in again for r in results):
                time.sleep(0.1)
        return results

    def decide(self, decisions, **options):
        return self.settle("log", "/v1/decisions", "decisions", decisions, **options)

    def payout(self, decisions, **options):
        return self.settle("log", "/v1/payouts", "decisions", decisions, **options)

    def pay(self, issued, **options):
        return self.settle("gateway", "/v1/payments", "receipts", [one["receipt"] for one in issued], **options)

    def bank(self, bank, mode, **options):
        assert self.call(self.nodes("bank")[0], "/v1/faults", {"bank": bank, "mode": mode, **options})[0] == 200

    def transfers(self):
        """All that the sandbox bank executed, repeats included."""
        found, start = [], 0
        while (page := self.call(self.nodes("bank")[0], f"/v1/transfers?from={start}")[1])["transfers"]:
            found, start = found + page["transfers"], page["next"]
        return found

    def health(self, node):
        status, body = self.call(node, "/health", timeout=1)
        return body if isinstance(body, dict) else {}

    def leader(self, role, group=0):
        return until(
            30,
            lambda: next(
                (n for n in self.nodes(role) if n.get("group", 0) == group and self.health(n).get("leader")), None
            ),
        )

    def alive(self, node):
        with contextlib.suppress(OSError):
            return str(self.home).encode() in Path(f"/proc/{node.get('pid')}/cmdline").read_bytes()
        return False

    def send(self, number, *nodes):
        for node in filter(self.alive, nodes):
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], number)

    def kill(self, *nodes, number=signal.SIGKILL):
        self.send(number, *nodes)
        assert until(70, lambda: not any(map(self.alive, nodes))), "a node did not exit"

    def start(self, *nodes, **env):
        """Starts stopped nodes by their own commands, without waiting."""
        for node in nodes:
            with open(node["log"], "ab") as log:
                child = subprocess.Popen(
                    node["command"], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | env
                )
            node["pid"] = child.pid
            self.children.append(child)

    def close(self):
        known = self.layout["nodes"]
        with contextlib.suppress(ValueError):
            self.reload()
        self.send(signal.SIGKILL, *known, *self.layout["nodes"])
        for child in self.children:
            child.kill()
            child.wait()
        until(10, lambda: not any(map(self.alive, known + self.layout["nodes"])))


def main(case):
    """Runs case(cluster), which calls cluster.up() itself, and returns a sentence if the bug showed, or else None."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(tempfile.mkdtemp(prefix="tallyway-case-"))
    try:
        bug = case(cluster)
    except Exception:
        traceback.print_exc()
        print("COULD NOT TELL")
        sys.exit(2)
    finally:
        cluster.close()
        print("kept", cluster.home) if os.environ.get("KEEP") else shutil.rmtree(cluster.home, ignore_errors=True)
    print(f"BUG: {bug}" if bug else "no bug")
    sys.exit(1 if bug else 0)
