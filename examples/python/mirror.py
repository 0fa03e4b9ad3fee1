"""Answers a mirror bank's questions from an old system's CSV table. See docs/shadow.md.

usage: MIRROR_TOKEN=... python3 mirror.py old.csv PORT

The table has id, amount_minor, currency, account and outcome, and perhaps code and returned_minor.
Replace it with a newer one by renaming that over it.
A real service would ask the old system's database.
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
returned: list[dict[str, object]] = []


@lru_cache(maxsize=1)
def read_table(_changed_at_ns: int) -> dict[str, dict[str, str]]:
    with TABLE.open(newline="", encoding="utf-8-sig") as file:
        return {row["id"].strip(): row for row in csv.DictReader(file, restval="")}


def old_payouts() -> dict[str, dict[str, str]]:
    return read_table(TABLE.stat().st_mtime_ns)


def number(cell: str) -> int | str:
    """A cell that is none goes as it is, so that only its own payout waits."""
    try:
        return int(cell)
    except ValueError:
        return cell


def part_of(row: dict[str, str]) -> int | str:
    return number(row.get("returned_minor", "").strip() or "0")


def result_for(payout: dict[str, str], rows: dict[str, dict[str, str]]) -> dict[str, object]:
    references[payout["id"]] = payout["reference"]
    row = rows.get(payout["id"])
    if row is None:
        return {"id": payout["id"], "outcome": "pending"}
    return {
        "id": payout["id"],
        **{name: row.get(name, "") for name in ("outcome", "currency", "account", "code")},
        "amount_minor": number(row.get("amount_minor", "")),
        "returned_minor": part_of(row),
    }


def return_of(row: dict[str, str], reference: str) -> dict[str, object] | None:
    outcome, part = row["outcome"].strip().lower(), part_of(row)
    if outcome == "returned":
        return {"reference": reference}
    if outcome == "paid" and part:
        return {"reference": reference, "returned_minor": part, "paid_minor": number(row["amount_minor"])}
    return None


def returns_after(cursor: int) -> dict[str, object]:
    listed = {json.dumps(each) for each in returned}
    for id_, row in old_payouts().items():
        item = return_of(row, references[id_]) if id_ in references else None
        if item and json.dumps(item) not in listed:
            returned.append(item)
    page = returned[cursor : cursor + 1000]
    end = min(cursor + len(page), len(returned))
    return {"returns": page, "next": str(end)}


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
