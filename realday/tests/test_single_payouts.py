import struct
import tempfile
import unittest
from pathlib import Path

from promisecheck.record import Json
from realday import notes, single_payouts

START = 1000
KEY = notes.key_of({"lane": 1, "slot": 77})


def at(ms: int) -> int:
    return (START + 5) * 1_000_000 + ms * 1000


def way(log_notes: list[tuple[int, str]], answered_ms: int) -> single_payouts.Way:
    """The bank takes 1 s. The log's clock is 40 ms ahead, and its host withholds a core from 20 to 50 ms."""
    steps = [(0, "due"), (10, "sent"), (answered_ms, "answered")]
    sample = {"lane": 1, "slot": 77, "bank_micros": 1_000_000}
    engine: Json = {"clock": [(0, 0), (1, 0)], "notes": [], "withheld": []}
    told = [{"utc_micros": at(ms), "what": what} for ms, what in steps]
    engine["cash_outs"] = {"samples": {"slowest": [sample | {"steps": told}], "random": []}}
    noted = [(KEY, at(ms + 40), what, "log-1-0") for ms, what in log_notes]
    log = {"clock": [(0, 40_000), (1, 40_000)], "notes": [*noted, (KEY + 1, at(30), "logged", "")]}
    return single_payouts.Ways({"e": engine, "l": log | {"withheld": [(at(90), 30)]}}, START, [7]).slowest[0]


class SinglePayoutsTest(unittest.TestCase):
    def test_the_parts_add_up_to_the_wait_less_the_bank(self) -> None:
        found = way([(100, "granted"), (60, "logged"), (1105, "bank_answered"), (9000, "closed")], 1120)

        self.assertEqual(
            [(part.what, part.ms) for part in found.parts],
            [("sent", 10), ("logged", 50), ("granted", 40), ("bank_answered", 5), ("answered", 15)],
        )
        self.assertEqual((found.ms, found.second), (120, 5))
        self.assertEqual([part.withheld_ms for part in found.parts], [0, 30, 0, 0, 0])

    def test_a_lost_answer_leaves_the_banks_time_after_the_grant(self) -> None:
        found = way([(100, "granted"), (700, "try_ended"), (3000, "bank_told")], 3010)

        self.assertEqual([part.ms for part in found.parts], [10, 90, 0, 1900, 10])
        self.assertEqual(found.second, 7, "it met that fault")

    def test_only_the_wanted_notes_of_a_sparse_file_are_read(self) -> None:
        with tempfile.TemporaryDirectory() as folder, (Path(folder) / "42.trace").open("wb") as file:
            file.write(b"at_door logged".ljust(notes.HEADER_BYTES, b"\0"))
            file.write(struct.pack("<6q", KEY, 5 << 8 | 1, KEY + 1, 6 << 8, KEY, 7 << 8))
            file.truncate(1 << 20)

            found = list(notes.read(Path(folder), {KEY, 0}))

        self.assertEqual(found, [(KEY, 5, "logged", "42"), (KEY, 7, "at_door", "42")])
