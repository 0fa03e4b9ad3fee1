"""Each judge of the back office passes a true record, and catches a breach."""

import unittest
from collections.abc import Callable
from functools import partial

from promisecheck.driver.books import EXPORT, SEARCH, TOTALS, digest_of
from promisecheck.driver.callers import ACTS, ALL_ACTS, BEYOND, ORDER, PROBE, READ
from promisecheck.driver.desk import SEND
from promisecheck.faultlog import AGELESS, Fault
from promisecheck.judge.ages import judge_ageless, require_outwaited
from promisecheck.judge.books import Books
from promisecheck.judge.callers import judge_acts, judge_revocations, judge_scopes
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.priority import BankClock
from promisecheck.judge.story import Story
from promisecheck.judge.takers import judge_takers
from promisecheck.record import Exchange, Json


def call(purpose: str, start: float, code: int, got: Json, **sent: object) -> Exchange:
    return Exchange(
        purpose, "log", start, start + 1, [{"path": "", "body": {}, "caller": "ann"} | sent], code, got
    )


def broken(judge: Callable[[Findings], object]) -> set[Promise]:
    judge(findings := Findings())
    return set(findings.violations)


class CallersTest(unittest.TestCase):
    def test_a_call_beyond_its_scopes_is_refused_and_does_nothing(self) -> None:
        refused = call(BEYOND, 0, 403, {}, body={"decisions": [{"id": "a"}]})
        self.assertFalse(broken(partial(judge_scopes, [refused], [])))
        self.assertTrue(broken(partial(judge_scopes, [refused], ["a"])))
        self.assertTrue(broken(partial(judge_scopes, [call(BEYOND, 0, 200, {})], [])))

    def test_a_reader_gets_no_whole_receipt(self) -> None:
        self.assertFalse(broken(partial(judge_scopes, [call(READ, 0, 200, {"dots": [1]})], [])))
        self.assertTrue(broken(partial(judge_scopes, [call(READ, 0, 200, {"dots": [1, 2]})], [])))

    def test_a_token_ends_with_its_revocation_or_two_calm_seconds_into_it(self) -> None:
        def may_work(at: float, answered_at: float, *faults: Fault) -> bool:
            order = call(ORDER, 0, 200, {}, token="ann")
            order.end = answered_at
            return not broken(partial(judge_revocations, [order, call(PROBE, at, 200, {})], [], [*faults]))

        cut = Fault(0, 9, "cut", ("log",))
        self.assertTrue(may_work(0.9, 1))
        self.assertFalse(may_work(1.1, 1, cut))
        self.assertFalse(may_work(2.1, 5))
        self.assertTrue(may_work(2.1, 5, cut))

    def test_each_order_is_in_the_feed_under_its_caller(self) -> None:
        def holds(*acts: Json) -> bool:
            tape = [call(reader, 2, 200, {"events": acts}) for reader in (ACTS, ALL_ACTS)]
            tape.append(call(ORDER, 0, 200, {}, action="cancel", reason="r-1"))
            return not broken(partial(judge_acts, tape, "r-", []))

        act = {"caller": "ann", "action": "cancel", "reason": "r-1", "at_ms": 0}
        self.assertTrue(holds(act, act))
        self.assertFalse(holds())
        self.assertFalse(holds(act | {"caller": "bob"}))
        self.assertFalse(holds(act, act | {"reason": "r-2"}))


def sent(name: str, kind: str, amount: int, outcome: str) -> Exchange:
    decision = {"id": name, "kind": kind, "amount_minor": amount, "bank": "b"} | (
        {} if name == "h" else {"ref": "h"}
    )
    said: Json = {"status": "executed", "outcome": outcome, "slot": 1}
    said = said if outcome else {"status": "refused", "reason": "over_ref"}
    return call(SEND, 0, 200, {"results": [said]}, body={"decisions": [decision]})


def taking(tape: list[Exchange], paid: str, only_paying: str = "") -> set[Promise]:
    transfers = [{"id": name, "number": number} for number, name in enumerate(paid)]
    return broken(partial(judge_takers, tape, transfers, [only_paying]))


