"""Pays two workers over plain HTTP.

The argument is trust.json, and LOG_TOKEN holds the log's token.
"""

import http.client
import itertools
import json
import os
import ssl
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

Json = dict[str, Any]

UNFINISHED = {"retry", "unknown"}
# A pending payout needs no further call: the log finishes it, unless it needs a person.
TAKEN = {"executed", "pending", "returned"}
WAIT_MS = 5000
PATIENCE_SECONDS = 60
PAUSE_SECONDS = 0.2


def pay_out(trust: Json, decisions: list[Json]) -> list[Json]:
    """Tries one log node after another until each decision is logged or refused. Resending is safe."""
    urls = [node["url"] for node in trust["nodes"] if node["role"] == "log"]
    # Trust only the party that runs the log, or another party could pose as it.
    authority = next(party["authority"] for party in trust["parties"] if "log" in party["roles"])
    tls = ssl.create_default_context(cadata=authority)
    headers = {"Authorization": "Bearer " + os.environ["LOG_TOKEN"]}
    results: list[Json] = [{"status": "unknown"} for _ in decisions]
    deadline = time.monotonic() + PATIENCE_SECONDS

    for url in itertools.cycle(urls):
        todo = [i for i, result in enumerate(results) if result["status"] in UNFINISHED]
        body = json.dumps({"decisions": [decisions[i] for i in todo], "wait_ms": WAIT_MS}).encode()
        try:
            request = urllib.request.Request(url + "/v1/payouts", body, headers)
            with urllib.request.urlopen(request, timeout=10, context=tls) as reply:
                for i, result in zip(todo, json.load(reply)["results"], strict=True):
                    results[i] = result
        except urllib.error.HTTPError as problem:
            if problem.code < 500 and problem.code != 429:
                sys.exit(json.load(problem)["detail"])
        except (OSError, http.client.HTTPException) as lost:
            print(f"{url}: {lost}", file=sys.stderr)
        waits = [r.get("retry_after_ms", 0) / 1000 for r in results if r["status"] in UNFINISHED]
        if not waits or time.monotonic() > deadline:
            break
        time.sleep(max(PAUSE_SECONDS, *waits))
    return results


def main() -> None:
    trust = json.loads(Path(sys.argv[1]).read_text(encoding="utf-8"))
    # An id names one payment for ever, which is what makes a second run safe.
    payouts = [
        {"id": "py-wk01-1", "worker": "w-48211", "amount_minor": 12550, "account": "DE89370400440532013000"},
        {"id": "py-wk01-2", "worker": "w-50377", "amount_minor": 9900, "account": "NL91ABNA0417164300"},
    ]
    decisions = [{"kind": "pay", "currency": "EUR", "bank": "bank-3", **each} for each in payouts]

    for decision, result in zip(decisions, pay_out(trust, decisions), strict=True):
        if result["status"] not in TAKEN:
            sys.exit(f"{decision['id']} is refused or unanswered: {result.get('detail')}")
        if result.get("needs_person"):
            sys.exit(f"{decision['id']} needs a person: {result['reason']}")
        print(decision["id"], "slot", result["slot"], result["status"])


if __name__ == "__main__":
    main()
