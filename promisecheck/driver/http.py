"""A small HTTP/1.1 client. It never resends, and says whether a failed request can have arrived."""

import asyncio
import copy
import json
import ssl
import time
from collections import defaultdict

from promisecheck.deployment import Deployment, Node
from promisecheck.record import Exchange, Json, encode_json

TIMEOUT_S = 10.0
IDLE_LIMIT_S = 30.0
RETRY_PAUSE_S = 0.2
NDJSON = "application/x-ndjson"
BROKEN_OFF = {"status": "unknown", "reason": "unavailable"}
MISANSWERED = {"status": "refused", "reason": "not exactly one line"}

_Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class NoAnswerError(Exception):
    def __init__(self, cause: BaseException, delivered: bool) -> None:
        super().__init__(type(cause).__name__)
        self.delivered = delivered


class Http:
    def __init__(self, deployment: Deployment, **tokens: str) -> None:
        """`tokens` take the place of those roles' usual ones."""
        self._tokens = deployment.tokens | tokens
        self._tls = ssl.create_default_context(cadata=deployment.authorities)
        self._idle: dict[Node, list[tuple[float, _Connection]]] = defaultdict(list)

    def under(self, **tokens: str) -> "Http":
        """Shares this one's connections, so that a node must judge each request by its own token."""
        other = copy.copy(self)
        other._tokens = self._tokens | tokens
        return other

    async def fetch(
        self,
        node: Node,
        path: str,
        body: object = None,
        timeout: float = TIMEOUT_S,
        lines: bytearray | None = None,
    ) -> tuple[int, bytes]:
        """GETs the path, or POSTs a JSON body to it, unless a method stands before it.

        With `lines`, asks for results to be streamed there.
        """
        writer = None
        try:
            async with asyncio.timeout(timeout):
                reader, writer = await self._connect(node)
                writer.write(self._request(node, path, body, lines is not None))
                answer = await _read_response(reader, lines)
        except (OSError, EOFError) as error:
            if writer:
                writer.transport.abort()
            raise NoAnswerError(error, delivered=writer is not None) from error
        self._idle[node].append((time.monotonic(), (reader, writer)))
        return answer

    async def exchange(
        self, purpose: str, node: Node, path: str, body: object = None, timeout: float = TIMEOUT_S
    ) -> Exchange:
        exchange = Exchange(purpose, node.name, time.time())
        try:
            exchange.code, exchange.content = await self.fetch(node, path, body, timeout)
            exchange.got = json.loads(exchange.content)
        except NoAnswerError as error:
            exchange.error, exchange.delivered = str(error), error.delivered
        exchange.end = time.time()
        return exchange

    async def exchange_streamed(
        self, purpose: str, node: Node, path: str, body: object, items: int
    ) -> Exchange:
        """Records a streamed answer like a plain one. The lines that came before a break count."""
        exchange, lines = Exchange(purpose, node.name, time.time()), bytearray()
        try:
            exchange.code, exchange.content = await self.fetch(node, path, body, lines=lines)
        except NoAnswerError as error:
            exchange.error, exchange.delivered = str(error), error.delivered
        if exchange.content:
            exchange.got = json.loads(exchange.content)
        elif exchange.code or lines:
            exchange.code, exchange.got = 200, {"results": results_in(lines, items, bool(exchange.error))}
        exchange.end = time.time()
        return exchange

    async def insist(
        self, purpose: str, nodes: list[Node], path: str, patience_s: float, body: object = None
    ) -> Exchange:
        """Asks the nodes in turn until one answers 200. Gives the last exchange."""
        deadline = time.monotonic() + patience_s
        while True:
            for node in nodes:
                exchange = await self.exchange(purpose, node, path, body)
                if exchange.code == 200 or time.monotonic() > deadline:
                    return exchange
            await asyncio.sleep(RETRY_PAUSE_S)

    async def _connect(self, node: Node) -> _Connection:
        while self._idle[node]:
            since, (reader, writer) = self._idle[node].pop()
            if not reader.at_eof() and not writer.is_closing() and time.monotonic() - since < IDLE_LIMIT_S:
                return reader, writer
            writer.transport.abort()
        tls = self._tls if node.url.startswith("https") else None
        return await asyncio.open_connection(node.host, node.ports[0], ssl=tls, limit=1 << 20)

    def _request(self, node: Node, path: str, body: object, streamed: bool) -> bytes:
        content = b"" if body is None else encode_json(body)
        target = f"{'GET' if body is None else 'POST'} {path}" if path.startswith("/") else path
        lines = [f"{target} HTTP/1.1", f"Host: {node.host}:{node.ports[0]}"]
        if node.role in self._tokens:
            lines.append(f"Authorization: Bearer {self._tokens[node.role]}")
        if streamed:
            lines.append(f"Accept: {NDJSON}")
        if content:
            lines += ["Content-Type: application/json", f"Content-Length: {len(content)}"]
        return "\r\n".join([*lines, "", ""]).encode() + content


def results_in(lines: bytes | bytearray, items: int, broke_off: bool) -> list[Json]:
    """An item with two lines, or with none in a whole answer, gets a status that no judge accepts."""
    results: dict[int, Json] = {}
    for line in map(json.loads, lines.split(b"\n")[:-1]):
        if "index" in line:
            results[line["index"]] = MISANSWERED if line["index"] in results else line["result"]
    return [results.get(index, BROKEN_OFF if broke_off else MISANSWERED) for index in range(items)]


async def _read_response(reader: asyncio.StreamReader, streamed: bytearray | None) -> tuple[int, bytes]:
    status, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
    headers = dict(line.split(": ", 1) for line in lines)
    code = int(status.split()[1])
    if streamed is None or not headers["content-type"].startswith(NDJSON):
        return code, await reader.readexactly(int(headers["content-length"]))
    if "content-length" in headers:
        streamed += await reader.readexactly(int(headers["content-length"]))
    else:
        while size := int(await reader.readuntil(b"\r\n"), 16):
            streamed += (await reader.readexactly(size + 2))[:size]
        await reader.readuntil(b"\r\n")
    return code, b""
