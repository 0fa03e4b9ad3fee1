"""The old payout system, which a mirror bank asks what it did."""

import asyncio
import json
import time
from contextlib import suppress
from urllib.parse import parse_qs, urlsplit

from promisecheck.deployment import MIRROR_BANK, Deployment
from promisecheck.record import Exchange, Json, Tape, encode_json

OLD_WORD = "old_word"
"""The purpose of a note that a row has changed. It is made before a gateway can read that."""


class OldSystem:
    def __init__(self, deployment: Deployment, tape: Tape) -> None:
        self._address, self._tape = urlsplit(deployment.bank_options(MIRROR_BANK)["url"]), tape
        self._rows: dict[str, Json] = {}
        self._references: dict[str, str] = {}
        self._returned: list[Json] = []

    async def run(self) -> None:
        server = await asyncio.start_server(self._serve, self._address.hostname, self._address.port)
        await server.serve_forever()

    def enter(self, decision: Json, outcome: str) -> None:
        row = {name: decision[name] for name in ("id", "amount_minor", "currency", "account")}
        row["outcome"] = outcome
        self._tape.write(Exchange(OLD_WORD, MIRROR_BANK, time.time(), time.time(), got=row))
        self._rows[row["id"]] = row
        if outcome == "returned":
            self._returned.append({"reference": self._references[row["id"]]})

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, EOFError, asyncio.CancelledError):
            while True:
                request, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                headers = dict(line.lower().split(": ", 1) for line in lines)
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                answer = encode_json(self._look_up(body) if body else self._list(request.split()[1]))
                head = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
                writer.write((head % len(answer)).encode() + answer)
        writer.close()

    def _look_up(self, body: bytes) -> Json:
        asked = json.loads(body)["payouts"]
        self._references |= {payout["id"]: payout["reference"] for payout in asked}
        return {"results": [self._rows.get(p["id"], {"id": p["id"], "outcome": "pending"}) for p in asked]}

    def _list(self, target: str) -> Json:
        after = int(parse_qs(urlsplit(target).query).get("after", ["0"])[0])
        return {"returns": self._returned[after:], "next": str(len(self._returned))}
