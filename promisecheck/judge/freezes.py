"""Judges what a bank executed under a freeze."""

from promisecheck.judge.findings import Findings, Promise
from promisecheck.record import Exchange

NAMED_BY_A_SHARD = 500


def judge_freezes(notes: list[Exchange], findings: Findings) -> None:
    """A long list of grants is cut short, and then only its count binds the rest."""
    for note in (note for note in notes if note.purpose == "freeze"):
        unnamed = sorted(set(note.got["paid"]) - set(note.got["references"]))
        named = len(note.got["references"])
        holds = len(unnamed) <= note.got["already_granted"] - named
        holds &= not unnamed or named >= NAMED_BY_A_SHARD
        problem = "%s executed %d transfers that its freeze had not called granted, such as %s"
        findings.check(Promise.FREEZE, holds, note.end, problem, note.node, len(unnamed), unnamed[:3])
