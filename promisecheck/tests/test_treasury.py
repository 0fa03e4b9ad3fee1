"""A wrong file, a false outcome, a mirror that pays, and a stop or freeze that leaks are each caught."""

import unittest
from dataclasses import replace

from promisecheck.deployment import FILE_BANK, MIRROR_BANK
from promisecheck.driver.file_bank import FETCH, REPORTED
from promisecheck.driver.old_system import OLD_WORD
from promisecheck.driver.treasury import (
    CANCEL,
    ELSEWHERE,
    FREEZE,
    LOOK_UP,
    PAYOUT,
    RESUME,
    STOP,
    UNFREEZE,
    UNSTOP,
    Wage,
)
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.priority import BankClock
from promisecheck.judge.treasury import Treasury
from promisecheck.record import Exchange, Json

WAGE = Wage("t0", 0).decision(FILE_BANK)
SHADOW, LIVE = WAGE | {"bank": MIRROR_BANK}, WAGE | {"bank": "bank-0"}
SECOND = WAGE | {"id": "t0.1"}


def call(purpose: str, when: float, about: Json = WAGE, **got: object) -> Exchange:
    return Exchange(purpose, "node", when, when + 0.1, [about], 200, got)


def said(outcome: str, when: float, about: Json = WAGE, **more: object) -> Exchange:
    return call(PAYOUT, when, about, slot=0, reference=about["id"], outcome=outcome, **more)


def fetch(when: float, *decisions: Json, file: str = "f") -> Exchange:
    transfers = "".join(
        f"<CdtTrfTxInf><EndToEndId>{each['id']}</EndToEndId>"
        f'<InstdAmt Ccy="{each["currency"]}">{each["amount_minor"] / 100:.2f}</InstdAmt>'
        f"<CdtrAcct><IBAN>{each['account']}</IBAN></CdtrAcct></CdtTrfTxInf>"
        for each in decisions
    )
    return call(FETCH, when, message_id=file, xml=f"<Document>{transfers}</Document>")


def report(when: float, word: str, about: Json = WAGE) -> Exchange:
    return replace(call(REPORTED, when), got={about["id"]: word})


def broken(*tape: Exchange, transferred: int = 0, fed: str = "", moved: Json = LIVE) -> set[Promise]:
    """The feed repeats each answer, or else says `fed`. The sandbox's transfers are made by second 6."""
    findings, clock = Findings(), BankClock([call("bank_count", 6, next=transferred)])
    feed = [
        call(
            "events",
            each.start,
            events=[each.got | {"id": each.sent[0]["id"]} | ({"outcome": fed} if fed else {})],
        )
        for each in sorted(tape, key=lambda each: each.start)
        if each.purpose == PAYOUT
    ]
    transfers = [moved | {"number": number} for number in range(transferred)]
    Treasury(tape, transfers, feed, clock, findings).judge()
    return set(findings.violations)


FETCHED, SETTLED, PAID = fetch(5, WAGE), report(6, "paid"), said("paid", 9)
HONEST = (FETCHED, SETTLED, PAID)


