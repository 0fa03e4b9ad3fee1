"""Judges payments that were lost on their way to a bank that cannot fence."""

from collections.abc import Mapping
from itertools import pairwise

from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.story import Story
from promisecheck.record import Exchange, Json

LISTED_AFTER_S = 2.0


class Doubts:
    """One client's payments, against the lists that a person read and the rulings that they gave."""

    def __init__(self, persons: list[Exchange], stories: Mapping[str, Story], findings: Findings) -> None:
        self._persons, self._stories, self._check = persons, stories, findings.check
        self._first_heard: dict[str, float] = {}
        self._last_asked: dict[str, float] = {}

    def on_spend(self, exchange: Exchange, sent: Json, result: Json) -> None:
        if self._persons and result["status"] == "in_doubt":
            self._first_heard.setdefault(sent["id"], exchange.end)
            self._last_asked[sent["id"]] = max(exchange.start, self._last_asked.get(sent["id"], 0.0))

    def finish(self) -> None:
        # Around a single list, a claim can be released and made anew, and is then too young to be listed.
        for first, second in pairwise(self._persons):
            if first.purpose == second.purpose == "doubts":
                self._require_listed(first, second)
        ruled_at = {_place(ruling.sent[0]): ruling.start for ruling in _of_lost_transfers(self._persons)}
        for name, story in self._stories.items() if ruled_at else ():
            if when := ruled_at.get((story.lane, story.slot)):
                waited = (story.paid_at or story.never_at or when) >= when
                self._check(Promise.DOUBTS, waited, when, "%s was settled before any person had ruled", name)

    def _require_listed(self, first: Exchange, second: Exchange) -> None:
        listed = {*map(_place, first.got["doubts"])} & {*map(_place, second.got["doubts"])}
        for name, heard in self._first_heard.items():
            if heard + LISTED_AFTER_S < first.start and second.end < self._last_asked[name]:
                story = self._stories[name]
                holds = (story.lane, story.slot) in listed
                self._check(Promise.DOUBTS, holds, first.end, "%s was in doubt, and unlisted", name)


def _place(doubt: Json) -> tuple[int, int]:
    return doubt["lane"], doubt["slot"]


def _of_lost_transfers(persons: list[Exchange]) -> list[Exchange]:
    return [
        ruling for ruling in persons if ruling.purpose == "ruling" and ruling.sent[0]["word"] == "not_seen"
    ]


def judge_stranding(persons: list[Exchange], start: float, end: float, findings: Findings) -> None:
    """A gateway that resent the lost transfers, or gave them up, would leave none for a person."""
    during = [exchange for exchange in persons if start <= exchange.start <= end]
    lost, listings = _of_lost_transfers(during), [e.got["doubts"] for e in during if e.purpose == "doubts"]
    findings.check(Promise.DOUBTS, lost, end, "no lost transfer stayed listed for a person")
    attempts = [{(doubt["reference"], doubt["attempt"]) for doubt in listing} for listing in listings]
    for ruling in lost:
        reference, attempt = ruling.sent[0]["reference"], ruling.sent[0]["attempt"]
        unchanged = all((reference, attempt) in listed for listed in attempts)
        findings.check(Promise.DOUBTS, unchanged, ruling.start, "%s was not listed throughout", reference)
