"""Each way in which a gateway and a bank can disagree is a violation, and no honest story is one."""

import unittest

from promisecheck.formats.board import Genesis
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.observations import Timeline
from promisecheck.judge.payments import Payments
from promisecheck.judge.priority import BankClock
from promisecheck.judge.story import Story, transfer_digest
from promisecheck.record import Exchange, Json

GENESIS = Genesis(bytes(32), (), 1, 30_000, 600_000)
TRANSFER = {"id": "a", "kind": "pay", "amount_minor": 5, "currency": "EUR", "bank": "b", "account": "X"}
TRANSFER |= {"reference": GENESIS.reference(0, 7)}
EXECUTED, SPENT, RETRY, DOUBT = ({"status": s} for s in ("executed", "already_spent", "retry", "in_doubt"))
UNSPENDABLE = {"status": "cancelled"}
ANSWERED_AT = 10.0


def broken(answers: list[Json], transfers: list[Json], unvouched_at: float | None = None) -> set[Promise]:
    story = Story(1.0, transfer_digest(TRANSFER), "b", unvouched_at is None, closed=False, lane=0, slot=7)
    findings, timeline = Findings(), Timeline(1, ["watch"])
    timeline.vouched[0]["watch"].saw(0, unvouched_at or 0.0)
    payments = Payments(GENESIS, timeline, {"a": story}, [], BankClock([]), findings)
    for answer in answers:
        payments.on_spend(Exchange("pay", "gateway", 1.0, ANSWERED_AT), {"id": "a"}, answer)
    payments.finish(transfer | {"number": n} for n, transfer in enumerate(transfers))
    return set(findings.violations)


def broken_with_keys(requests: list[tuple[Json, float]], listed_at: float) -> set[Promise]:
    """Each request begins at its time, and takes 0.2 s. The bank is first seen with it at `listed_at`."""
    story = Story(1.0, transfer_digest(TRANSFER), "b", True, closed=False, lane=0, slot=7)
    clock = BankClock([Exchange("bank_count", "bank", listed_at, listed_at, code=200, got={"next": 1})])
    findings = Findings()
    payments = Payments(GENESIS, Timeline(1, []), {"a": story}, ["b"], clock, findings)
    for answer, start in requests:
        payments.on_spend(Exchange("pay", "gateway", start, start + 0.2), {"id": "a"}, answer)
    payments.finish([TRANSFER | {"number": 0}])
    return set(findings.violations)


def after_cancelling(
    answers: list[Json], left: bool = False, paid: bool = False
) -> tuple[Story, set[Promise]]:
    """A payment in doubt at a bank with keys, which is `left` on the list for a person."""
    story = Story(1.0, transfer_digest(TRANSFER), "b", True, closed=False, lane=0, slot=7)
    findings = Findings()
    payments = Payments(GENESIS, Timeline(1, []), {"a": story}, ["b"], BankClock([]), findings)
    payments.on_spend(Exchange("pay", "gateway", 1.0, 2.0), {"id": "a"}, DOUBT)
    for answer in answers:
        payments.on_spend(Exchange("cancel", "log", 3.0, ANSWERED_AT), {"id": "a"}, answer)
    story.left_cancelled = left
    payments.finish([TRANSFER | {"number": 0}] * paid)
    return story, set(findings.violations)


class PaymentsTest(unittest.TestCase):
    def test_honest_stories_pass(self) -> None:
        self.assertEqual(set(), broken([RETRY, EXECUTED, SPENT], [TRANSFER]))
        self.assertEqual(set(), broken([DOUBT, SPENT], [TRANSFER]))
        self.assertEqual(set(), broken([DOUBT, UNSPENDABLE], []))
        self.assertEqual(set(), broken([EXECUTED], [TRANSFER], unvouched_at=ANSWERED_AT - 1))

    def test_a_second_transfer_is_caught(self) -> None:
        self.assertEqual({Promise.AT_MOST_ONCE}, broken([EXECUTED], [TRANSFER, TRANSFER]))

    def test_a_transfer_that_no_request_can_have_caused_is_caught(self) -> None:
        self.assertEqual({Promise.AT_MOST_ONCE}, broken([], [TRANSFER]))
        self.assertEqual({Promise.AT_MOST_ONCE}, broken([RETRY, SPENT], [TRANSFER]))

    def test_a_bank_with_keys_may_get_an_abandoned_attempt_from_a_later_request(self) -> None:
        self.assertEqual(set(), broken_with_keys([(RETRY, 1), (SPENT, 4)], listed_at=4.1))
        self.assertEqual(set(), broken_with_keys([(SPENT, 4), (RETRY, 1)], listed_at=4.1))

    def test_a_transfer_that_no_such_request_can_have_caused_is_caught(self) -> None:
        caught = {Promise.AT_MOST_ONCE}
        self.assertEqual(caught, broken_with_keys([(RETRY, 1), (SPENT, 4)], listed_at=3.9))
        self.assertEqual(caught, broken_with_keys([(RETRY, 1), (SPENT, 2)], listed_at=2.1))
        self.assertEqual(caught, broken_with_keys([(SPENT, 1), (SPENT, 4)], listed_at=4.1))

    def test_an_altered_transfer_is_caught(self) -> None:
        self.assertEqual({Promise.AS_LOGGED}, broken([EXECUTED], [TRANSFER | {"amount_minor": 6}]))

    def test_a_false_answer_is_caught(self) -> None:
        self.assertEqual({Promise.TRUE_ANSWERS}, broken([EXECUTED], []))
        self.assertEqual({Promise.TRUE_ANSWERS}, broken([EXECUTED, EXECUTED], [TRANSFER]))
        self.assertEqual({Promise.TRUE_ANSWERS}, broken([DOUBT, UNSPENDABLE], [TRANSFER]))

    def test_a_hold_before_its_vouch_is_caught(self) -> None:
        self.assertEqual({Promise.HOLDS_WAIT}, broken([EXECUTED], [TRANSFER], unvouched_at=ANSWERED_AT + 1))

    def test_a_payment_that_never_ends_is_caught(self) -> None:
        self.assertEqual({Promise.PROGRESS}, broken([DOUBT], []))

    def test_only_a_cancellation_that_is_answered_in_doubt_has_met_one(self) -> None:
        timed_out = {"status": "unknown"}
        for answers in ([], [timed_out], [RETRY], [UNSPENDABLE]):
            self.assertFalse(after_cancelling(answers)[0].cancel_met_doubt, answers)
        for answers in ([DOUBT], [timed_out, DOUBT], [DOUBT, timed_out]):
            self.assertTrue(after_cancelling(answers)[0].cancel_met_doubt, answers)

    def test_a_cancelled_doubt_need_not_end_only_if_it_is_listed_and_unpaid(self) -> None:
        self.assertEqual(set(), after_cancelling([DOUBT], left=True)[1])
        self.assertEqual({Promise.PROGRESS}, after_cancelling([DOUBT])[1])
        self.assertEqual({Promise.PROGRESS}, after_cancelling([DOUBT], left=True, paid=True)[1])
