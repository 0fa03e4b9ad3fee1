"""CI must not lose a test or a failure."""

import contextlib
import io
import os
import re
import shutil
import unittest

import jobs
from jobs import Job
from report import Report
from schedule import Schedule

CASES = """<testsuite name="Some" time="1">
<testcase classname="Some" name="good"/><testcase classname="Some" name="dealt">{}</testcase>
</testsuite>"""


class CiTest(unittest.TestCase):
    def run_all(self, *chosen: Job) -> tuple[bool, str]:
        for job in chosen:
            self.addCleanup(shutil.rmtree, job.folder, ignore_errors=True)
        report = Report()
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            for ended in Schedule(list(chosen), sorted(os.sched_getaffinity(0))).run():
                report.add(ended)
            return report.finish(0), printed.getvalue()

    def test_every_class_with_tests_is_in_a_job(self) -> None:
        commands = " ".join(job.command for job in jobs.checks(lambda _: True)).replace(",", " ")
        for file in jobs.ROOT.glob("*/src/test/java/**/*.java"):
            if any(f"  @{mark}" in file.read_text() for mark in ("Test\n", "ParameterizedTest", "Property")):
                self.assertTrue(f".{file.stem} " in commands, file)

    def test_the_quick_jobs_need_only_maven_and_leave_out_only_long_classes(self) -> None:
        quick = jobs.quick_tests(lambda _: True)
        commands = " ".join(job.command for job in quick).replace(",", " ")
        self.assertNotIn("-Pall", commands)
        self.assertEqual({need for job in quick for need in job.needs}, {"build.classes", "build.launcher"})
        for file in jobs.ROOT.glob("*/src/test/java/**/*Test.java"):
            if '\n@Tag("long")' not in file.read_text():
                self.assertIn(f".{file.stem} ", commands)

    def test_each_known_issue_names_tests_that_are_expected_to_fail(self) -> None:
        section = (jobs.ROOT / "docs/known-issues.md").read_text().split("\n## ")[0]
        issues = [line for line in section.splitlines() if line.startswith(("|", "- "))][2:]
        named = [re.findall(r"`(\w+Test\.\w+)`", issue) for issue in issues]
        marked = [
            f"{file.stem}.{name}"
            for file in jobs.ROOT.glob("*/src/test/java/**/*.java")
            for name in re.findall(r"Expected to fail.*?void\s+(\w+)", file.read_text(), re.DOTALL)
        ]
        self.assertNotIn([], named)
        self.assertCountEqual([name for names in named for name in names], marked)

    def test_a_failure_stops_only_what_needs_it(self) -> None:
        passed, printed = self.run_all(
            Job("trial.build", "echo the cause; false"),
            Job("trial.needy", "true", needs=("trial.build",)),
            Job("trial.other", "true", timed=True),
        )
        self.assertFalse(passed)
        self.assertIn("the cause", printed)
        self.assertTrue(printed.endswith("\n1 passed, 2 failed\n"), printed)

    def test_a_job_that_ran_no_test_fails(self) -> None:
        self.assertFalse(self.run_all(Job("trial.empty", "true", junit=True))[0])

    def test_the_parts_of_a_class_count_each_test_once(self) -> None:
        passed, printed = self.run_all(
            Job("trial.0", f"echo '{CASES.format('<failure/>')}' >$OUT/TEST-a.xml; false", junit=True),
            Job("trial.1", f"echo '{CASES.format('<skipped/>')}' >$OUT/TEST-a.xml", junit=True),
        )
        self.assertFalse(passed)
        self.assertTrue(printed.endswith("\n1 passed, 1 failed\n"), printed)
