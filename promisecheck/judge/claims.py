"""Judges what the ledger remembers at the end against what the banks did."""

from collections.abc import Callable, Mapping

from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.story import Story
from promisecheck.record import Exchange, claim_code


def judge_claims(
    stories: Mapping[str, Story], claim_of: Callable[[int, int], int], banks: list[str], findings: Findings
) -> None:
    """A forgotten claim would be paid again, whether or not this run happened to present it again."""
    numbers = {bank: number for number, bank in enumerate(banks)}
    for name, story in stories.items():
        if story.receipt is None:
            continue
        state = "executed" if story.transfers else "bank_rejected" if story.rejected else None
        if state is None and story.left_cancelled and not story.never_at:
            state = "in_doubt"
        right = {claim_code(numbers[story.bank], state) if state else 0}
        if story.closed and story.never_at:
            # A cancellation is answered `cancelled` for a payment that the bank had rejected, too.
            right.add(claim_code(numbers[story.bank], "bank_rejected"))
        problem = "the ledger does not list %s, in slot %d/%d, as %s"
        holds = claim_of(story.lane, story.slot) in right
        findings.check(
            Promise.LEDGER, holds, story.due, problem, name, story.lane, story.slot, state or "unpaid"
        )


def judge_strays(ending: list[Exchange], findings: Findings) -> None:
    for read in ending:
        if read.purpose == "claims" and read.got["strays"]:
            problem = "the ledger lists void slots, or another bank's, for %s: %s"
            findings.check(Promise.LEDGER, False, read.end, problem, read.got["bank"], read.got["strays"][:5])
