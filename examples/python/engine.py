"""Pays two workers over plain HTTP.

The argument is trust.json; LOG_TOKEN and GATEWAY_TOKEN hold the tokens.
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

UNFINISHED = {"retry", "unknown", "in_doubt"}
PAID = {"executed", "already_spent"}
PATIENCE_SECONDS = 60
PAUSE_SECONDS = 0.2


def settle(trust: Json, role: str, path: str, field: str, items: list[Any]) -> list[Json]:
    """Sends each item to one node after another until it is final. Resending is always safe."""
    urls = [node["url"] for node in trust["nodes"] if node["role"] == role]
    # Trust only the party that runs this role, or another party could pose as it.
    authority = next(party["authority"] for party in trust["parties"] if role in party["roles"])
    tls = ssl.create_default_context(cadata=authority)
    headers = {"Authorization": "Bearer " + os.environ[role.upper() + "_TOKEN"]}
    results: list[Json] = [{"status": "unknown"} for _ in items]
    deadline = time.monotonic() + PATIENCE_SECONDS

    for url in itertools.cycle(urls):
        todo = [i for i, result in enumerate(results) if result["status"] in UNFINISHED]
        body = json.dumps({field: [items[i] for i in todo]}).encode()
        try:
            request = urllib.request.Request(url + path, body, headers)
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

    decided = settle(trust, "log", "/v1/decisions", "decisions", decisions)
    if any(result["status"] != "issued" for result in decided):
        sys.exit(f"not all were issued: {[result.get('detail') for result in decided]}")
    paid = settle(trust, "gateway", "/v1/payments", "receipts", [r["receipt"] for r in decided])

    for decision, payment in zip(decided, paid, strict=True):
        print(decision["id"], "slot", decision["slot"], payment["status"])
    sys.exit(any(payment["status"] not in PAID for payment in paid))


if __name__ == "__main__":
    main()
