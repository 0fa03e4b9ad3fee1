"""The command line of the promise check."""

import argparse
import secrets
import signal
import sys
import threading
from pathlib import Path

from promisecheck.deployment import REPOSITORY, Deployment
from promisecheck.driver.ending import collect_ending
from promisecheck.driver.load import Load
from promisecheck.judge.report import report
from promisecheck.judge.verdict import judge
from promisecheck.record import Record


def _parser() -> argparse.ArgumentParser:
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--rate", type=int, default=6000, help="decisions a second (6000)")
    load.add_argument("--seed", type=int, default=secrets.randbelow(1_000_000))
    load.add_argument("--launcher", type=Path, default=REPOSITORY / "tallyway", help="the tallyway command")
    timed = argparse.ArgumentParser(add_help=False)
    timed.add_argument("--timed", action="store_true", help="also fail on a wait that is over its goal")
    cluster = argparse.ArgumentParser(add_help=False)
    cluster.add_argument("--dir", type=Path, required=True, help="the directory of a running cluster")
    record = argparse.ArgumentParser(add_help=False)
    record.add_argument("record", type=lambda path: Record(Path(path)), help="the record's directory")

    parser = argparse.ArgumentParser(prog="promisecheck/run", description="See docs/promise-check.md.")
    commands = parser.add_subparsers(required=True)
    drive = commands.add_parser("drive", parents=[record, cluster, load], help="load a running cluster")
    drive.add_argument("--seconds", type=float, default=60, help="how long; SIGTERM ends it sooner (60)")
    drive.set_defaults(run=_drive)
    collect = commands.add_parser("collect", parents=[record, cluster], help="fetch the histories afterwards")
    collect.set_defaults(run=_collect)
    commands.add_parser("judge", parents=[record, timed], help="judge a record").set_defaults(run=_judge)
    return parser


def _drive(args: argparse.Namespace) -> bool:
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    with Load(Deployment(args.dir), args.launcher, args.record, args.rate, args.seed).running([]):
        print(f"The load is on, with seed {args.seed}.", flush=True)
        stop.wait(args.seconds)
    return True


def _collect(args: argparse.Namespace) -> bool:
    collect_ending(Deployment(args.dir), args.record)
    return True


def _judge(args: argparse.Namespace) -> bool:
    verdict = judge(args.record, args.timed)
    print(report(verdict))
    return verdict.passed


if __name__ == "__main__":
    arguments = _parser().parse_args()
    sys.exit(0 if arguments.run(arguments) else 1)
