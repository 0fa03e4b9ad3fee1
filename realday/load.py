"""One machine's share of the day: its generators, its faults and its use of processors."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

from promisecheck.record import Json
from realday import around_faults, notes, usage
from realday.faults import ASKED_AHEAD_S, follow_timetable, sleep_until
from realday.machine import Machine


def _generators(machine: Machine, start: int) -> dict[str, str]:
    plan = machine.plan
    seed = start + plan.every_host.index(machine.host)
    bench = f"bench --accounts={plan.accounts} --warmup={plan.warmup_s} --seconds={plan.seconds}"
    cash_outs = plan.cash_outs_per_s // len(plan.hosts["cash_outs"])
    file = plan.file_per_s // max(1, len(plan.hosts["file"]))
    patiently = f"--batch=500 --no-receipts --timeout={plan.seconds + 5 * plan.patience_s // 2} --shed-at-end"
    commands = {
        "cash_outs": f"{bench} --rate={cash_outs} --timeout={plan.patience_s} --seed={seed}",
        "file": f"{bench} --rate={file} {patiently} --seed={-seed}",
        "demands": f"scale flood --statements --demands={plan.demands} --over={plan.seconds} --seed={seed}",
    }
    jobs = commands.keys() & plan.jobs_of(machine.host)
    return {job: f"{commands[job]} --start-at={start} --json" for job in jobs}


def _report_of(machine: Machine, words: str) -> Json:
    """A generator that finds a fault exits with 1, and still reports."""
    command = machine.command(words)
    output = subprocess.run(command, stdout=subprocess.PIPE, check=False, env=machine.environment).stdout
    report: Json = json.loads(output or "{}")
    return report


def _calm_usage(machine: Machine, start: int) -> Json:
    """Until the first fault."""
    sleep_until(start)
    first = usage.read(machine)
    sleep_until(
        start + min((at - ASKED_AHEAD_S for at, _ in machine.plan.timetable()), default=machine.plan.seconds)
    )
    return usage.between(machine, first, usage.read(machine))


def take_part(machine: Machine, start: int) -> Json:
    with ThreadPoolExecutor() as threads:
        generators = _generators(machine, start).items()
        parts = {job: threads.submit(_report_of, machine, words) for job, words in generators}
        parts["usage"] = threads.submit(_calm_usage, machine, start)
        parts["seconds"] = threads.submit(around_faults.record, machine, start)
        withheld = threads.submit(
            notes.record_withheld, start + machine.plan.seconds if machine.plan.trace else 0
        )
        leaders = follow_timetable(machine, start)
        return {name: part.result() for name, part in parts.items()} | {
            "leaders": leaders,
            "withheld": withheld.result(),
            "ready_after_s": machine.ready_after_s,
            "free_gb": usage.free_gb(machine),
        }
