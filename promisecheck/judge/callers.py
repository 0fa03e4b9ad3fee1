"""Judges scopes, revocations and the feed of acts."""

from collections.abc import Collection
from math import inf

from promisecheck.driver.callers import ACTS, ALL_ACTS, BEYOND, ORDER, PROBE, READ
from promisecheck.faultlog import Fault
from promisecheck.judge.findings import Findings, Promise
from promisecheck.record import Exchange

REVOKED_WITHIN_S = 2.0
UNREAD = (0, 429, 503)
RECORDED_WITHIN_S = 2.0
"""A revocation does not wait for its record, which is lost if its node dies first."""


def _require_kept_out(
    promise: Promise, call: Exchange, refusal: int, logged: Collection[str], findings: Findings
) -> None:
    [sent] = call.sent
    no_effect = not any(decision["id"] in logged for decision in sent["body"].get("decisions", ()))
    holds, problem = call.code in (refusal, *UNREAD) and no_effect, "%s took %s from %s, and answered %d"
    findings.check(promise, holds, call.start, problem, call.node, sent["path"], sent["caller"], call.code)


def judge_scopes(tape: list[Exchange], logged: Collection[str], findings: Findings) -> None:
    for call in tape:
        if call.purpose == BEYOND:
            _require_kept_out(Promise.SCOPES, call, 403, logged, findings)
        elif call.purpose == READ and call.got["dots"]:
            problem = "%s gave a whole receipt to a token without `pay`, for %s"
            public = call.got["dots"] == [1]
            findings.check(Promise.SCOPES, public, call.end, problem, call.node, call.sent[0]["path"])


def judge_revocations(
    tape: list[Exchange], logged: Collection[str], faults: list[Fault], findings: Findings
) -> None:
    """A token is dead once its revocation is answered, and with no fault near, 2 s after it was sent."""
    dead_from: dict[str, float] = {}
    for order in tape:
        if order.purpose == ORDER and order.code == 200 and (name := order.sent[0]["token"]):
            is_calm = not any(fault.start < order.end and order.start < fault.end for fault in faults)
            due = order.start + REVOKED_WITHIN_S if is_calm else inf
            dead_from[name] = min(order.end, due, dead_from.get(name, inf))
    for call in tape:
        if call.purpose == PROBE and call.start > dead_from.get(call.sent[0]["caller"], inf):
            _require_kept_out(Promise.REVOKED, call, 401, logged, findings)


def _what(order: Exchange) -> str:
    """The same for each try of one order. Only the try that took effect need be in the feed."""
    [sent] = order.sent
    return f"{sent['path'].partition('?')[0]} {sent['body'] | {'reason': ''}}"


def _may_be_lost(order: Exchange, faults: list[Fault]) -> bool:
    return order.sent[0]["action"] == "revoke_token" and any(
        {order.node, "all"} & {*fault.targets} and order.start < fault.start < order.end + RECORDED_WITHIN_S
        for fault in faults
    )


def judge_acts(tape: list[Exchange], prefix: str, faults: list[Fault], findings: Findings) -> None:
    """For a reader that followed throughout, and one that began at the end. `prefix` starts each reason."""
    orders = {call.sent[0]["reason"]: call for call in tape if call.purpose == ORDER}
    for reader in (ACTS, ALL_ACTS):
        pages = [page.got["events"] for page in tape if page.purpose == reader and page.code == 200]
        acts = [act for page in pages for act in page if act["reason"].startswith(prefix)]
        for act in acts:
            sent = orders[act["reason"]].sent[0] if act["reason"] in orders else {}
            right = sent and act["caller"] == sent["caller"] and sent["action"] in ("", act["action"])
            findings.check(Promise.ACTS, right, act["at_ms"] / 1000, "nobody ordered %s", act)
        listed = {_what(orders[act["reason"]]) for act in acts if act["reason"] in orders}
        for order in orders.values():
            is_done = order.code == 200 and order.answer.get("status") not in ("retry", "unknown")
            if is_done and not _may_be_lost(order, faults):
                problem = "the reader of %s never got %s"
                findings.check(
                    Promise.ACTS, _what(order) in listed, order.end, problem, reader, order.sent[0]["reason"]
                )
