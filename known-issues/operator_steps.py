"""The manual's steps for changing members and trust files, on a local cluster."""

import json
import os
import re
import signal
import subprocess
import time

from kit import PORT, TW, until

PARTY = {"log": "operator", "ledger": "payments"}


def tool(c, party, *words, timeout=300):
    """Runs a command in one party's directory."""
    return subprocess.run(
        [TW, *map(str, words), "--dir", str(c.dir / "parties" / party)], capture_output=True, text=True, timeout=timeout
    )


def must(done):
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def trust_of(c, party):
    return json.loads((c.dir / "parties" / party / "trust.json").read_text())


def hand_out(c, trust, parties=None):
    """Copies a trust file into place, for every party or for those named."""
    folders = [c.dir / "parties" / p for p in parties] if parties else [c.dir, *(c.dir / "parties").iterdir()]
    for folder in folders:
        draft = folder / "trust.draft"
        draft.write_text(json.dumps(trust, indent=1))
        os.replace(draft, folder / "trust.json")


def set_up_replica(c, role, name, offset):
    """`init node`, and hands out the new trust file. Gives the node, not yet started."""
    party, port = PARTY[role], PORT + offset
    must(tool(c, party, "init", "node", f"{name}=127.0.0.1:{port}/{port + 100}"))
    hand_out(c, trust_of(c, party))
    model = c.nodes(role)[0]
    node = {
        **model,
        "name": name,
        "url": f"http://127.0.0.1:{port}",
        "pid": None,
        "group": int(name.split("-")[1]),
        "log": str(c.dir / "logs" / f"{name}.log"),
        "data_dir": str(c.dir / "parties" / party / "data" / name),
        "command": [name if word == model["name"] else word for word in model["command"]],
    }
    c.layout["nodes"].append(node)
    return node


def add_replicas(c, role, names, offset):
    nodes = [set_up_replica(c, role, name, offset + i) for i, name in enumerate(names)]
    c.start(*nodes)
    for node in nodes:
        must(tool(c, PARTY[role], "member", "add", node["name"]))
    assert until(60, lambda: all(c.health(n).get("ready") for n in nodes)), "a new replica is not ready"
    return nodes


def remove_replica(c, node):
    """`member remove`, then stops the node and drops it from the trust files."""
    party = PARTY[node["role"]]
    must(tool(c, party, "member", "remove", node["name"]))
    c.kill(node, number=signal.SIGTERM)
    trust = trust_of(c, party)
    trust["nodes"] = [n for n in trust["nodes"] if n["name"] != node["name"]]
    hand_out(c, trust)
    c.layout["nodes"].remove(node)


def status(c):
    return json.loads(c.cli("status", "--json").stdout)


def metric(c, node, name):
    found = re.search(rf"^{re.escape(name)} (\S+)$", str(c.call(node, "/metrics", timeout=2)[1]), re.M)
    return float(found[1]) if found else None


def give_lead_to(c, wanted, seconds=120):
    """Restarts whichever other replica leads, one at a time, until this one does. Says whether it did."""
    role, number = wanted["role"], wanted.get("group", 0)
    group = [n for n in c.nodes(role) if n.get("group", 0) == number]
    end, turn = time.monotonic() + seconds, 0
    while (leader := c.leader(role, number)) is not wanted and time.monotonic() < end:
        assert leader, "the group has no leader"
        turn += 1
        c.kill(
            leader, number=signal.SIGTERM if turn <= 2 else signal.SIGKILL
        )  # Hand-overs can go to and fro between two.
        c.start(leader)
        assert until(60, lambda: all(c.health(n).get("ready") for n in group)), "a restarted replica is not ready"
    print(wanted["name"], "leads" if leader is wanted else "does not lead", "after", turn, "restart(s) of others")
    return leader is wanted
