"""Judges what releases and claw-backs took, and what was only recorded."""

from collections import Counter
from collections.abc import Collection

from promisecheck.driver.desk import SEND
from promisecheck.judge.findings import Findings, Promise
from promisecheck.record import Exchange, Json

EXECUTED = ("paid", "recorded")


def judge_takers(
    tape: list[Exchange], transfers: list[Json], only_paying: Collection[str], findings: Findings
) -> None:
    """`only_paying` are the banks that carry nothing but payments."""
    last = {call.sent[0]["body"]["decisions"][0]["id"]: call for call in tape if call.purpose == SEND}
    decisions = {name: call.sent[0]["body"]["decisions"][0] for name, call in last.items()}
    copies, place = Counter(t["id"] for t in transfers), {t["id"]: t["number"] for t in transfers}
    executed = {name for name, call in last.items() if call.answer.get("outcome") in EXECUTED} | {*copies}
    taken, logged = Counter[str](), Counter[str]()
    for name, it in decisions.items():
        taken[it.get("ref", "")] += it["amount_minor"] * (name in executed)
        logged[it.get("ref", "")] += it["amount_minor"] * ("slot" in last[name].answer)
    for name, it in decisions.items():
        said, when = last[name].answer, last[name].end
        is_recorded = it["bank"] in only_paying and it["kind"] in ("hold", "clawback")
        if name in executed:
            right = ("recorded", 0) if is_recorded else ("paid", 1)
            found, problem = (said.get("outcome"), copies[name]), "%s reads %s, with %d transfers"
            findings.check(Promise.RECORDED, found == right, when, problem, it, *found)
        has_ended = said.get("status") in ("executed", "refused") or said.get("needs_person")
        if not (ref := it.get("ref")):
            continue
        findings.check(Promise.PROGRESS, has_ended, when, "%s never ended: %s", name, said)
        most = decisions[ref]["amount_minor"]
        if name in executed:
            findings.check(Promise.CAPS, taken[ref] <= most, when, "%d were taken of %s", taken[ref], ref)
            in_turn = ref in executed and (name not in place or place.get(ref, -1) < place[name])
            findings.check(Promise.CAPS, in_turn, when, "%s was executed before %s", name, ref)
        elif said.get("reason") == "over_ref" and "slot" not in said:
            has_cause = logged[ref] + it["amount_minor"] > most
            findings.check(Promise.CAPS, has_cause, when, "%s was refused, though it fitted", name)
