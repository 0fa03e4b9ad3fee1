"""Judges what only amendments put to the test. Whether each answer is right is judged as in any run."""

import json
from collections.abc import Iterable, Mapping

from promisecheck.deployment import FOUNDING_BANKS, Trust
from promisecheck.faultlog import RETIRING, SEAT_NEEDED, Fault
from promisecheck.formats.board import Change
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.history import History
from promisecheck.judge.observations import Timeline
from promisecheck.judge.story import Story
from promisecheck.record import Exchange, Json

RETIREMENT_S = 5
"""New decisions get `retry` for this long, while earlier copies may still get a slot."""
STATEMENT_LAG_S = 6
OLD_ID = "an old id that a new lane takes got its receipt again"
STILL_SPENT = "a receipt from before the new shards was answered already_spent"
FIRST_PAID = "an unpaid receipt from before the new shards was paid"
REFUSED = "a new decision for the retired bank was refused"
STILL_SERVED = "an old decision for the retired bank got its receipt again"


class Growth:
    def __init__(self, trust: Trust, faults: list[Fault], history: History, timeline: Timeline) -> None:
        self._trust, self._history, self._timeline = trust, history, timeline
        self._retirements = {f.targets[0]: f for f in faults if f.note == RETIRING}
        self._seat_needed = [fault for fault in faults if fault.note == SEAT_NEEDED]
        self._times = {
            change: [timeline.wall_time(history.blocks[m.height].time_ms) for m in found]
            for change in (Change.ADD_LANES, Change.USE_SHARDS)
            if (found := [m for m in history.milestones if m.change == change])
        }

    def may_refuse(self, bank: str, exchange: Exchange) -> bool:
        return bank in self._retirements and exchange.end > self._retirements[bank].start

    def on_step(self, exchange: Exchange, name: str, story: Story, result: Json, seen: set[str]) -> None:
        status = result["status"]
        if (times := self._times.get(Change.ADD_LANES)) and status == "issued":
            is_old = story.issued_at < times[0] and times[-1] < exchange.start
            if is_old and self._history.genesis.lanes_of(name, len(self._history.windows))[-1] != story.lane:
                seen.add(OLD_ID)
        if (times := self._times.get(Change.USE_SHARDS)) and story.issued_at < times[0] <= times[
            -1
        ] < exchange.start:
            seen.add({"already_spent": STILL_SPENT, "executed": FIRST_PAID}.get(status, ""))
        if (retirement := self._retirements.get(story.bank)) and exchange.start > retirement.end:
            seen.add(
                {"issued": STILL_SERVED, "refused": REFUSED}.get(status, "") * (exchange.purpose == "decide")
            )

    def finish_client(self, stories: Mapping[str, Story], seen: set[str], findings: Findings) -> None:
        for name, story in stories.items() if self._history.is_amended else ():
            if story.transfers:
                seen.update((f"lane {story.lane} had a payment", f"{story.bank} was paid"))
            if retirement := self._retirements.get(story.bank):
                is_late = story.asked_at > retirement.end + RETIREMENT_S
                problem = "%s, for a retired bank, got a receipt though it was refused or came too late"
                holds = story.receipt is None or not (story.refused or is_late)
                findings.check(Promise.GROWTH, holds, story.asked_at, problem, name)

    def judge_statement(
        self, command: Exchange, slots: Iterable[tuple[int, int]], findings: Findings
    ) -> None:
        """The command had only the founding trust file. `slots` are those of all the account's receipts."""
        if command.code and command.got.get("may_fail"):
            return
        with findings.verifying(Promise.GROWTH, command.end, command.purpose):
            statement, history = json.loads(command.got["output"]), self._history
            owed = {
                place
                for place in slots
                if self._timeline.wall_time(history.window_of(*place).sealed_at_ms)
                < command.start - STATEMENT_LAG_S
            }
            missing = owed - {(entry["lane"], entry["slot"]) for entry in statement["entries"]}
            problem = "a statement by the founding trust file is incomplete, or lacks %s"
            findings.check(
                Promise.GROWTH, statement["complete"] and not missing, command.end, problem, missing
            )

    def finish(self, reads: list[Exchange], seen: set[str], findings: Findings) -> None:
        lanes, banks = (
            range(self._history.genesis.lanes, self._trust.lanes),
            self._trust.banks[FOUNDING_BANKS:],
        )
        needed = [*(f"lane {lane} had a payment" for lane in lanes), *(f"{bank} was paid" for bank in banks)]
        needed += [OLD_ID] * (Change.ADD_LANES in self._times)
        needed += [STILL_SPENT, FIRST_PAID] * (Change.USE_SHARDS in self._times)
        needed += [REFUSED, STILL_SERVED] * bool(self._retirements)
        for sight in needed:
            findings.check(Promise.GROWTH, sight in seen, 0, "it never happened that %s", sight)
        for span in self._seat_needed:
            during = [
                r for r in reads if r.purpose == "status" and r.code == 200 and span.spans(r.start, r.end)
            ]
            sealed = {read.got["lanes"][0]["sealed_windows"] for read in during}
            findings.check(
                Promise.GROWTH, len(sealed) > 2, span.start, "the board stood still on the newcomer"
            )
