"""A transfer that was lost on its way to a bank without fences must wait, listed, for a person."""

import unittest
from dataclasses import replace

from promisecheck.judge.doubts import Doubts, judge_stranding
from promisecheck.judge.findings import Findings
from promisecheck.record import Exchange, Json
from promisecheck.tests.samples import STORY

DOUBT: Json = {
    "lane": 0,
    "slot": 7,
    "reference": "TW-0-7",
    "attempt": "01",
    "bank": "bank-0",
    "age_ms": 20_000,
}
OTHER = DOUBT | {"slot": 8, "reference": "TW-0-8"}


def problems(first: list[Json], second: list[Json], paid_at: float = 21) -> str:
    """The client hears `in_doubt` at seconds 2 and 16. A person lists at 5 and 15, and rules at 20."""
    persons = [
        Exchange("doubts", "", at, at, got={"doubts": seen}) for at, seen in ((5, first), (15, second))
    ]
    persons += [Exchange("ruling", "", 20, sent=[doubt | {"word": "not_seen"}]) for doubt in second]
    findings = Findings()
    doubts = Doubts(persons, {"a": replace(STORY, paid_at=paid_at)}, findings)
    for at in (2, 16):
        doubts.on_spend(Exchange("pay", "gateway", at, at), {"id": "a"}, {"status": "in_doubt"})
    doubts.finish()
    judge_stranding(persons, 0, 30, findings)
    return "; ".join(problem for examples in findings.examples.values() for _, problem in examples)


class DoubtsTest(unittest.TestCase):
    def test_waiting_for_the_ruling_passes(self) -> None:
        self.assertEqual("", problems([DOUBT], [DOUBT]))

    def test_a_doubt_that_is_not_listed_is_caught(self) -> None:
        for first, second in (([OTHER], [OTHER]), ([DOUBT], [OTHER]), ([OTHER], [DOUBT])):
            self.assertIn("in doubt, and unlisted", problems(first, second))

    def test_a_young_claim_at_its_bank_excuses_no_unlisted_doubt(self) -> None:
        self.assertIn("in doubt, and unlisted", problems([OTHER], [OTHER | {"age_ms": 3000}]))

    def test_a_new_attempt_is_caught(self) -> None:
        self.assertIn("not listed throughout", problems([DOUBT], [DOUBT | {"attempt": "02"}]))

    def test_paying_before_the_ruling_is_caught(self) -> None:
        self.assertIn("before any person had ruled", problems([DOUBT], [DOUBT], paid_at=19))

    def test_leaving_nothing_for_a_person_is_caught(self) -> None:
        self.assertIn("no lost transfer stayed listed", problems([DOUBT], []))
