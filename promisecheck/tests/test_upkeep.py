"""Doctored records of a key rotation, a pause and a change of members are each caught."""

import unittest
from dataclasses import replace

from promisecheck.faultlog import NEWCOMER_NEEDED, PAUSED, ROTATING_KEY, Fault
from promisecheck.formats.merkle import WINDOW_SLOTS
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.story import Story
from promisecheck.judge.upkeep import OLD_RECEIPT_USES, Sights, Upkeep
from promisecheck.record import Exchange, Json
from promisecheck.tests.samples import STORY, timeline_of, window

OLD, NEW = b"old", b"new"


def after_rotation(
    keys: list[bytes], uses: list[str], used_at: float = 9, of_window: int = 0
) -> set[Promise]:
    """Window n is reserved at second n, and the key is rotated from 1.2 to 1.8."""
    windows, sights, findings = [window(n, key=key) for n, key in enumerate(keys)], Sights(), Findings()
    upkeep = Upkeep([Fault(1.2, 1.8, "rotate-key:log#1", (), ROTATING_KEY)], [windows], timeline_of(windows))
    for status in uses:
        upkeep.see(Exchange("", "", used_at), (0, of_window * WINDOW_SLOTS), {"status": status}, sights)
    upkeep.finish([], sights, findings)
    return set(findings.violations)


def during(note: str, story: Story, open_windows: int = 0, repeat: Json | None = None) -> set[Promise]:
    """The span lasts from second 10 to second 20."""
    upkeep, sights, findings = (
        Upkeep([Fault(10, 20, "a#1", (), note)], [], timeline_of([])),
        Sights(),
        Findings(),
    )
    if repeat:
        upkeep.on_decide(Exchange("decide", "log", 14, 15), story, repeat, findings)
    upkeep.finish_client({"a": story}, sights, findings)
    status = Exchange("status", "board", 14, 15, code=200, got={"lanes": [{"open": [{}] * open_windows}]})
    upkeep.finish([status], sights, findings)
    return set(findings.violations)


class RotationTest(unittest.TestCase):
    def test_a_new_key_and_working_old_receipts_pass(self) -> None:
        self.assertEqual(set(), after_rotation([OLD, OLD, NEW, NEW], [*OLD_RECEIPT_USES]))

    def test_a_later_window_under_the_old_key_is_caught(self) -> None:
        self.assertEqual({Promise.KEYS}, after_rotation([OLD, OLD, NEW, OLD], [*OLD_RECEIPT_USES]))

    def test_old_receipts_must_serve_every_use_afterwards(self) -> None:
        keys = [OLD, OLD, NEW]
        for missing in OLD_RECEIPT_USES:
            self.assertEqual({Promise.KEYS}, after_rotation(keys, [*OLD_RECEIPT_USES.keys() - {missing}]))
        self.assertEqual({Promise.KEYS}, after_rotation(keys, [*OLD_RECEIPT_USES], used_at=1))
        self.assertEqual({Promise.KEYS}, after_rotation(keys, [*OLD_RECEIPT_USES], of_window=2))


class PauseTest(unittest.TestCase):
    def test_a_decision_that_waits_for_the_resumption_passes(self) -> None:
        self.assertEqual(set(), during(PAUSED, replace(STORY, asked_at=11, issued_at=21)))

    def test_a_receipt_during_the_pause_is_caught(self) -> None:
        self.assertEqual({Promise.PAUSE}, during(PAUSED, replace(STORY, asked_at=11, issued_at=19)))

    def test_an_open_window_is_caught(self) -> None:
        self.assertEqual({Promise.PAUSE}, during(PAUSED, STORY, open_windows=1))

    def test_a_repeat_must_still_get_its_receipt(self) -> None:
        self.assertEqual(set(), during(PAUSED, STORY, repeat={"status": "issued"}))
        self.assertEqual(
            {Promise.PAUSE}, during(PAUSED, STORY, repeat={"status": "retry", "reason": "no_window"})
        )


class MembersTest(unittest.TestCase):
    def test_a_payment_through_the_new_member_passes(self) -> None:
        self.assertEqual(set(), during(NEWCOMER_NEEDED, replace(STORY, asked_at=11, paid_at=12)))

    def test_a_group_that_stops_without_its_old_members_is_caught(self) -> None:
        self.assertEqual({Promise.MEMBERS}, during(NEWCOMER_NEEDED, replace(STORY, asked_at=11, paid_at=21)))
        self.assertEqual({Promise.MEMBERS}, during(NEWCOMER_NEEDED, replace(STORY, asked_at=9, paid_at=11)))
