#!/usr/bin/env python3
"""One node's `https` URL without a port in trust.json is taken up unchecked, and then every HTTPS call to any other node fails (D112).

The gateway serves TLS, as in any real deployment. The operator's trust file loses the port of a ledger node, which the log never calls.
Nothing shows until the log's nodes are next restarted, one at a time. Then no payout leaves, and no log node names the file. The control keeps the port.
"""

import json
import os
import signal
import time

from kit import CONTROL, decision, main, until


def edit(file, name, change):
    trust = json.loads(file.read_text())
    node = next(n for n in trust["nodes"] if n["name"] == name)
    node["url"] = change(node["url"].replace("http:", "https:"))
    file.with_suffix(".new").write_text(json.dumps(trust))
    os.rename(file.with_suffix(".new"), file)


def case(c):
    c.up("--gateways", 1)
    [gateway] = c.nodes("gateway")

    def pay(id):
        return c.payout([decision(id)], again=("retry", "unknown", "pending"), seconds=40, wait_ms=1000)[0]

    for file in c.dir.glob("parties/*/trust.json"):
        edit(file, gateway["name"], lambda url: url)
    c.kill(gateway, number=signal.SIGTERM)
    c.start(gateway)
    assert pay("first")["status"] == "executed"

    edit(
        c.dir / "parties/operator/trust.json",
        c.nodes("ledger")[0]["name"],
        lambda url: url if CONTROL else url.rsplit(":", 1)[0],
    )
    time.sleep(3)
    for node in c.nodes("log"):
        c.kill(node, number=signal.SIGTERM)
        c.start(node)
        assert until(60, lambda: all(c.health(one).get("ready") for one in c.nodes("log")))
    second = pay("second")
    print(second["status"], second.get("outcome"), [c.health(n) for n in c.nodes("log")])
    print("".join(open(c.nodes("log")[0]["log"]).readlines()[-3:]))
    return (
        second["status"] != "executed"
        and "the trust file was taken up, and 40 s after the log's restart no payout has left"
    )


main(case)
