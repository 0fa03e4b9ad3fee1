#!/usr/bin/env python3
"""One entry that nobody can give stops a lane's holds and claw-backs for good, and soon all its pay, despite a new bond (D15, D88).

While the watches are stopped, one decision is sealed, and its bytes are then damaged on all three replicas. The watches come back, demand
it, and the operator loses its bond, as it should. After `bond post` and `watch clear` the log issues again, but both audits wait at that
window for ever. So a new hold is never executed. With `--pay` the case also waits until the audit is 10 minutes behind, when ordinary pay
stops too. The control leaves the damage out.
"""

import json
import signal
import sys
import time

import edges_wire as wire
from kit import CONTROL, decision, main, until
from operator_steps import tool

WAITING = ("retry", "unknown", "pending")


def case(c):
    c.up("--gateways", 1, "--demand-deadline", 31)
    assert c.payout([decision("wage-1")], again=WAITING)[0]["status"] == "executed"
    files = [f"{n['data_dir']}/state/archive/entries-0000000000000000.seg" for n in c.nodes("log")]
    c.kill(*c.nodes("watch"), number=signal.SIGTERM)
    lost = c.decide([decision("lost", account="ACC2")])[0]
    assert c.cli("prove", "-", stdin=json.dumps(lost)).returncode == 0
    sealed = time.monotonic()
    time.sleep(15)  # Until every replica has flushed it, and will not replay it.
    for file in [] if CONTROL else files:
        with open(file, "r+b") as entries:
            entries.seek(-40, 2)
            entries.write(bytes(16))
    c.start(*c.nodes("watch"))

    def audits():
        return [
            body["lanes"][0] if code == 200 else {} for code, body in (c.call(n, "/v1/audit") for n in c.nodes("watch"))
        ]

    def passed():
        return all(one.get("audited_windows", 0) > lost["slot"] >> 20 for one in audits())

    assert until(120, lambda: passed() or wire.convictions(c)), "the entry was neither copied nor demanded"
    if not CONTROL:
        convicted = wire.convictions(c)
        print("convictions:", [(one["offence"], one["forfeited"]) for one in convicted])
        assert convicted and convicted[0]["offence"] == "missed_demand", "the entry was not lost"
        assert until(60, lambda: c.cli("bond", "post").returncode == 0)
        print("watch clear:", [tool(c, party, "watch", "clear").returncode for party in ("payments", "union")])
    assert c.payout([decision("wage-2")], again=WAITING)[0]["status"] == "executed"
    hold = c.payout([decision("hold-1", kind="hold")], again=WAITING, seconds=90)[0]
    print("a new hold:", {k: hold.get(k) for k in ("status", "reason", "detail")})
    print("audits:", [{k: one.get(k) for k in ("audited_windows", "sealed_windows", "lag_ms")} for one in audits()])
    stopped = ["holds"] * (hold["status"] != "executed")
    if "--pay" in sys.argv:
        until(
            640 - (time.monotonic() - sealed),
            lambda: time.sleep(2) or passed() or min(one.get("lag_ms", 0) for one in audits()) > 605_000,
        )
        pay = c.payout([decision("wage-3")], again=WAITING, seconds=20)[0]
        print("new pay:", {k: pay.get(k) for k in ("status", "reason", "detail")})
        stopped += ["pay"] * (pay["status"] != "executed")
    print("convictions:", [(one["offence"], one["forfeited"]) for one in wire.convictions(c)])
    if stopped:
        assert not passed() and not CONTROL, "payments wait for another reason"
        print(
            "status:",
            " ".join(
                line.strip()
                for line in c.cli("status").stdout.splitlines()
                if "audit" in line.lower() or "watch" in line
            )[:700],
        )
        return f"under a new bond, the audit still waits for one lost entry, and the lane executes no {' and no '.join(stopped)}"


main(case)
