"""Each way in which the log can fail a payout is a violation, and no honest story is one."""

import unittest
from dataclasses import replace

from promisecheck.formats.board import Genesis
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.outcomes import OutcomeWords
from promisecheck.judge.payouts import Payouts
from promisecheck.judge.story import Story
from promisecheck.record import Exchange, Json
from promisecheck.tests.samples import STORY

GENESIS = Genesis(bytes(32), (), 1, 30_000, 600_000)
PLACE = {"id": "a", "lane": 0, "slot": 7, "reference": GENESIS.reference(0, 7)}
PENDING = PLACE | {"status": "pending", "outcome": "not_sent", "receipt": "r"}
UNPAID = replace(STORY, paid_at=None)
PAID = replace(UNPAID, transfers=1)


def at(second: float, got: Json | None = None) -> Exchange:
    return Exchange("", "log", second, second + 0.1, code=200, got=got or {})


def broken(
    story: Story,
    events: list[str],
    answers: dict[float, Json] | None = None,
    lists: tuple[str, ...] = (),
    persons_needed: bool = False,
    looked_up: str = "",
    keyed: bool = False,
    reason: str = "",
) -> set[Promise]:
    """The payout is acknowledged at second 1, and its events are read at second 2."""
    stories, findings, words = {"a": replace(story)}, Findings(), OutcomeWords()
    payouts = Payouts(GENESIS, stories, words, 0.0, findings)
    for second, answer in ({1.0: PENDING} if answers is None else answers).items():
        payouts.on_payout(at(second), {"body": {"id": "a"}}, answer)
    payouts.on_events(at(2, {"events": [PLACE | {"outcome": outcome} for outcome in events]}), bool)
    if looked_up:
        stories["a"].receipt, find = hash("r"), at(3, PENDING | {"outcome": looked_up})
        payouts.on_find(replace(find, sent=[{"id": "a"}]))
    words.finish(stories, findings)
    read = [at(9, {"list": name, "payouts": [PLACE | {"reason": reason}]}) for name in lists]
    payouts.note_cancelled_doubts(read, [STORY.bank] * keyed)
    payouts.finish(read, [STORY.bank] * persons_needed)
    return set(findings.violations)


class PayoutsTest(unittest.TestCase):
    def test_honest_stories_pass(self) -> None:
        self.assertEqual(set(), broken(PAID, ["in_doubt", "paid", "paid"]))
        self.assertEqual(set(), broken(replace(UNPAID, closed=True), ["rejected"]))
        self.assertEqual(set(), broken(replace(UNPAID, cancel_sent=True), ["cancelled"]))
        self.assertEqual(set(), broken(UNPAID, [], answers={}, lists=("not_sent",)))
        self.assertEqual(set(), broken(UNPAID, [], lists=("needs_person",), persons_needed=True))

    def test_a_bank_with_keys_may_leave_only_a_cancelled_doubt(self) -> None:
        unanswered, lists = replace(UNPAID, cancel_sent=True), ("needs_person",)
        cancelled = replace(unanswered, cancel_met_doubt=True)
        self.assertIn(Promise.PAYOUTS, broken(unanswered, [], lists=lists, keyed=True, reason="in_doubt"))
        self.assertEqual(set(), broken(cancelled, [], lists=lists, keyed=True, reason="in_doubt"))
        self.assertIn(Promise.PAYOUTS, broken(UNPAID, [], lists=lists, keyed=True, reason="in_doubt"))
        self.assertIn(Promise.PAYOUTS, broken(cancelled, [], lists=lists, keyed=True, reason="too_old"))
        self.assertIn(Promise.PAYOUTS, broken(cancelled, [], lists=lists, reason="in_doubt"))

    def test_a_payout_that_never_ends_is_caught(self) -> None:
        self.assertEqual({Promise.PAYOUTS}, broken(UNPAID, [], lists=("not_sent",)))
        self.assertIn(Promise.PAYOUTS, broken(UNPAID, [], lists=("not_sent", "needs_person")))

    def test_a_feed_that_omits_or_goes_back_is_caught(self) -> None:
        self.assertEqual({Promise.FEED}, broken(PAID, ["in_doubt"]))
        self.assertEqual({Promise.FEED}, broken(PAID, ["paid", "not_sent", "paid"]))
        self.assertIn(Promise.FEED, broken(UNPAID, ["paid"], answers={}, lists=("not_sent",)))

    def test_an_end_with_no_cause_is_caught(self) -> None:
        self.assertIn(Promise.TRUE_ANSWERS, broken(UNPAID, ["cancelled"]))
        self.assertIn(Promise.TRUE_ANSWERS, broken(UNPAID, ["rejected"]))

    def test_a_paid_payout_that_is_called_unsent_is_caught(self) -> None:
        self.assertEqual({Promise.LOOK_UPS}, broken(PAID, ["paid"], answers={1: PENDING, 3: PENDING}))

    def test_a_wrong_list_is_caught(self) -> None:
        self.assertEqual({Promise.LOOK_UPS}, broken(PAID, ["paid"], lists=("not_sent",)))
        self.assertEqual({Promise.LOOK_UPS}, broken(UNPAID, [], answers={}))

    def test_a_last_word_must_be_final(self) -> None:
        for outcome, violations in (("paid", 0), ("unknown", 1), ("at_bank", 1), ("returned", 1)):
            words, findings = OutcomeWords(), Findings()
            words.hear(Promise.SEEN_OUTCOMES, "a", outcome, at(9), is_last=True)
            words.finish({"a": PAID}, findings)
            self.assertEqual(violations, findings.violations.total())

    def test_a_return_must_happen_first_and_then_show(self) -> None:
        returned = replace(PAID, returned_from=1.5)
        self.assertEqual({Promise.RETURNS}, broken(returned, ["paid", "returned"]))
        self.assertEqual(set(), broken(returned, ["paid", "returned"], looked_up="returned"))
        self.assertEqual({Promise.FEED}, broken(returned, ["paid"], looked_up="returned"))
        self.assertEqual(
            {Promise.FEED}, broken(returned, ["returned", "paid", "returned"], looked_up="returned")
        )
        self.assertIn(Promise.RETURNS, broken(PAID, ["paid", "returned"]))
        early = replace(PAID, returned_from=2.5)
        self.assertEqual({Promise.RETURNS}, broken(early, ["returned"], looked_up="returned"))
