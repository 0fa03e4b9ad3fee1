"""Gives the back office's record to its judges."""

from promisecheck.driver.desk import SEND
from promisecheck.faultlog import Fault
from promisecheck.judge.books import Books
from promisecheck.judge.callers import judge_acts, judge_revocations, judge_scopes
from promisecheck.judge.findings import OF_THE_OFFICE, Findings
from promisecheck.judge.takers import judge_takers
from promisecheck.record import Exchange, Record, Run, play


def judge_office(
    record: Record, run: Run, faults: list[Fault], ending: list[Exchange], findings: Findings
) -> None:
    tape, numbers = list(play(record.office)), range(run.office + 1)
    transfers = [[t for page in play(record.transfers(n)) for t in page.got["transfers"]] for n in numbers]
    judge_takers(tape, transfers[run.office], run.only_paying_banks, findings)
    logged = {call.answer["id"] for call in tape if call.purpose == SEND and "slot" in call.answer}
    for client in range(run.clients):
        calls = (call for call in play(record.client(client)) if call.purpose in ("decide", "payout"))
        logged |= {said["id"] for call in calls for said in call.got.get("results", ()) if "receipt" in said}
    books = Books((row for page in play(record.books) for row in page.got["rows"]), findings)
    books.judge_export(logged, (transfer for some in transfers for transfer in some), f"{run.name}-")
    books.judge_answers([*tape, *ending], not any(fault.kind.startswith("clock") for fault in faults))
    judge_scopes(tape, books.decided, findings)
    judge_revocations(tape, books.decided, faults, findings)
    judge_acts(tape, run.decision_id(run.office, ""), faults, findings)
    for promise in OF_THE_OFFICE - set(findings.checks):
        findings.check(promise, False, 0, "the run never put this promise to the test")
