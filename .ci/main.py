"""Chooses the jobs, runs them and reports. `.ci/run` starts this."""

import argparse
import json
import signal
import sys
import time
from dataclasses import replace
from fnmatch import fnmatchcase

import jobs
from jobs import Job
from report import Report
from schedule import Schedule, granted_cores, usable_cores

USUAL_SECONDS = jobs.ROOT / ".ci/seconds.json"
# A job that was never timed may be long, so it starts early.
UNKNOWN_SECONDS = 200


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=".ci/run", description="See .ci/README.md.")
    parser.add_argument("names", nargs="*", help="jobs, modules or test classes (all)")
    parser.add_argument("--list", action="store_true", help="name the jobs, and run none")
    parser.add_argument("--quick", action="store_true", help="only the tests of `./tallyway test`")
    parser.add_argument("--no-build", action="store_true", help="use the builds of the last run")
    parser.add_argument("--record", action="store_true", help="keep the times, to start long jobs first")
    return parser.parse_args()


def _chosen(names: list[str], quick: bool = False) -> list[Job]:
    """A name stands for whole words between dots, so `lint` and `DrillsTest` both work."""

    def matching(patterns: list[str]) -> list[Job]:
        choose = jobs.quick_tests if quick else jobs.checks
        return choose(lambda name: any(fnmatchcase(f".{name}.", f"*.{each}.*") for each in patterns))

    for name in names:
        if not matching([name]):
            sys.exit(f"No job or test class is called {name}. See `.ci/run --list`.")
    return matching(names or ["*"])


def main() -> int:
    arguments = _arguments()
    usual: dict[str, int] = json.loads(USUAL_SECONDS.read_text())
    checks = _chosen(arguments.names, arguments.quick)
    checks.sort(key=lambda job: -usual.get(job.name, UNKNOWN_SECONDS))
    if arguments.no_build:
        checks = [replace(job, needs=()) for job in checks]
    builds = [
        build for build in jobs.builds() if build in checks or any(build.name in job.needs for job in checks)
    ]
    chosen = ([] if arguments.no_build else builds) + [job for job in checks if job not in builds]
    if arguments.list:
        print(*sorted(job.name for job in chosen), sep="\n")
        return 0

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cores = granted_cores() if arguments.quick else usable_cores()
    print(f"{len(chosen)} jobs on {len(cores)} cores. Their logs are in {jobs.OUT.relative_to(jobs.ROOT)}.")
    began = time.monotonic()
    report = Report()
    for ended in Schedule(chosen, cores).run():
        report.add(ended)
        if not ended.problem:
            usual[ended.job.name] = round(ended.seconds)
    if arguments.record:
        known = {job.name for job in _chosen([])}
        kept = {name: seconds for name, seconds in sorted(usual.items()) if name in known}
        USUAL_SECONDS.write_text(json.dumps(kept, indent=2) + "\n")
    return 0 if report.finish(time.monotonic() - began) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit("Stopped.")
