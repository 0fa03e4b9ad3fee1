"""The command line of the promise check."""

import argparse
import secrets
import shutil
import signal
import sys
import tempfile
import threading
from dataclasses import replace
from pathlib import Path

from promisecheck.deployment import REPOSITORY, Deployment
from promisecheck.driver.ending import collect_ending
from promisecheck.driver.load import Load
from promisecheck.faults.plans import ALL, plan_named
from promisecheck.judge.report import publish
from promisecheck.judge.verdict import judge
from promisecheck.local import LocalRun
from promisecheck.planting import BUGS, CONTROLS
from promisecheck.record import Record

SIZES = ("replicas", "lanes", "shards")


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

    here = argparse.ArgumentParser(add_help=False)
    here.add_argument("--out", type=Path, help="where runs are kept (a new temporary directory)")
    here.add_argument(
        "--port", type=int, default=16000, help="the cluster uses 1,000 ports from here (16000)"
    )

    parser = argparse.ArgumentParser(prog="promisecheck/run", description="See promisecheck/README.md.")
    commands = parser.add_subparsers(required=True)
    local = commands.add_parser("local", parents=[load, here, timed], help="the whole check, on this machine")
    local.add_argument(
        "plans",
        nargs="*",
        default=ALL,
        help=f"short, soak, upgrade, growth, or any of (all): {' '.join(ALL)}",
    )
    local.add_argument(
        "--trials", type=int, default=1, help="times over that each plan's faults are done (1)"
    )
    local.add_argument(
        "--from", dest="old", type=Path, help="for upgrade and growth: the older release's tallyway command"
    )
    local.add_argument("--office", action="store_true", help="add the back office and an index to each plan")
    for size in SIZES:
        local.add_argument(f"--{size}", type=int, help="in place of the plan's own")
    local.set_defaults(run=_local)
    planted = commands.add_parser("planted", parents=[load, here], help="see each planted bug caught")
    planted.add_argument("bugs", nargs="*", help=f"any of (all): {' '.join(bug.plan.name for bug in BUGS)}")
    planted.set_defaults(run=_planted)
    drive = commands.add_parser("drive", parents=[record, cluster, load], help="load a running cluster")
    drive.add_argument("--seconds", type=float, default=60, help="how long; SIGTERM ends it sooner (60)")
    drive.add_argument("--pay-anew", action="store_true", help="add the engine that pays anew")
    drive.add_argument("--name-seals", action="store_true", help="add demands that name a seal")
    drive.add_argument("--brakes", action="store_true", help="add the engine that races limits and approvals")
    drive.add_argument("--office", action="store_true", help="add the back office, which needs an index")
    drive.set_defaults(run=_drive)
    collect = commands.add_parser("collect", parents=[record, cluster], help="fetch the histories afterwards")
    collect.add_argument("--patience", type=float, default=180, help="seconds for a node to catch up (180)")
    collect.set_defaults(run=_collect)
    commands.add_parser("judge", parents=[record, timed], help="judge a record").set_defaults(run=_judge)
    return parser


def _out(args: argparse.Namespace) -> Path:
    return Path(args.out or tempfile.mkdtemp(prefix="promisecheck-")).resolve()


def _local(args: argparse.Namespace) -> bool:
    sizes, out = {size: getattr(args, size) for size in SIZES if getattr(args, size)}, _out(args)
    failed = []
    for plan in [plan_named(name, args.seed, args.trials) for name in args.plans]:
        shaped, directory = (
            replace(plan.with_office() if args.office else plan, shape=replace(plan.shape, **sizes)),
            out / f"{plan.name}-{args.seed}",
        )
        old = args.old and args.old.resolve()
        run = LocalRun(
            shaped, args.launcher.resolve(), directory, args.port, args.rate, args.seed, args.timed, old
        )
        if not run.run():
            failed.append(plan.name)
    print(f"Failed, with seed {args.seed}: {', '.join(failed)}" if failed else "Every plan passed.")
    return not failed


def _planted(args: argparse.Namespace) -> bool:
    caught, out = {}, _out(args)
    for bug in (bug for bug in BUGS if bug.plan.name in args.bugs or not args.bugs):
        source, directory = out / f"{bug.plan.name}-source", out / f"{bug.plan.name}-{args.seed}"
        launcher = args.launcher.resolve() if bug in CONTROLS else bug.build(source)
        LocalRun(bug.plan, launcher, directory, args.port, args.rate, args.seed, timed=False).run()
        shutil.rmtree(source, ignore_errors=True)
        caught[bug.plan.name] = bug.is_caught_in(Record(directory).report)
    for name, was_caught in caught.items():
        print(f"{name}: {'caught' if was_caught else 'MISSED'}")
    return bool(caught) and all(caught.values())


def _drive(args: argparse.Namespace) -> bool:
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    load = Load(Deployment(args.dir), args.launcher, args.record, args.rate, args.seed, args.pay_anew)
    load = replace(load, names_seals=args.name_seals, brakes=args.brakes, office=args.office)
    with load.running([]):
        print(f"The load is on, with seed {args.seed}.", flush=True)
        stop.wait(args.seconds)
    return True


def _collect(args: argparse.Namespace) -> bool:
    args.record.clear_ending()
    collect_ending(Deployment(args.dir), args.record, args.patience)
    return True


def _judge(args: argparse.Namespace) -> bool:
    verdict = judge(args.record, args.timed)
    publish(verdict, args.record)
    return verdict.passed


if __name__ == "__main__":
    arguments = _parser().parse_args()
    sys.exit(0 if arguments.run(arguments) else 1)
