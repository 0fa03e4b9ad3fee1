"""Shows that the check can fail: builds the product with a planted bug, and requires a violation."""

import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from promisecheck.deployment import REPOSITORY
from promisecheck.faults.plans import Plan
from promisecheck.judge.findings import Promise


@dataclass(frozen=True)
class Bug:
    plan: Plan
    breaks: tuple[Promise, ...]
    """The bug counts as caught only by one of these, and not by a node that merely stops."""

    def build(self, directory: Path) -> Path:
        """Patches a copy of the newest commit. Gives its launcher, which builds it at its first use."""
        subprocess.run(["git", "clone", "--quiet", str(REPOSITORY), str(directory)], check=True)
        patch = REPOSITORY / "promisecheck" / "planted" / f"{self.plan.name}.patch"
        applied = subprocess.run(["git", "apply", str(patch)], cwd=directory, check=False)
        if applied.returncode:
            shutil.rmtree(directory)
            raise SystemExit(f"{patch} no longer fits the code.")
        return directory / "tallyway"

    def is_caught_in(self, report: Path) -> bool:
        return report.exists() and any(f"VIOLATED: {p.value}" in report.read_text() for p in self.breaks)


LOST_RECEIPT = (Promise.SEALED, Promise.ONE_SLOT)
CONTROLS = [
    Bug(Plan("seven-liars", ["all-censor:board"]), (Promise.ONE_LIAR,)),
    Bug(Plan("keys-forgotten", ["forget-keys:bank", "lose-replies:bank"]), (Promise.AT_MOST_ONCE,)),
    Bug(Plan("cash-outs-sent-as-bulk", ["bulk-payday:bank"]), (Promise.PRIORITY,)),
    Bug(Plan("limit-not-told", ["unlimited-payday:bank"]), (Promise.RATE_LIMIT,)),
    Bug(Plan("age-limit-not-set", ["overdue-unlimited:bank"]), (Promise.AGE_LIMIT,)),
    Bug(Plan("hasty-engine", ["pay-anew-hastily:log+down:bank"]), (Promise.PAID_ANEW,)),
]
"""These need no patch: each takes away something that its promise assumes."""
BUGS = [
    Bug(Plan("receipt-before-quorum", ["kill:log-leader", "split:log", "kill:log-leader"]), LOST_RECEIPT),
    Bug(Plan("claim-granted-twice", ["kill:ledger-leader"]), (Promise.AT_MOST_ONCE,)),
    Bug(
        Plan("no-safe-restart", ["empty-behind:ledger", "empty-stale:log"]),
        (Promise.AT_MOST_ONCE, *LOST_RECEIPT),
    ),
    Bug(Plan("payouts-not-inherited", ["long-down:bank+kill-thrice:log-leader"]), (Promise.PAYOUTS,)),
    Bug(Plan("earlier-lanes-not-asked", ["add-lanes:log"]), (Promise.ONE_SLOT,)),
    *CONTROLS,
]
