"""A tape gives back what was written to it."""

import tempfile
import unittest
from pathlib import Path

from promisecheck.record import CHUNK_BYTES, Exchange, Tape, play


class TapeTest(unittest.TestCase):
    def test_answers_come_back_whole_and_in_order(self) -> None:
        exchanges = [
            Exchange("a", "node", n, got={"text": "é\n"}, page=b"\0\n" * (n * CHUNK_BYTES // 9))
            for n in range(9)
        ]
        for name in ("tape.gz", "tape.xz"):
            with tempfile.TemporaryDirectory() as scratch:
                tape = Tape(Path(scratch, name))
                for exchange in [*exchanges, Exchange("b", "node", 9, content=b'{\n"as": "sent"\n}\n')]:
                    tape.write(exchange)
                tape.close()
                last = Exchange("b", "node", 9, got={"as": "sent"})
                self.assertEqual([*exchanges, last], list(play(Path(scratch, name))))
