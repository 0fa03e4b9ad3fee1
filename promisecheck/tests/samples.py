"""Honest pieces of a record, for tests to doctor."""

from promisecheck.deployment import Node
from promisecheck.formats.board import ReservedWindow, WindowRecord
from promisecheck.judge.observations import Timeline
from promisecheck.judge.story import Story

STORY = Story(
    1.0, 0, "bank-0", True, False, asked_at=1.0, issued_at=1.1, receipt=1, lane=0, slot=7, paid_at=1.2
)


def node(name: str, group: int = 0) -> Node:
    return Node(name, name.partition("-")[0], group, "party", f"https://host-of-{name}:1")


def window(
    number: int, key: bytes = b"", used: int = 0, root: bytes = b"", counts_root: bytes = b""
) -> WindowRecord:
    """Window n is reserved at second n, and sealed half a second later."""
    reserved = ReservedWindow(0, number, b"", key, 1, number * 1000, number * 1000 + 30_000)
    return WindowRecord(reserved, used, root, counts_root, number * 1000 + 500, 0, b"")


def timeline_of(windows: list[WindowRecord]) -> Timeline:
    """As from reading the board just before each reservation, and at each reservation and seal."""
    timeline = Timeline(1, [])
    for number, record in enumerate(windows):
        timeline.reserved[0].saw(number, number - 0.1)
        timeline.board_times += [
            (ms, ms / 1000) for ms in (record.reserved.reserved_at_ms, record.sealed_at_ms)
        ]
    return timeline
