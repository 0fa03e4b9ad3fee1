#!/usr/bin/env python3
"""Holds whose `ref` was paid before they were logged are listed for a person as `awaiting_ref`, when only their bank was down.

The age limit is 10 s here. The control's holds have no `ref`, and are listed as `too_old`.
"""

import collections
import json
import signal

from kit import CONTROL, decision, main, until


def case(c):
    c.up("--gateways", 1)
    logs = c.nodes("log")
    for node in logs:
        path = c.conf(node) / "node.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"limits": {"payout_max_age_s": 10}}))
        c.kill(node, number=signal.SIGTERM)
        c.start(node)
        assert until(90, lambda: c.health(node).get("ready"))
    assert c.payout([decision("pay")], again=("retry", "unknown", "pending"))[0]["status"] == "executed"
    c.bank("bank-3", "down")
    c.payout([decision("probe")], wait_ms=3000)
    for i in range(10):
        c.payout([decision(f"hold-{i}", kind="hold", **({} if CONTROL else {"ref": "pay"}))], wait_ms=0)
        until(0.7, lambda: False)

    def listed():
        status, page = c.call(logs[0], "/v1/payouts?needs_person=1")
        holds = [row["reason"] for row in page["payouts"] if row["id"].startswith("hold")] if status == 200 else []
        return len(holds) == 10 and collections.Counter(holds)

    reasons = until(100, listed)
    print("pay reads", c.call(logs[0], "/v1/payouts?id=pay")[1]["outcome"], "; the holds' reasons:", dict(reasons))
    return (
        reasons["awaiting_ref"]
        and f"{reasons['awaiting_ref']} of 10 holds are said to wait for a payment that was executed before they were logged"
    )


main(case)
