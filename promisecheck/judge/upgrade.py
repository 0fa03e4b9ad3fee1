"""Judges what only an upgrade from an older release puts to the test."""

from promisecheck.faultlog import SWITCHING, UPGRADED, UPGRADING, Fault
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.story import Story
from promisecheck.judge.upkeep import Sights
from promisecheck.record import Exchange, Json

OPEN_DEMAND = "a demand was open"
OLD_RECEIPT_USES = {
    ("pay", "executed"): "an old receipt was paid at a gateway",
    ("payout", "executed"): "an old decision was paid by one call",
    ("decide", "issued"): "an old receipt was issued again",
    ("cancel", "cancelled"): "an old receipt was cancelled",
}
NEARBY_S = 1.0
LONGEST_SWITCH_S = 30
LEVEL_METRIC = "tallyway_board_level"


class Upgrade:
    """Whether each of these things came out right is judged as in any other run."""

    def __init__(self, faults: list[Fault]) -> None:
        self._end = next((fault for fault in faults if fault.note == UPGRADED), None)
        self._restarts = [fault for fault in faults if fault.note in (UPGRADING, SWITCHING)]
        self.ended_at = self._end.end if self._end else float("inf") if self._restarts else 0.0

    def on_step(self, exchange: Exchange, story: Story, result: Json, sights: Sights) -> None:
        if self._end and self._restarts and exchange.start > self.ended_at:
            use = OLD_RECEIPT_USES.get((exchange.purpose, result["status"]))
            if use and story.issued_at < self._restarts[0].start:
                sights.add((self._end, use))

    def on_demand(self, exchange: Exchange, result: Json, sights: Sights) -> None:
        for restart in self._restarts if result["status"] == "open" else ():
            if restart.start - NEARBY_S <= exchange.end <= restart.end + NEARBY_S:
                sights.add((restart, OPEN_DEMAND))

    def finish(
        self, commands: list[Exchange], persons: list[Exchange], sights: Sights, findings: Findings
    ) -> None:
        if not self._end:
            return
        for command in commands:
            problem = "`%s` exited with %d: %s"
            details = (command.purpose, command.code, command.error)
            right = command.code == 0 or command.got.get("may_fail", False)
            findings.check(Promise.UPGRADE, right, command.end, problem, *details)
        for use in OLD_RECEIPT_USES.values():
            seen = (self._end, use) in sights
            findings.check(Promise.UPGRADE, seen, self.ended_at, "afterwards, it never happened that %s", use)
        for role in ("board", "watch"):
            seen = any((r, OPEN_DEMAND) in sights for r in self._restarts if r.targets[0].startswith(role))
            findings.check(Promise.UPGRADE, seen, 0, "no demand was open while a %s node was upgraded", role)
        seen = any((r, OPEN_DEMAND) in sights for r in self._restarts if r.note == SWITCHING)
        findings.check(Promise.UPGRADE, seen, 0, "no demand was open while the log was upgraded")
        self._require_doubts_kept(persons, findings)

    def require_short_switch(self, findings: Findings) -> None:
        for switch in (restart for restart in self._restarts if restart.note == SWITCHING):
            took, problem = switch.end - switch.start, "the upgrade stopped payments for %.1f s"
            findings.check(Promise.UPGRADE, took < LONGEST_SWITCH_S, switch.end, problem, took)

    def require_level_raised(self, ending: list[Exchange], findings: Findings) -> None:
        for read in ending if self._end else ():
            if read.purpose == "metrics" and read.node.startswith("board"):
                levels = [line.split()[-1] for line in read.got["lines"] if line.startswith(LEVEL_METRIC)]
                raised = levels and float(levels[0]) > 1
                findings.check(Promise.UPGRADE, raised, read.end, "%s is still at the old level", read.node)

    def _require_doubts_kept(self, persons: list[Exchange], findings: Findings) -> None:
        """The first list is the old release's. Nobody rules before the second, which is the new one's."""
        lists = [
            {(doubt["reference"], doubt["attempt"]) for doubt in read.got["doubts"]}
            for read in persons
            if read.purpose == "doubts"
        ]
        kept = lists[0] if lists else set()
        findings.check(Promise.UPGRADE, kept, 0, "no payment was in doubt before the upgrade")
        for doubt in kept:
            listed = len(lists) > 1 and doubt in lists[1]
            findings.check(Promise.UPGRADE, listed, 0, "%s was in doubt before, and unlisted after", doubt)
