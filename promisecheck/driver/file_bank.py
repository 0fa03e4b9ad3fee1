"""A bank that takes ISO 20022 files, with its transport and the person who rules on what it never got."""

import asyncio
import random
import time
from decimal import Decimal
from itertools import count
from pathlib import Path
from xml.etree import ElementTree

from promisecheck.deployment import FILE_BANK, Deployment
from promisecheck.driver.http import Http
from promisecheck.record import Exchange, Json, Tape

FETCH, REPORTED, RULING = "fetch", "reported", "ruling"
"""The purposes on the tape. A report is noted before a gateway can read it."""
CLOSED = "66666666"
"""The bank code of accounts whose transfers are rejected."""
FETCH_GAP_S = 0.3
MOST_REPORT_GAP_S = 2
DOUBTS_GAP_S = 5
RULED_AFTER_MS = 15_000

_REPORT = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.002.001.10"><CstmrPmtStsRpt>
<GrpHdr><MsgId>{number}</MsgId><CreDtTm>{now}</CreDtTm></GrpHdr>
<OrgnlGrpInfAndSts><OrgnlMsgId>{file}</OrgnlMsgId><OrgnlMsgNmId>pain.001.001.09</OrgnlMsgNmId>
</OrgnlGrpInfAndSts><OrgnlPmtInfAndSts><OrgnlPmtInfId>{file}</OrgnlPmtInfId>{statuses}</OrgnlPmtInfAndSts>
</CstmrPmtStsRpt></Document>"""
_REJECTION = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>"
_STATUSES = {
    "at_bank": "<TxSts>ACSP</TxSts>",
    "paid": "<TxSts>ACSC</TxSts>",
    "rejected": _REJECTION,
    "returned": _REJECTION,
}


def transfers_in(xml: str) -> list[Json]:
    return [
        {
            "reference": each.findtext(".//{*}EndToEndId"),
            "amount_minor": Decimal(each.findtext(".//{*}InstdAmt", "")) * 100,
            "currency": each.findall(".//{*}InstdAmt")[0].get("Ccy"),
            "account": each.findtext("{*}CdtrAcct//{*}IBAN"),
        }
        for each in ElementTree.fromstring(xml).findall(".//{*}CdtTrfTxInf")
    ]


class FileBank:
    def __init__(self, deployment: Deployment, tape: Tape, seed: int) -> None:
        self._gateways, self._tape = deployment.role("gateway"), tape
        self._inbox = Path(deployment.bank_options(FILE_BANK)["directory"], "inbox")
        self._rng, self._http = random.Random(f"{seed}/files"), Http(deployment)
        self._transport, self._person = (
            self._http.under(gateway=deployment.token(self._gateways[0], name)) for name in ("fetch", "admin")
        )
        self._files: dict[str, str] = {}
        """For each reference that the bank has, the file that it came in."""
        self._reports = count()

    async def run(self) -> None:
        """Two fetches race. No ruling is made during a fetch, so that the bank's word is true."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                until = time.monotonic() + DOUBTS_GAP_S
                await asyncio.gather(*(self._fetch_until(until, tasks) for _ in range(2)))
                await self._rule()

    async def send_back(self, reference: str) -> None:
        """For a transfer that reads `paid`. It waits, since a repeated settlement would contradict it."""
        await asyncio.sleep(2 * MOST_REPORT_GAP_S)
        if reference in self._files:
            self._report(self._files[reference], {reference: "returned"})

    async def _fetch_until(self, until: float, tasks: asyncio.TaskGroup) -> None:
        while time.monotonic() < until:
            file = await self._call(self._transport, FETCH, f"POST /v1/banks/{FILE_BANK}/fetch", {})
            if "xml" in file:
                transfers = transfers_in(file["xml"])
                self._files |= {each["reference"]: file["message_id"] for each in transfers}
                tasks.create_task(self._confirm(file["message_id"]))
                tasks.create_task(self._execute(file["message_id"], transfers))
            else:
                await asyncio.sleep(FETCH_GAP_S)

    async def _confirm(self, file: str) -> None:
        path = f"/v1/banks/{FILE_BANK}/fetched"
        while (await self._exchange(self._transport, "fetched", path, {"message_id": file})).code != 200:
            await asyncio.sleep(FETCH_GAP_S)

    async def _execute(self, file: str, transfers: list[Json]) -> None:
        """It may accept a file first, and may repeat its report."""
        ends = {it["reference"]: "rejected" if it["account"][4:12] == CLOSED else "paid" for it in transfers}
        reports = [
            *[{reference: "at_bank" for reference in ends if ends[reference] == "paid"}]
            * self._rng.randrange(2),
            *[ends] * self._rng.randint(1, 2),
        ]
        for words in filter(None, reports):
            await asyncio.sleep(self._rng.uniform(0.5, MOST_REPORT_GAP_S))
            self._report(file, words)

    def _report(self, file: str, words: dict[str, str]) -> None:
        self._tape.write(Exchange(REPORTED, FILE_BANK, time.time(), time.time(), got=words))
        statuses = "".join(
            f"<TxInfAndSts><OrgnlEndToEndId>{reference}</OrgnlEndToEndId>{_STATUSES[word]}</TxInfAndSts>"
            for reference, word in words.items()
        )
        number, now = next(self._reports), time.strftime("%FT%TZ", time.gmtime())
        draft = self._inbox / f".{number}"
        draft.write_text(_REPORT.format(number=number, now=now, file=file, statuses=statuses))
        draft.rename(self._inbox / f"{number}.xml")

    async def _rule(self) -> None:
        listed = await self._call(self._http, "doubts", "/v1/doubts")
        await asyncio.gather(
            *(
                self._call(
                    self._person,
                    RULING,
                    f"/v1/doubts/{doubt['lane']}/{doubt['slot']}",
                    {"attempt": doubt["attempt"], "outcome": "not_executed"},
                )
                for doubt in listed.get("doubts", ())
                if doubt["bank"] == FILE_BANK
                and doubt["age_ms"] > RULED_AFTER_MS
                and doubt["reference"] not in self._files
            )
        )

    async def _call(self, caller: Http, purpose: str, path: str, body: Json | None = None) -> Json:
        return (await self._exchange(caller, purpose, path, body)).answer

    async def _exchange(self, caller: Http, purpose: str, path: str, body: Json | None) -> Exchange:
        exchange = await caller.exchange(purpose, self._rng.choice(self._gateways), path, body)
        exchange.sent = [{"path": path, **(body or {})}]
        self._tape.write(exchange)
        return exchange