class FilesTest(unittest.TestCase):
    def test_a_payment_leaves_once(self) -> None:
        self.assertFalse(broken(*HONEST))
        self.assertEqual({Promise.FILES}, broken(*HONEST, fetch(7)))
        self.assertEqual({Promise.FILES}, broken(*HONEST, fetch(7, WAGE, file="g")))
        self.assertEqual({Promise.AT_MOST_ONCE}, broken(said("paid", 9, LIVE), transferred=2))

    def test_a_file_has_only_what_was_logged_for_it(self) -> None:
        for change in ({"amount_minor": 1}, {"currency": "CHF"}, {"account": "DE00"}, {"id": "other"}):
            self.assertEqual({Promise.FILES}, broken(fetch(5, WAGE | change), SETTLED, PAID))
        self.assertIn(Promise.FILES, broken(FETCHED, SETTLED, said("paid", 9, WAGE | {"kind": "hold"})))

    def test_a_files_amount_is_in_major_units(self) -> None:
        hundredfold = replace(FETCHED, got=FETCHED.got | {"xml": FETCHED.got["xml"].replace("10.00", "1000")})
        self.assertEqual({Promise.FILES}, broken(hundredfold, SETTLED, PAID))

    def test_a_live_bank_gets_only_what_was_logged_for_it(self) -> None:
        paid = said("paid", 9, LIVE)
        self.assertFalse(broken(paid, transferred=1))
        for change in ({"amount_minor": 1}, {"currency": "CHF"}, {"account": "DE00"}, {"bank": "bank-1"}):
            self.assertEqual({Promise.AS_LOGGED}, broken(paid, transferred=1, moved=LIVE | change))

    def test_a_logged_id_keeps_its_slot_and_is_found(self) -> None:
        self.assertEqual({Promise.ONE_SLOT}, broken(*HONEST, replace(PAID, got=PAID.got | {"slot": 1})))
        self.assertFalse(broken(*HONEST, replace(call(LOOK_UP, 1), code=404)))
        for denial in (replace(call(LOOK_UP, 10), code=404), call(CANCEL, 10, status="barred")):
            self.assertEqual({Promise.LOOK_UPS}, broken(*HONEST, denial))

    def test_an_outcome_needs_the_banks_earlier_word(self) -> None:
        for outcome in ("paid", "rejected", "returned", "recorded", "cancelled"):
            self.assertEqual({Promise.FILES}, broken(*HONEST, said(outcome, 5.5)))
        self.assertEqual({Promise.FILES}, broken(*HONEST, call(CANCEL, 4, status="cancelled")))

    def test_the_last_answer_and_event_are_the_banks_last_word(self) -> None:
        self.assertEqual({Promise.FEED}, broken(*HONEST, fed="at_bank"))
        self.assertEqual({Promise.PAYOUTS}, broken(FETCHED, SETTLED, said("at_bank", 9), fed="paid"))
        self.assertLess({Promise.PAYOUTS, Promise.FEED}, broken(*HONEST, report(7, "returned")))

    def test_only_what_never_left_may_stay_in_doubt(self) -> None:
        listed = said("in_doubt", 9, needs_person=True, reason="in_doubt")
        self.assertFalse(broken(listed))
        self.assertIn(Promise.PAYOUTS, broken(FETCHED, SETTLED, listed))
        self.assertIn(Promise.PAYOUTS, broken(said("in_doubt", 9)))

    def test_a_worker_ends_with_one_payment(self) -> None:
        second = (fetch(10, SECOND, file="g"), report(11, "paid", SECOND), said("paid", 12, SECOND))
        self.assertEqual({Promise.PAID_ANEW}, broken(*HONEST, *second))
        self.assertFalse(broken(said("cancelled", 1), *second))
        self.assertEqual({Promise.PROGRESS}, broken(said("cancelled", 1)))

    def test_no_file_is_given_under_a_freeze(self) -> None:
        self.assertFalse(broken(*HONEST, call(FREEZE, 1), call(UNFREEZE, 4)))
        self.assertEqual({Promise.FREEZE}, broken(*HONEST, call(FREEZE, 1), call(UNFREEZE, 6)))


class MirrorTest(unittest.TestCase):
    ROW, SHOWN = call(OLD_WORD, 1, **SHADOW, outcome="paid"), said("paid", 9, SHADOW)

    def test_it_says_only_what_the_old_system_did(self) -> None:
        self.assertFalse(broken(self.ROW, self.SHOWN))
        self.assertEqual({Promise.MIRROR}, broken(self.ROW, said("paid", 0, SHADOW), self.SHOWN))
        self.assertIn(
            Promise.MIRROR, broken(replace(self.ROW, got=self.ROW.got | {"amount_minor": 1}), self.SHOWN)
        )

    def test_it_moves_no_money(self) -> None:
        self.assertIn(Promise.MIRROR, broken(self.ROW, self.SHOWN, transferred=1))
        self.assertIn(Promise.MIRROR, broken(self.ROW, self.SHOWN, FETCHED))

    def test_its_id_is_refused_at_a_live_bank(self) -> None:
        refused = call(ELSEWHERE, 2, status="refused", reason="id_conflict")
        self.assertFalse(broken(self.ROW, self.SHOWN, refused))
        self.assertEqual({Promise.MIRROR}, broken(self.ROW, self.SHOWN, call(ELSEWHERE, 2, status="pending")))


class StopsTest(unittest.TestCase):
    def test_a_wage_needs_the_lifting_and_then_a_resumption(self) -> None:
        stopped = (*HONEST, call(STOP, 0))
        self.assertFalse(broken(*stopped, call(UNSTOP, 2), call(RESUME, 3)))
        for orders in (
            [],
            [call(UNSTOP, 2)],
            [call(RESUME, 1), call(UNSTOP, 2)],
            [call(RESUME, 3)],
            [replace(call(RESUME, 1), code=409), call(UNSTOP, 2)],
        ):
            self.assertEqual({Promise.HELD_BACK}, broken(*stopped, *orders))

    def test_a_later_resumption_excuses_no_transfer_or_whole_receipt(self) -> None:
        paid = (call(STOP, 0), call(UNSTOP, 2), said("paid", 9, LIVE))
        self.assertFalse(broken(*paid, call(RESUME, 3), transferred=1))
        self.assertEqual({Promise.HELD_BACK}, broken(*paid, call(RESUME, 7), transferred=1))
        whole = said("not_sent", 1, LIVE, receipt="tw1.a.b")
        self.assertEqual({Promise.HELD_BACK}, broken(*paid, whole, call(RESUME, 3), transferred=1))
