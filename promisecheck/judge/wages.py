"""Judges what workers got from an engine that pays anew, by the banks' record alone."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from promisecheck.driver.employer import ANEW, LISTED, SENT_BACK, WORDS, wage_of
from promisecheck.faultlog import OVERDUE, Fault
from promisecheck.judge.findings import Findings, Promise
from promisecheck.record import Exchange, Json


def judge_wages(
    tape: Iterable[Exchange], transfers: Iterable[Json], faults: list[Fault], findings: Findings
) -> Counter[str]:
    """Each worker must end up holding one payment. Gives how often each word was acted on."""
    began: dict[str, float] = {}
    replaced_on: dict[str, str] = {}
    sent_back: set[str] = set()
    for exchange in tape:
        if exchange.purpose == ANEW:
            replaced_on[exchange.got["id"]] = exchange.got["word"]
        elif exchange.purpose == SENT_BACK:
            sent_back.add(exchange.got["id"])
        for decision in (decision for sent in exchange.sent for decision in sent.get("decisions", ())):
            began.setdefault(wage_of(decision["id"]), exchange.start)
    held: dict[str, list[str]] = defaultdict(list)
    for name in (transfer["id"] for transfer in transfers if transfer.get("kind") != "hold"):
        if name in sent_back:
            sent_back.remove(name)
        else:
            held[wage_of(name)].append(name)
    for wage in began.keys() | held.keys():
        when = began.get(wage, 0.0)
        shown = [f"{name}, replaced on {replaced_on.get(name, 'nothing')}" for name in held[wage]]
        findings.check(Promise.PAID_ANEW, len(shown) <= 1, when, "a worker was paid twice, by %s", shown)
        findings.check(Promise.PROGRESS, shown, when, "the wage %s was never paid", wage)
    words = Counter(replaced_on.values())
    has_list = any(fault.note == OVERDUE for fault in faults)
    for word in (word for word in WORDS if has_list or word != LISTED):
        findings.check(Promise.PROGRESS, words[word], 0, "nothing was ever paid anew on %s", word)
    return words
