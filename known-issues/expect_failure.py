"""Runs one script that is expected to fail, and fails if that finds its bug gone."""

import subprocess
import sys
from pathlib import Path

# These need a race or a random choice, so they can pass by chance.
RACES: frozenset[str] = frozenset()

GONE, SHOWN = 0, 1


def main(name: str) -> int:
    code = subprocess.run([sys.executable, "-B", Path(__file__).with_name(f"{name}.py")]).returncode
    if code == SHOWN:
        print("It failed as expected.")
    elif code != GONE:
        print("It could not tell this time.")
    elif name in RACES:
        print("It passed, which it can do by chance.")
    else:
        print("It passed. If the bug is gone, remove the script and its line in README.md.")
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
