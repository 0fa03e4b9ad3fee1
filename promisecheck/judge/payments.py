"""Judges what the gateways answered to one client against what the banks did."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from promisecheck.formats.board import Genesis
from promisecheck.formats.merkle import WINDOW_SLOTS
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.observations import Timeline
from promisecheck.judge.priority import BankClock
from promisecheck.judge.story import Story, transfer_digest
from promisecheck.record import Exchange, Json

PAID = ("executed", "already_spent")
RESENT_AFTER_S = 2.0
"""A claim's attempt is sent again only once nobody has attended it for this long."""


class Payments:
    def __init__(
        self,
        genesis: Genesis,
        timeline: Timeline,
        stories: dict[str, Story],
        keyed_banks: Collection[str],
        bank_clock: BankClock,
        findings: Findings,
    ) -> None:
        self._genesis, self._timeline, self._stories, self._check = genesis, timeline, stories, findings.check
        self._keyed_banks, self._bank_clock = keyed_banks, bank_clock
        self._cancelled: dict[str, float] = {}
        self._unowned: dict[str, list[tuple[str, float, float]]] = defaultdict(list)
        """At banks with keys, the status, start and end of each request that owned to no attempt."""

    def on_spend(self, exchange: Exchange, sent: Json, result: Json) -> None:
        """An answer to a request to pay or to cancel."""
        name, story, when, status = sent["id"], self._stories[sent["id"]], exchange.end, result["status"]
        story.presented = True
        if exchange.purpose == "cancel":
            story.cancel_sent = True
            story.cancel_met_doubt |= status == "in_doubt"
        elif status in ("executed", "in_doubt", "unknown"):
            story.may_be_paid = True
        elif story.bank in self._keyed_banks and not story.may_be_paid:
            self._unowned[name].append((status, exchange.start, exchange.end))
        if "reference" in result:
            right = result["reference"] == self._genesis.reference(story.lane, story.slot)
            self._check(Promise.TRUE_ANSWERS, right, when, "%s was given another's reference", name)
        if status in PAID:
            story.executed_answers += status == "executed"
            story.paid_at = story.paid_at or when
        elif status == "cancelled" or result.get("spendable") is False:
            story.never_at = story.never_at or when
        if status == "refused":
            reason = result["reason"]
            story.rejected |= reason == "bank_rejected"
            if reason == "cancelled":
                self._cancelled[name] = when
            has_cause = reason == "cancelled" or (reason == "bank_rejected" and story.closed)
            right = has_cause and result.get("spendable") is False
            self._check(
                Promise.TRUE_ANSWERS, right, when, "the true receipt of %s was answered %s", name, result
            )

    def on_forge(self, exchange: Exchange, sent: Json, result: Json) -> None:
        status = result["status"]
        kept_out = status in ("retry", "unknown") or (status == "refused" and result.get("spendable") is True)
        problem = "an altered receipt of %s was answered %s"
        self._check(Promise.AT_MOST_ONCE, kept_out, exchange.end, problem, sent["id"], result)

    def on_look_up(self, exchange: Exchange) -> None:
        name = exchange.sent[0]["id"]
        story, status = self._stories[name], exchange.got["status"]
        # The outcome may reach the ledger after the payer, but the claim never goes away.
        possible = ("executed", "in_doubt") if story.paid_at else ("bank_rejected", "cancelled", "in_doubt")
        self._check(
            Promise.TRUE_ANSWERS, status in possible, exchange.end, "%s was settled, then %s", name, status
        )

    def finish(self, transfers: Iterable[Json]) -> None:
        for transfer in transfers:
            name = transfer["id"]
            story = self._stories.get(name)
            if (
                self._check(
                    Promise.AT_MOST_ONCE, story, 0, "the bank executed %s, which nobody decided", name
                )
                and story
            ):
                story.transfers += 1
                story.number = transfer["number"]
                reference = self._genesis.reference(story.lane, story.slot)
                exact = transfer_digest(transfer) == story.transfer and transfer["reference"] == reference
                self._check(Promise.AS_LOGGED, exact, story.due, "the bank got %s", transfer)
        for name, when in self._cancelled.items():
            self._check(
                Promise.TRUE_ANSWERS, self._stories[name].cancel_sent, when, "nobody cancelled %s", name
            )
        for name, story in self._stories.items():
            self._finish_story(name, story)

    def _may_have_been_resent(self, name: str, story: Story) -> bool:
        """A request that sends the attempt of one that was told `retry` is told `already_spent`."""
        requests = self._unowned.get(name, [])
        claimed_at = min((start for status, start, _ in requests if status == "retry"), default=float("inf"))
        return any(
            status == "already_spent"
            and end >= claimed_at + RESENT_AFTER_S
            and story.number >= self._bank_clock.count_at(start)
            for status, start, end in requests
        )

    def _finish_story(self, name: str, story: Story) -> None:
        check, when, executed = self._check, story.due, story.transfers > 0
        check(
            Promise.AT_MOST_ONCE,
            story.transfers <= 1,
            when,
            "the bank executed %s %d times",
            name,
            story.transfers,
        )
        if executed:
            problem = "the bank executed %s, though no request to pay it can have done so"
            has_cause = story.may_be_paid or self._may_have_been_resent(name, story)
            check(Promise.AT_MOST_ONCE, has_cause, when, problem, name)
        if story.paid_at:
            check(
                Promise.TRUE_ANSWERS,
                executed,
                when,
                "%s was called paid, and the bank does not have it",
                name,
            )
            check(
                Promise.TRUE_ANSWERS, story.executed_answers <= 1, when, "two requests each executed %s", name
            )
        if story.never_at:
            check(
                Promise.TRUE_ANSWERS, not executed, when, "%s was called unspendable, and was executed", name
            )
        if story.presented and not (story.left_cancelled and not executed):
            check(
                Promise.PROGRESS, story.paid_at or story.never_at, when, "%s was never paid or refused", name
            )
        if story.paid_at and not story.is_pay:
            early = self._timeline.audited_not_before(story.lane, story.slot // WINDOW_SLOTS) - story.paid_at
            check(
                Promise.HOLDS_WAIT, early <= 0, when, "%s was executed %.2f s before its vouch", name, early
            )