class TakersTest(unittest.TestCase):
    def test_takers_follow_their_hold_and_fit_in_it(self) -> None:
        two = [sent("h", "hold", 100, "paid"), sent("r", "release", 50, "paid")]
        self.assertFalse(taking([*two, sent("c", "clawback", 50, "paid")], "hrc"))
        self.assertEqual({Promise.CAPS}, taking([*two, sent("c", "clawback", 51, "paid")], "hrc"))
        self.assertEqual({Promise.CAPS}, taking(two, "rh"))
        self.assertFalse(taking([*two, sent("c", "clawback", 51, "")], "hr"))
        self.assertEqual({Promise.CAPS}, taking([*two, sent("c", "clawback", 50, "")], "hr"))

    def test_only_a_bank_that_carries_no_holds_records_them(self) -> None:
        recorded = [sent("h", "hold", 100, "recorded")]
        self.assertFalse(taking(recorded, "", "b"))
        self.assertEqual({Promise.RECORDED}, taking(recorded, "h", "b"))
        self.assertEqual({Promise.RECORDED}, taking(recorded, ""))
        self.assertEqual({Promise.RECORDED}, taking([sent("h", "hold", 100, "paid")], "", "b"))


def second(number: int) -> str:
    return f"1970-01-01T00:00:0{number}Z"


KEY: Json = {"bank": "b", "currency": "EUR", "kind": "pay", "amount_minor": 7}
DECIDED = KEY | {
    "row": "decision",
    "at": second(1),
    "id": "a",
    "worker": "w",
    "account": "A",
    "reference": "R",
}
DECIDED |= {"paid_change_minor": 0, "returned_change_minor": 0}
CHANGED = DECIDED | {"row": "change", "at": second(2), "paid_change_minor": 7}
CHANGED["change_of_minor"] = CHANGED.pop("amount_minor")
ROWS = [DECIDED, CHANGED]


def answering(read: Exchange) -> set[Promise]:
    return broken(lambda findings: Books(ROWS, findings).judge_answers([read], clocks_are_right=True))


class BooksTest(unittest.TestCase):
    def test_the_export_has_each_receipt_and_each_transfer(self) -> None:
        def holds(logged: str, *transfers: Json) -> bool:
            return not broken(lambda findings: Books(ROWS, findings).judge_export(logged, transfers, ""))

        self.assertTrue(holds("a", DECIDED))
        self.assertFalse(holds("ab", DECIDED))
        self.assertFalse(holds("a"))
        self.assertFalse(holds("a", DECIDED, DECIDED | {"id": "b"}))

    def test_a_search_has_all_before_its_end_which_is_recent(self) -> None:
        def holds(at: float, until: int, found: str) -> bool:
            got = {"until": second(until), "payouts": [{"id": name} for name in found]}
            return not answering(call(SEARCH, at, 200, got, path="/v1/payouts?worker=w"))

        self.assertTrue(holds(2, 2, "a"))
        self.assertTrue(holds(2, 1, ""))
        self.assertFalse(holds(2, 2, ""))
        self.assertFalse(holds(7, 1, ""))
        self.assertFalse(holds(2, 2, "ab"))
        self.assertFalse(holds(2, 2, "aa"))

    def test_a_closed_period_gains_no_row(self) -> None:
        def closed(purpose: str, **got: object) -> set[Promise]:
            page = {"closed": True, "more": False, "until": second(3)} | got
            return answering(call(purpose, 3, 200, page, span=(0, 3000)))

        self.assertFalse(closed(TOTALS, totals=[KEY | {"outcome": "paid", "count": 1}]))
        self.assertEqual({Promise.CLOSED}, closed(TOTALS, totals=[KEY | {"outcome": "not_sent", "count": 1}]))
        self.assertFalse(closed(EXPORT, digest=digest_of(ROWS)))
        self.assertEqual({Promise.CLOSED}, closed(EXPORT, digest=digest_of(ROWS[:1])))


class AgelessTest(unittest.TestCase):
    def test_a_frozen_payout_that_is_left_to_a_person_is_caught(self) -> None:
        faults = [Fault(0, 45, "long-freeze#1", ("b",), AGELESS)]
        stories = {"a": Story(1, 0, "b", is_pay=True, closed=False, asked_at=1, payout_at=2)}
        self.assertFalse(broken(partial(judge_ageless, faults, stories, [], BankClock([]))))
        self.assertTrue(broken(partial(judge_ageless, faults, stories, ["a"], BankClock([]))))
        self.assertTrue(broken(partial(require_outwaited, faults, [])))
