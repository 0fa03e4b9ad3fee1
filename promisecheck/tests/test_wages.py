"""A worker who is paid twice under two ids is caught, and so is a run that never paid anew."""

import unittest

from promisecheck.driver.employer import ANEW, SENT_BACK, UNSPENDABLE, WORDS, invitation_in
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.wages import judge_wages
from promisecheck.record import Exchange

EVERY_WORD = [Exchange(ANEW, "", 0, got={"id": f"x.{n}", "word": word}) for n, word in enumerate(WORDS)]
OWED = Exchange("/v1/payouts", "log", 0, sent=[{"decisions": [{"id": "w1.0"}]}])
CAME_BACK = Exchange(SENT_BACK, "", 0, got={"id": "w1.0"})


def broken(tape: list[Exchange], *executed: str) -> list[Promise]:
    findings = Findings()
    judge_wages([OWED, *tape], [{"id": name} for name in executed], [], findings)
    return [*findings.violations]


class WagesTest(unittest.TestCase):
    def test_a_worker_must_hold_one_payment(self) -> None:
        self.assertEqual([], broken(EVERY_WORD, "w1.1"))
        self.assertEqual([Promise.PAID_ANEW], broken(EVERY_WORD, "w1.0", "w1.1"))
        self.assertEqual([Promise.PROGRESS], broken(EVERY_WORD))

    def test_a_return_takes_back_one_transfer(self) -> None:
        self.assertEqual([], broken([*EVERY_WORD, CAME_BACK], "w1.0", "w1.1"))
        self.assertEqual([Promise.PAID_ANEW], broken([*EVERY_WORD, CAME_BACK], "w1.0", "w1.0", "w1.1"))

    def test_every_word_must_have_been_acted_on(self) -> None:
        self.assertEqual([Promise.PROGRESS], broken(EVERY_WORD[1:], "w1.0"))

    def test_only_the_manuals_words_invite(self) -> None:
        self.assertEqual(UNSPENDABLE, invitation_in({"status": "refused", "spendable": False}))
        self.assertIsNone(invitation_in({"status": "refused", "spendable": True}))
        self.assertIsNone(invitation_in({"outcome": "paid", "returned_minor": 5}))
