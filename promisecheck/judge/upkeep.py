"""Judges what was done on purpose under load: new signing keys, changes of members, and pauses."""

from collections.abc import Mapping

from promisecheck.faultlog import NEWCOMER_NEEDED, PAUSED, ROTATING_KEY, Fault
from promisecheck.formats.board import WindowRecord
from promisecheck.formats.merkle import WINDOW_SLOTS
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.observations import Timeline
from promisecheck.judge.story import Story
from promisecheck.record import Exchange, Json

OLD_RECEIPT_USES = {"executed": "paid", "sealed": "proved", "issued": "issued again"}
Sights = set[tuple[Fault, str]]
"""What some client saw happen during or after a fault."""


class Upkeep:
    def __init__(self, faults: list[Fault], windows: list[list[WindowRecord]], timeline: Timeline) -> None:
        self._windows, self._timeline = windows, timeline
        self._pauses = [fault for fault in faults if fault.note == PAUSED]
        self._newcomers = [fault for fault in faults if fault.note == NEWCOMER_NEEDED]
        self._old_keys = {
            fault: {
                window.reserved.key
                for lane in windows
                for window in lane
                if timeline.wall_time(window.reserved.reserved_at_ms) < fault.start
            }
            for fault in faults
            if fault.note == ROTATING_KEY
        }

    def see(self, exchange: Exchange, place: tuple[int, int], result: Json, sights: Sights) -> None:
        """Notes the uses of old receipts. Whether each use came out right is judged like any other."""
        for rotation, old_keys in self._old_keys.items():
            if exchange.start > rotation.end and result["status"] in OLD_RECEIPT_USES:
                lane, number = place[0], place[1] // WINDOW_SLOTS
                if any(
                    window.reserved.key in old_keys for window in self._windows[lane][number : number + 1]
                ):
                    sights.add((rotation, OLD_RECEIPT_USES[result["status"]]))

    def on_decide(self, exchange: Exchange, story: Story, result: Json, findings: Findings) -> None:
        for pause in self._pauses:
            if (
                story.receipt is not None
                and story.issued_at < exchange.start
                and pause.spans(exchange.start, exchange.end)
            ):
                problem = "during a pause, the decision in slot %d did not get its receipt again"
                findings.check(
                    Promise.PAUSE, result.get("reason") != "no_window", exchange.end, problem, story.slot
                )

    def finish_client(self, stories: Mapping[str, Story], sights: Sights, findings: Findings) -> None:
        for pause in self._pauses:
            for name, story in stories.items():
                if pause.start <= story.asked_at <= pause.end:
                    held = story.receipt is None or story.issued_at > pause.end
                    findings.check(Promise.PAUSE, held, story.issued_at, "%s was issued during a pause", name)
        for span in self._newcomers:
            if any(story.paid_at and span.spans(story.asked_at, story.paid_at) for story in stories.values()):
                sights.add((span, "paid"))

    def finish(self, statuses: list[Exchange], sights: Sights, findings: Findings) -> None:
        for rotation, old_keys in self._old_keys.items():
            for lane, windows in enumerate(self._windows):
                not_before = self._timeline.reserved[lane].not_before
                later = [w.reserved for w in windows if not_before(w.reserved.window) > rotation.end]
                renewed = later and all(reserved.key not in old_keys for reserved in later)
                findings.check(Promise.KEYS, renewed, rotation.end, "lane %d did not move to a new key", lane)
            for use in OLD_RECEIPT_USES.values():
                problem = "no receipt under an old key was %s afterwards"
                findings.check(Promise.KEYS, (rotation, use) in sights, rotation.end, problem, use)
        for span in self._newcomers:
            problem = "no payment went through while the quorum needed the new member"
            findings.check(Promise.MEMBERS, (span, "paid") in sights, span.start, problem)
        for pause in self._pauses:
            during = [s for s in statuses if s.code == 200 and pause.spans(s.start, s.end)]
            findings.check(Promise.PAUSE, during, pause.start, "the board was never read during the pause")
            for status in during:
                closed = not any(lane["open"] for lane in status.got["lanes"])
                findings.check(Promise.PAUSE, closed, status.end, "a window was open during a pause")
