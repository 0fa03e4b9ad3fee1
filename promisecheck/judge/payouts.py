"""Judges the one-call API for one client: its answers, look-ups, lists and feed."""

from collections.abc import Callable, Collection, Iterable, Mapping

from promisecheck.driver.payouts import NEEDS_PERSON
from promisecheck.formats.board import Genesis
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.outcomes import FINAL, OutcomeWords, final_outcomes
from promisecheck.judge.story import Story
from promisecheck.record import Exchange, Json

STATED = {"executed": "paid", "returned": "returned", "cancelled": "cancelled", "bank_rejected": "rejected"}
"""The outcome that goes with each final status or reason."""
EXECUTED = ("paid", "returned")


class Payouts:
    def __init__(
        self,
        genesis: Genesis,
        stories: Mapping[str, Story],
        words: OutcomeWords,
        upgraded_at: float,
        findings: Findings,
    ) -> None:
        """A decision from before `upgraded_at` may be in no list or feed, unless it became a payout."""
        self._genesis, self._stories, self._words = genesis, stories, words
        self._upgraded_at, self._check = upgraded_at, findings.check
        self._shown_returned: set[str] = set()

    def on_payout(self, exchange: Exchange, sent: Json, result: Json) -> None:
        name, status = sent["body"]["id"], result["status"]
        story = self._stories[name]
        story.may_be_paid |= status == "unknown" or "receipt" in result
        if "receipt" not in result:
            return
        story.is_payout, story.payout_at = True, story.payout_at or exchange.end
        self._check_place(exchange, result)
        if status == "pending":
            self._words.hear(Promise.LOOK_UPS, name, result["outcome"], exchange)
            return
        outcome = STATED.get(result.get("reason") or status)
        if outcome == "returned":
            self._words.hear(Promise.RETURNS, name, outcome, exchange)
        right = outcome == result["outcome"] and (outcome == "paid" or result.get("spendable") is False)
        shown = {field: value for field, value in result.items() if field != "receipt"}
        if self._check(Promise.TRUE_ANSWERS, right, exchange.end, "a payout was answered %s", shown):
            self._settle(exchange, name, result["outcome"])

    def on_find(self, exchange: Exchange) -> None:
        """A look-up by id, of a decision that had its receipt or of an id that was never sent."""
        name, got = exchange.sent[0]["id"], exchange.got
        if exchange.code not in (200, 404) or (exchange.code == 404 and exchange.start < self._upgraded_at):
            return
        story, problem = self._stories.get(name), "%s answered %d to a look-up of %s"
        right = (exchange.code == 200) == (story is not None)
        self._check(Promise.LOOK_UPS, right, exchange.end, problem, exchange.node, exchange.code, name)
        if story and exchange.code == 200:
            self._check_place(exchange, got)
            self._words.hear(Promise.LOOK_UPS, name, got["outcome"], exchange)
            if got["outcome"] == "returned":
                self._shown_returned.add(name)
            same = hash(got["receipt"]) == story.receipt or story.asked_at < self._upgraded_at
            self._check(Promise.LOOK_UPS, same, exchange.end, "a look-up gave another receipt for %s", name)

    def on_return(self, exchange: Exchange) -> None:
        story = self._stories[exchange.sent[0]["id"]]
        story.returned_from = story.returned_from or exchange.start

    def on_events(self, page: Exchange, is_ours: Callable[[str], bool]) -> None:
        for event in page.got["events"]:
            name, outcome = event["id"], event["outcome"]
            if not is_ours(name):
                continue
            story = self._stories.get(name)
            self._check(Promise.FEED, story, page.end, "the feed has %s, which nobody decided", name)
            if not story:
                continue
            self._check_place(page, event)
            in_order = story.fed not in FINAL or story.fed == outcome or (story.fed, outcome) == EXECUTED
            if outcome == "returned":
                self._words.hear(Promise.RETURNS, name, outcome, page)
            self._check(Promise.FEED, in_order, page.end, "%s was %s, then %s", name, story.fed, outcome)
            story.fed = outcome
            if story.is_payout and outcome in FINAL:
                self._settle(page, name, outcome)

    def note_cancelled_doubts(self, lists: Iterable[Exchange], keyed_banks: Collection[str]) -> None:
        """At a bank with keys these rightly wait for a person, since only a resend would end them."""
        for read in lists:
            for payout in read.got["payouts"] if read.got["list"] == NEEDS_PERSON else []:
                story = self._stories.get(payout["id"])
                if story and story.cancel_met_doubt and story.bank in keyed_banks:
                    story.left_cancelled = payout.get("reason") == "in_doubt"

    def finish(self, lists: Iterable[Exchange], needing_persons: Collection[str]) -> None:
        """Only the banks in `needing_persons` may leave any other payout to one."""
        listed = {read.got["list"]: {p["id"]: p for p in read.got["payouts"]} for read in lists}
        for name, story in self._stories.items():
            if story.returned_from:
                problem = "%s came back, and no look-up said so"
                self._check(Promise.RETURNS, name in self._shown_returned, story.returned_from, problem, name)
            if story.receipt is None or (story.asked_at < self._upgraded_at and not story.is_payout):
                continue
            final, when = final_outcomes(story), story.due
            is_over = final != ("not_sent",)
            may_be_left = story.bank in needing_persons or story.left_cancelled
            is_left = not is_over and may_be_left and name in listed.get(NEEDS_PERSON, {})
            if story.is_payout:
                problem = "the payout %s was acknowledged, and never finished"
                self._check(Promise.PAYOUTS, is_over or is_left, when, problem, name)
            if is_left:
                continue
            fed = story.fed in final if is_over else story.fed not in FINAL
            problem = "the feed left %s at %s, and it was %s"
            self._check(Promise.FEED, fed, when, problem, name, story.fed or "nothing", "/".join(final))
            lists_with_it = [which for which, payouts in listed.items() if name in payouts]
            right = lists_with_it == ([] if is_over else ["not_sent"])
            problem = "%s was %s, and in the lists %s"
            self._check(Promise.LOOK_UPS, right, when, problem, name, "/".join(final), lists_with_it)

    def _check_place(self, exchange: Exchange, about: Json) -> None:
        story = self._stories[about["id"]]
        place = (story.lane, story.slot, self._genesis.reference(story.lane, story.slot))
        right = place == (about["lane"], about["slot"], about["reference"])
        problem = "%s gave %s another's slot or reference"
        self._check(Promise.LOOK_UPS, right, exchange.end, problem, exchange.node, about["id"])

    def _settle(self, exchange: Exchange, name: str, outcome: str) -> None:
        """From here on, the judge of payments holds it against the banks' record."""
        story, when = self._stories[name], exchange.end
        if outcome in EXECUTED:
            story.paid_at = min(when, story.paid_at or when)
            return
        story.never_at = min(when, story.never_at or when)
        story.rejected |= outcome == "rejected"
        self._words.hear(Promise.TRUE_ANSWERS, name, outcome, exchange, is_last=True)
        has_cause = outcome == "cancelled" or story.closed
        self._check(Promise.TRUE_ANSWERS, has_cause, when, "%s was called rejected by an open account", name)
