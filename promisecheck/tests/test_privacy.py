"""A secret, an account, an amount or a name is found wherever it is planted."""

import json
import tempfile
import unittest
import zlib
from pathlib import Path

from promisecheck.formats.board import Block
from promisecheck.formats.codec import encode_num, to64
from promisecheck.formats.receipt import Passbook
from promisecheck.judge.findings import Findings
from promisecheck.judge.privacy import judge_privacy
from promisecheck.private import MARKED_AMOUNT, private_things
from promisecheck.record import Exchange, Record, Run
from promisecheck.tests.test_formats import VECTORS

KEY, TOKEN, PASSBOOK = bytes(range(100, 132)), "Zq3-token_of_the_sandbox", VECTORS["subject"]["passbook"]
RECEIPT: str = VECTORS["receipts"][0]["receipt"]
RUN = Run("R0A1B2C", 1, 1, 1, 0, 0, [[{"account": "X", "passbook": PASSBOOK}]], [])
TEXTS = [
    *(to64(KEY), KEY.hex(), TOKEN, PASSBOOK, to64(Passbook(PASSBOOK).token), RECEIPT),
    *("CLOSEDR0A1B2CC0A499", str(MARKED_AMOUNT), "73918462.05", "7.391846205E9", "Zelma Quarrington"),
]


def violations(log: str = "", metric: str = "", item: bytes = b"") -> int:
    with tempfile.TemporaryDirectory() as scratch:
        record, keys, findings = Record(Path(scratch)), Path(scratch, "parties", "a", "keys"), Findings()
        (keys / "signing").mkdir(parents=True)
        (keys / "signing" / "first.key").write_text(f"tallyway-key 1 {to64(KEY)} check\n")
        (keys / "log.token").write_text(f"{TOKEN}\n")
        record.private.write_text(json.dumps(private_things(record.directory, RUN)))
        record.logs.mkdir()
        (record.logs / "log-0-0.log").write_text(f"INFO {log}\n")
        metrics = Exchange("metrics", "log-0-0", 0, got={"lines": [f'payments{{of="{metric}"}} 1']})
        packer = zlib.compressobj(wbits=-zlib.MAX_WBITS)
        packed = packer.compress(item + bytes(100)) + packer.flush(zlib.Z_SYNC_FLUSH)
        judge_privacy(record, [metrics], [Block(1, b"", 0, b"", 0, packed)], findings)
    return findings.violations.total()


class PrivacyTest(unittest.TestCase):
    def test_what_is_public_passes(self) -> None:
        public = RECEIPT.rpartition(".")[0]
        self.assertEqual(0, violations(public, "bank-3", public.encode()))

    def test_each_private_thing_is_found_in_each_place(self) -> None:
        for text in TEXTS:
            with self.subTest(text):
                self.assertEqual(3, violations(text, text, text.encode()))

    def test_binary_spellings_are_found_on_the_board(self) -> None:
        for item in (KEY, encode_num(MARKED_AMOUNT), MARKED_AMOUNT.to_bytes(8)):
            self.assertEqual(1, violations(item=item))
