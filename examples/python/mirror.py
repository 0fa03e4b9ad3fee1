"""Answers a mirror bank's questions from an old system's CSV table. See docs/shadow.md.

usage: MIRROR_TOKEN=... python3 mirror.py old.csv PORT

The table has id, amount_minor, currency, account and outcome, and perhaps code. Replace it with a
newer one by renaming that over it. A real service would ask the old system's database.
"""

import csv
import hmac
import json
import os
import sys
from functools import lru_cache
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

TABLE, PORT = Path(sys.argv[1]), int(sys.argv[2])
AUTHORIZATION = f"Bearer {os.environ['MIRROR_TOKEN']}"

# A return is listed by Tallyway's reference. A real service keeps these two in its database.
references: dict[str, str] = {}
returned: list[str] = []


@lru_cache(maxsize=1)
def read_table(_changed_at_ns: int) -> dict[str, dict[str, str]]:
    with TABLE.open(newline="", encoding="utf-8-sig") as file:
        return {row["id"]: row for row in csv.DictReader(file)}


def old_payouts() -> dict[str, dict[str, str]]:
    return read_table(TABLE.stat().st_mtime_ns)


def result_for(payout: dict[str, str], rows: dict[str, dict[str, str]]) -> dict[str, object]:
    references[payout["id"]] = payout["reference"]
    row = rows.get(payout["id"])
    if row is None:
        return {"id": payout["id"], "outcome": "pending"}
    return {
        **{name: row[name] for name in ("id", "outcome", "currency", "account")},
        "amount_minor": int(row["amount_minor"]),
        "code": row.get("code", ""),
    }


def returns_after(cursor: int) -> dict[str, object]:
    listed = set(returned)
    for id_, row in old_payouts().items():
        if row["outcome"] == "returned" and id_ in references and references[id_] not in listed:
            returned.append(references[id_])
    page = returned[cursor : cursor + 1000]
    end = min(cursor + len(page), len(returned))
    return {"returns": [{"reference": each} for each in page], "next": str(end)}


class Mirror(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.admits():
            rows = old_payouts()
            self.answer({"results": [result_for(p, rows) for p in json.loads(body)["payouts"]]})

    def do_GET(self) -> None:
        if self.admits():
            after = parse_qs(urlsplit(self.path).query).get("after", ["0"])[0]
            self.answer(returns_after(int(after)))

    def admits(self) -> bool:
        if hmac.compare_digest(self.headers.get("Authorization", ""), AUTHORIZATION):
            return True
        self.send_error(401)
        return False

    def answer(self, body: dict[str, object]) -> None:
        text = json.dumps(body).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)


ThreadingHTTPServer(("127.0.0.1", PORT), Mirror).serve_forever()
