"""Pays two workers over plain HTTP.

The argument is trust.json, and LOG_TOKEN holds the log's token. With --follow it then reads the feed.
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
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]

UNFINISHED = {"retry", "unknown"}
# A pending payout needs no further call: the log finishes it, unless it needs a person.
TAKEN = {"executed", "pending", "returned"}
WAIT_MS = 5000
PATIENCE_SECONDS = 60
PAUSE_SECONDS = 0.2


def log_of(trust: Json) -> tuple[list[str], ssl.SSLContext, dict[str, str]]:
    urls = [node["url"] for node in trust["nodes"] if node["role"] == "log"]
    # Trust only the party that runs the log, or another party could pose as it.
    authority = next(party["authority"] for party in trust["parties"] if "log" in party["roles"])
    tls = ssl.create_default_context(cadata=authority)
    return urls, tls, {"Authorization": "Bearer " + os.environ["LOG_TOKEN"]}


def pay_out(trust: Json, decisions: list[Json]) -> list[Json]:
    """Tries one log node after another until each decision is logged or refused. Resending is safe."""
    urls, tls, headers = log_of(trust)
    results: list[Json] = [{"status": "unknown"} for _ in decisions]
    deadline = time.monotonic() + PATIENCE_SECONDS
    timeout = 10

    for url in itertools.cycle(urls):
        todo = [i for i, result in enumerate(results) if result["status"] in UNFINISHED]
        body = json.dumps({"decisions": [decisions[i] for i in todo], "wait_ms": WAIT_MS}).encode()
        try:
            request = urllib.request.Request(url + "/v1/payouts", body, headers)
            with urllib.request.urlopen(request, timeout=timeout, context=tls) as reply:
                for i, result in zip(todo, json.load(reply)["results"], strict=True):
                    results[i] = result
        except urllib.error.HTTPError as problem:
            if problem.code < 500 and problem.code != 429:
                sys.exit(json.load(problem)["detail"])
        except (OSError, http.client.HTTPException) as lost:
            print(f"{url}: {lost}", file=sys.stderr)
            timeout = min(2 * timeout, 30)
        waits = [r.get("retry_after_ms", 0) / 1000 for r in results if r["status"] in UNFINISHED]
        if not waits or time.monotonic() > deadline:
            break
        time.sleep(max(PAUSE_SECONDS, *waits))
    return results


class Outcomes:
    """What an engine's database keeps of each payout. Answers and events may arrive in any order."""

    def __init__(self) -> None:
        self.by_id: dict[str, str] = {}
        self._event_at_ms: dict[str, int] = {}

    def store_event(self, event: Json) -> None:
        self.by_id[event["id"]] = event["outcome"]
        self._event_at_ms[event["id"]] = event["outcome_at_ms"] or 0

    def store_answer(self, result: Json) -> None:
        # An answer that waited for another payout's bank may be older than an event that came meanwhile.
        if result["outcome_at_ms"] > self._event_at_ms.get(result["id"], -1):
            self.by_id[result["id"]] = result["outcome"]


def events(trust: Json) -> Iterator[Json]:
    """Reads the feed until it is quiet. A real engine stores `next`, and tries other nodes as above."""
    urls, tls, headers = log_of(trust)
    after = ""
    while True:
        request = urllib.request.Request(f"{urls[0]}/v1/events?wait_ms=2000{after}", headers=headers)
        with urllib.request.urlopen(request, timeout=10, context=tls) as reply:
            page = json.load(reply)
        if not page["events"]:
            return
        yield from page["events"]
        after = "&after=" + page["next"]


def follow(trust: Json, results: list[Json]) -> None:
    outcomes = Outcomes()
    for event in events(trust):
        outcomes.store_event(event)
    for result in results:
        outcomes.store_answer(result)
        print(result["id"], "is", outcomes.by_id[result["id"]])


def main() -> None:
    trust = json.loads(Path(sys.argv[1]).read_text(encoding="utf-8"))
    # An id names one payment for ever, which is what makes a second run safe.
    payouts = [
        {"id": "py-wk01-1", "worker": "w-48211", "amount_minor": 12550, "account": "DE89370400440532013000"},
        {"id": "py-wk01-2", "worker": "w-50377", "amount_minor": 9900, "account": "NL91ABNA0417164300"},
    ]
    decisions = [{"kind": "pay", "currency": "EUR", "bank": "bank-3", **each} for each in payouts]

    results = pay_out(trust, decisions)
    for decision, result in zip(decisions, results, strict=True):
        if result["status"] not in TAKEN:
            sys.exit(f"{decision['id']} is refused or unanswered: {result.get('detail')}")
        if result.get("needs_person"):
            sys.exit(f"{decision['id']} needs a person: {result['reason']}")
        print(decision["id"], "slot", result["slot"], result["status"])
    if "--follow" in sys.argv[2:]:
        follow(trust, results)


if __name__ == "__main__":
    main()
