"""Says how each job and test class ended, and how long it took."""

import xml.etree.ElementTree as ElementTree
from collections import Counter

from jobs import ROOT, Job
from schedule import Ended

LOG_LINES = 100


class Report:
    """Counts each Java test, and each other job as one."""

    def __init__(self) -> None:
        self._outcomes: dict[str, str] = {}
        self._failures: list[Ended] = []

    def add(self, ended: Ended) -> None:
        job = ended.job
        suites = _suites(job) if ended.seconds else []
        outcomes = {
            f"{case.get('classname')}.{case.get('name')}": _outcome(case)
            for suite in suites
            for case in suite.iterfind("testcase")
        }
        if job.junit and not outcomes and not ended.problem:
            ended = Ended(job, ended.seconds, "it ran no test")
        if ended.problem and "failed" not in outcomes.values():
            outcomes[job.name] = "failed"
        for test, outcome in (outcomes or {job.name: "passed"}).items():
            # A class that runs in parts skips, in each, the tests of the others.
            if self._outcomes.get(test, "skipped") == "skipped" or outcome == "failed":
                self._outcomes[test] = outcome
        if ended.problem:
            self._failures.append(ended)
        print(f"{'FAILED' if ended.problem else 'ok':6} {ended.seconds:6.0f} s  {job.name}")
        if len(suites) > 1:
            for suite in sorted(suites, key=_seconds, reverse=True):
                print(f"{_seconds(suite):13.1f} s      {suite.get('name', '').removeprefix('org.tallyway.')}")

    def finish(self, seconds: float) -> bool:
        """Prints every failure and the totals, and returns whether all passed."""
        for ended in self._failures:
            print(f"\n===== {ended.job.name}: {ended.problem}")
            if ended.seconds:
                log = ended.job.folder / "log"
                print(*log.read_text(errors="replace").splitlines()[-LOG_LINES:], sep="\n")
                print(f"===== The whole log is {log.relative_to(ROOT)}")
        print()
        for test, outcome in self._outcomes.items():
            if outcome != "passed":
                print(f"{outcome}: {test}")
        counts = Counter(self._outcomes.values())
        print(f"The jobs took {seconds // 60:.0f} min {seconds % 60:.0f} s.")
        print(f"{counts['passed']} passed, {counts['failed']} failed")
        return not counts["failed"]


def _suites(job: Job) -> list[ElementTree.Element]:
    suites = []
    for file in job.folder.glob("TEST-*.xml"):
        try:
            suites.append(ElementTree.parse(file).getroot())
        except ElementTree.ParseError:
            print(f"{file.name} was cut short, so its tests are not counted.")
    return suites


def _outcome(case: ElementTree.Element) -> str:
    marks = {child.tag for child in case}
    return "failed" if marks & {"failure", "error"} else "skipped" if "skipped" in marks else "passed"


def _seconds(suite: ElementTree.Element) -> float:
    return float(suite.get("time", "0").replace(",", ""))
