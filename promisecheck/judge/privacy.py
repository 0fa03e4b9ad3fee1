"""Looks for secrets, accounts, amounts and names in the nodes' logs, in their metrics and on the board."""

import base64
import json
import re
from collections.abc import Iterable, Iterator

from promisecheck.formats.board import Block
from promisecheck.judge.findings import Findings, Promise
from promisecheck.record import Exchange, Record

_PRIVATE_PART = re.compile(rb"tw1\.[\w-]+\.[\w-]{40}")


def _places(record: Record, reads: list[Exchange], blocks: Iterable[Block]) -> Iterator[tuple[str, bytes]]:
    for log in sorted(record.logs.glob("*.log")):
        yield f"the log {log.name}", log.read_bytes()
    for read in reads:
        if read.purpose == "metrics":
            yield f"the metrics of {read.node}", "\n".join(read.got["lines"]).encode()
    yield "the board's blocks", b"".join(block.items() for block in blocks)


def judge_privacy(record: Record, reads: list[Exchange], blocks: Iterable[Block], findings: Findings) -> None:
    things = {
        name: [base64.b64decode(form) for form in forms]
        for name, forms in json.loads(record.private.read_text()).items()
    }
    for place, content in _places(record, reads, blocks):
        found = [name for name, forms in things.items() if any(form in content for form in forms)]
        found += ["a receipt's private part"] if _PRIVATE_PART.search(content) else []
        findings.check(Promise.PRIVACY, not found, 0, "%s: %s", place, ", ".join(found))
