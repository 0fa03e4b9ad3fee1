"""Judges the last export by the banks and the log's answers, and every earlier answer of the index by it."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime
from urllib.parse import parse_qsl, urlsplit

from promisecheck.driver.books import EXPORT, SEARCH, TOTALS, digest_of
from promisecheck.judge.findings import Findings, Promise
from promisecheck.record import Exchange, Json

MOST_BEHIND_S = 5
SEARCHED = ("worker", "account", "reference")
_Sums = Counter[tuple[str, ...]]


def _ms(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


class Books:
    def __init__(self, rows: Iterable[Json], findings: Findings) -> None:
        self._rows, self._check = list(rows), findings.check
        self._times = [_ms(row["at"]) for row in self._rows]
        self.decided = Counter(row["id"] for row in self._rows if row["row"] == "decision")
        self._found: dict[tuple[str, str], dict[str, int]] = defaultdict(dict)
        for row, at in zip(self._rows, self._times, strict=True):
            for field in SEARCHED if row["row"] == "decision" else ():
                self._found[field, row[field]][row["id"]] = at

    def judge_export(self, logged: Iterable[str], transfers: Iterable[Json], prefix: str) -> None:
        """`logged` are the ids that got a receipt, and `prefix` starts every id of the run."""
        self._check(Promise.BOOKS, self._times == sorted(self._times), 0, "the export is out of order")
        for name in logged:
            rows = self.decided[name]
            self._check(Promise.BOOKS, rows == 1, 0, "the export has the decision %s %d times", name, rows)
        booked, moved = Counter[str](), Counter[str]()
        for row in self._rows:
            booked[row["id"]] += row["paid_change_minor"]
        for transfer in transfers:
            moved[transfer["id"]] += transfer["amount_minor"]
        for name in (name for name in booked.keys() | moved.keys() if name.startswith(prefix)):
            problem = "the export has %d as paid for %s, and the bank %d"
            self._check(
                Promise.BOOKS, booked[name] == moved[name], 0, problem, booked[name], name, moved[name]
            )

    def judge_answers(self, tape: Iterable[Exchange], clocks_are_right: bool) -> None:
        judges = {SEARCH: self._on_search, TOTALS: self._on_totals, EXPORT: self._on_export}
        for read in (read for read in tape if read.purpose in judges and read.code == 200):
            judges[read.purpose](read)
            if read.purpose == SEARCH and clocks_are_right:
                behind = read.start - _ms(read.got["until"]) / 1000
                self._check(Promise.SEARCH, behind <= MOST_BEHIND_S, read.start, "it was %.1f s old", behind)

    def _on_search(self, read: Exchange) -> None:
        query = parse_qsl(urlsplit(read.sent[0]["path"]).query)[-1]
        known, until = self._found[query], _ms(read.got["until"])
        got = [payout["id"] for payout in read.got["payouts"]]
        missed = {name: until - at for name, at in known.items() if at < until and name not in got}
        problem = "%s left these out of a search, each logged so many ms before its `until`: %s"
        self._check(Promise.SEARCH, not missed, read.start, problem, read.node, missed)
        right = len(got) == len(known.keys() & got)
        self._check(Promise.SEARCH, right, read.start, "a search for %s found %s", query, got)

    def _rows_of(self, read: Exchange) -> list[Json]:
        start, end = read.sent[0]["span"]
        end = end if read.got["closed"] else min(end, _ms(read.got["until"]))
        return self._rows[bisect_left(self._times, start) : bisect_left(self._times, end)]

    def _on_totals(self, read: Exchange) -> None:
        """What is paid and returned; and all outcomes but `returned` add up to what was decided."""
        rest: _Sums = Counter()
        for row in self._rows_of(read):
            key, is_new = (row["bank"], row["currency"], row["kind"]), row["row"] == "decision"
            rest[*key, "paid"] += row["paid_change_minor"]
            rest[*key, "returned"] += row["returned_change_minor"]
            rest[*key, "decided"] += row.get("amount_minor", 0)
            rest[*key, "decisions"] += is_new
        for total in read.got["totals"]:
            key = (total["bank"], total["currency"], total["kind"])
            if total["outcome"] in ("paid", "returned"):
                rest[*key, total["outcome"]] -= total["amount_minor"]
            if total["outcome"] != "returned":
                rest[*key, "decided"] -= total["amount_minor"]
                rest[*key, "decisions"] -= total["count"]
        wrong = [item for item in rest.items() if item[1]]
        promise = Promise.CLOSED if read.got["closed"] else Promise.BOOKS
        problem = "the totals of %s, until %s, fall short of the last export by %s"
        self._check(
            promise, not wrong, read.start, problem, read.sent[0]["span"], read.got["until"], wrong[:3]
        )

    def _on_export(self, read: Exchange) -> None:
        if read.got["closed"] and not read.got["more"]:
            same = read.got["digest"] == digest_of(self._rows_of(read))
            self._check(Promise.CLOSED, same, read.start, "the rows of %s changed", read.sent[0]["span"])
