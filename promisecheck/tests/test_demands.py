"""A doctored answer to an entry or range demand is caught."""

import unittest
from dataclasses import replace

from promisecheck.formats.board import WindowRecord
from promisecheck.formats.codec import VERSION, encode_num, to64
from promisecheck.formats.merkle import DEPTH, EMPTY_BUCKETS, counts_root, leaf_hash, window_root
from promisecheck.formats.receipt import Body
from promisecheck.judge.demands import COUNT_CHOICE, ENTRIES_CHOICE, EntryDemands
from promisecheck.judge.findings import Findings, Promise
from promisecheck.record import Exchange, Json
from promisecheck.tests.samples import timeline_of, window

TAG = bytes(32)
BODIES = [Body(bytes(32), bytes(16), text) for text in (b"first", b"second")]
LEAVES = [VERSION + n.to_bytes(8) + TAG + (n + 1).to_bytes(8) + BODIES[n].commitment() for n in range(2)]
WINDOW = window(0, used=2, root=window_root(LEAVES), counts_root=counts_root({TAG: 2}))
ENTRY: Json = {"lane": 0, "tag": to64(TAG), "ordinal": 1, "sealed_windows": 1}
BEYOND, RANGE = ENTRY | {"ordinal": 3}, {"lane": 0, "first_slot": 0, "count": 2}
BROKEN = {Promise.ENTRY_DEMANDS}


def blob(data: bytes) -> bytes:
    return encode_num(len(data)) + data


def many(items: list[bytes]) -> bytes:
    return encode_num(len(items)) + b"".join(items)


def answered(choice: int, fields: bytes) -> Json:
    return {"status": "answered", "answer": to64(VERSION + bytes([choice, 0, 0]) + fields)}


def entries(*shown: int, bodies: list[Body] = BODIES) -> Json:
    leaves = [encode_num(n) + blob(LEAVES[n]) for n in shown]
    hashes = [leaf_hash(LEAVES[n]) for n in range(2) if n not in shown]
    texts = [bodies[n].key_hash + bodies[n].salt + blob(bodies[n].ciphertext) for n in shown]
    return answered(ENTRIES_CHOICE, many(leaves) + many(hashes) + many(texts))


def count(claimed: int) -> Json:
    return answered(COUNT_CHOICE, TAG + blob(TAG + claimed.to_bytes(8)) + many(EMPTY_BUCKETS[:DEPTH]))


def broken(demand: Json, result: Json, sealed: WindowRecord = WINDOW, asked_at: float = 1) -> set[Promise]:
    findings, windows = Findings(), [sealed, window(1)]
    demands = EntryDemands([windows], timeline_of(windows), 600_000, findings)
    demands.on_demand(
        Exchange("entry_demand", "board", asked_at, asked_at + 1), {"id": "a", "body": demand}, result
    )
    demands.finish()
    return set(findings.violations)


class EntryDemandsTest(unittest.TestCase):
    def test_honest_answers_pass(self) -> None:
        self.assertEqual(set(), broken(ENTRY, entries(0)))
        self.assertEqual(set(), broken(RANGE, entries(0, 1)))
        self.assertEqual(set(), broken(BEYOND, count(2)))

    def test_other_entries_than_those_demanded_are_caught(self) -> None:
        self.assertEqual(BROKEN, broken(ENTRY, entries(1)))
        self.assertEqual(BROKEN, broken(RANGE, entries(0)))

    def test_entries_that_were_not_sealed_are_caught(self) -> None:
        self.assertEqual(BROKEN, broken(ENTRY, entries(0, bodies=BODIES[::-1])))
        self.assertEqual(BROKEN, broken(ENTRY, entries(0), replace(WINDOW, root=bytes(32))))

    def test_a_count_in_place_of_an_entry_is_caught(self) -> None:
        self.assertEqual(BROKEN, broken(ENTRY, count(2)))
        self.assertEqual(BROKEN, broken(ENTRY, count(0)))

    def test_a_count_under_an_old_seal_is_caught(self) -> None:
        self.assertEqual(BROKEN, broken(BEYOND | {"sealed_windows": 2}, count(2)))
        self.assertEqual(BROKEN, broken(BEYOND, count(2), asked_at=2))

    def test_only_the_named_seal_will_do(self) -> None:
        self.assertEqual(set(), broken(BEYOND | {"seal": 0}, count(2), asked_at=2))
        self.assertEqual(set(), broken(ENTRY | {"seal": 1}, entries(0)))
        self.assertEqual(BROKEN, broken(BEYOND | {"seal": 1}, count(2)))
        self.assertEqual(BROKEN, broken(ENTRY | {"seal": -1}, entries(0)))

    def test_no_answer_is_caught(self) -> None:
        for status in ("open", "refused", "convicted"):
            self.assertEqual(BROKEN, broken(ENTRY, {"status": status}))
