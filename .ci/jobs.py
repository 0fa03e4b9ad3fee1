"""What CI runs. Tests are found in the source folders, so a new one needs no entry here."""

import re
import xml.etree.ElementTree as ElementTree
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
OUT = ROOT / ".build" / "ci"

ONE_THREAD = 2  # The second core is for Java's compiler and collector.
CLUSTER = 4
# These run over 25 nodes and start some under load. On a slow host, so many idle nodes would fill
# four cores, and a start would outlast the bond's deadline. See journal/quick-ci.md.
LARGE_CLUSTERS = {"e2e.AbsentReplicaTest": 8, "e2e.GrowthTest": 8}
# Nodes get the Java options of a large machine only from this many cores.
TIMED = 16

# These modules' tests take so long that each class is a job.
SPLIT_MODULES = ("e2e", "simulator")
# These have too many classes for that, so their classes are dealt out to this many jobs.
DEALT_MODULES = {"log": 4}
# The names that Maven takes for tests.
TEST_CLASS = re.compile(r"Test.*|.*(Test|Tests|TestCase)")


@dataclass(frozen=True)
class Job:
    name: str
    command: str
    """For bash, at the top of the checkout. $OUT is the job's folder, and $PORT its first port."""
    cores: int = 1
    """0 for a build, which may use every core and takes none from other jobs."""
    needs: tuple[str, ...] = ()
    timed: bool = False
    """Its tests have limits in real time, so it runs last, beside nothing but its like."""
    junit: bool = False

    @property
    def folder(self) -> Path:
        return OUT / self.name


@dataclass(frozen=True)
class TestClass:
    module: str
    qualified: str
    source: str

    @property
    def name(self) -> str:
        return self.qualified.removeprefix("org.tallyway.")

    def marked(self, annotation: str) -> re.Match[str] | None:
        """Finds an annotation on the class itself."""
        return re.search(f"^@{annotation}", self.source, re.MULTILINE)


def builds() -> list[Job]:
    return [
        Job("build.classes", ". scripts/toolchain.sh && run_maven -q -T1C test-compile", 0),
        Job("build.launcher", "./tallyway --version", 0),
        Job("build.archive", 'scripts/release "$OUT"', 0),
        Job("build.npm", "cd web && { [[ node_modules -nt package-lock.json ]] || npm ci; }", 0),
        Job("build.later", "scripts/build-later-release e2e/target/release-later", 0),
        *(_old_release(commit) for commit in _old_commits()),
    ]


def checks(wanted: Callable[[str], bool]) -> list[Job]:
    """The jobs with a wanted name, and those that run the wanted test classes."""
    others = [job for job in builds() + _lints() + _other_tests() if wanted(job.name)]
    return others + _java_tests(wanted, lambda _: True)


def quick_tests(wanted: Callable[[str], bool]) -> list[Job]:
    """The same for the tests that Maven runs without `-Pall`. They need only Java and Maven."""
    jobs = _java_tests(wanted, lambda test: not test.marked(r'Tag\("long"\)'))
    return [replace(job, command=job.command.replace(" -Pall ", " ")) for job in jobs]


def _java_tests(wanted: Callable[[str], bool], included: Callable[[TestClass], bool]) -> list[Job]:
    jobs: list[Job] = []
    for module in _modules():
        classes = [each for each in _test_classes(module) if included(each)]
        shared = f"{module}.SharedCluster"
        chosen = [
            each
            for each in classes
            if wanted(module) or wanted(each.name) or (each.marked("SharedCluster") and wanted(shared))
        ]
        if module not in SPLIT_MODULES:
            jobs += _dealt(module, chosen)
            continue
        sharing = [each for each in chosen if each.marked("SharedCluster")]
        if sharing:
            jobs.append(_junit(shared, sharing, CLUSTER))
        for each in classes:
            if not each.marked("SharedCluster"):
                jobs += [job for job in _parts(each) if wanted(job.name)]
    return jobs


def _lints() -> list[Job]:
    python = ".ci board/model ledger/model runtime/model promisecheck realday examples"
    python += " scripts/cost-of-a-payment scripts/restart-figures scripts/outage-figures"
    python += " scripts/feed-figures scripts/upgrade-trial"
    return [
        # A module that stopped at a warning would hide those above it, so the warnings are read here.
        # They are printed only when a class is compiled, so no earlier class may be left.
        Job(
            "lint.java",
            "rm -rf ./*/target/lint-all && . scripts/toolchain.sh"
            " && run_maven -T1C -Plint -Dlint.directory=lint-all -Dlint.stops=false test-compile 2>&1"
            r" | awk '!/\[INFO]/ {print} /\[WARNING].*\.java/ {bad = 1} END {exit bad}'",
            ONE_THREAD,
        ),
        # Maven would skip the modules that depend on a badly formatted one, unless it may not fail.
        Job(
            "lint.java-format",
            ". scripts/toolchain.sh && run_maven -q --fail-never spotless:check 2>&1"
            " | awk '{print} /ERROR/ {bad = 1} END {exit bad}'",
            ONE_THREAD,
        ),
        Job(
            "lint.shell",
            "git grep -lzE '^#!.*bash' -- ':!experiments' | xargs -0 shellcheck --external-sources",
        ),
        Job("lint.patches", "git apply --check promisecheck/planted/*.patch"),
        Job("lint.go", 'changes=$(gofmt -d examples/go); echo "$changes"; [[ -z $changes ]]'),
        Job("lint.openapi", "openapi-spec-validator docs/openapi.yaml"),
        Job("lint.python-format", f"ruff format --check {python}"),
        Job("lint.python", f"ruff check {python}"),
        Job(
            "lint.python-types",
            "mypy --strict .ci/*.py board/model ledger/model runtime/model examples/python/*.py"
            " && mypy --strict scripts/cost-of-a-payment && mypy --strict scripts/outage-figures"
            " && mypy --strict scripts/restart-figures && mypy --strict scripts/feed-figures"
            " && mypy --strict scripts/upgrade-trial"
            " && mypy --config-file promisecheck/pyproject.toml -p promisecheck -p realday",
        ),
        Job("lint.web", "cd web && npm run lint", needs=("build.npm",)),
        Job(
            "lint.pages",
            'cd web && npm run build -- "$OUT/pages"'
            ' && diff -rq "$OUT/pages" ../watch/src/main/resources/org/tallyway/watch/web'
            " || { echo 'Run `npm run build` in web/, and commit the pages.'; false; }",
            needs=("build.npm",),
        ),
    ]


def _other_tests() -> list[Job]:
    jobs = [
        Job("board-model", "python3 board/model/forks.py"),
        Job("ci.unit", "python3 -m unittest discover -s .ci"),
        Job("promisecheck.unit", "python3 -m unittest discover -s promisecheck/tests -t ."),
        Job("examples.unit", "python3 -m unittest discover -s examples/python"),
        Job("realday.unit", "python3 -m unittest discover -s realday/tests -t ."),
        Job(
            "promisecheck.short",
            'promisecheck/run local short --rate 200 --seed 1 --port "$PORT" --out "$OUT/runs"',
            CLUSTER,
            ("build.launcher",),
        ),
        Job(
            "promisecheck.payday",
            'promisecheck/run local payday --rate 300 --seed 9149 --port "$PORT" --out "$OUT/runs"',
            CLUSTER,
            ("build.launcher",),
        ),
        Job(
            "promisecheck.pay-anew",
            'promisecheck/run local pay-anew-short --rate 200 --seed 1 --port "$PORT" --out "$OUT/runs"',
            CLUSTER,
            ("build.launcher",),
        ),
    ]
    for file in sorted(ROOT.glob("web/test/*.test.ts")):
        command = f"cd web && TALLYWAY_WEB_TEST_PORT=$PORT npx tsx --test test/{file.name}"
        name = f"web.{file.name.removesuffix('.test.ts')}"
        jobs.append(Job(name, command, CLUSTER, ("build.launcher", "build.npm")))
    return jobs


def _dealt(module: str, classes: list[TestClass]) -> list[Job]:
    count = DEALT_MODULES.get(module, 1)
    return [
        _junit(module if count == 1 else f"{module}.{part}", classes[part::count], ONE_THREAD)
        for part in range(min(count, len(classes)))
    ]


def _parts(test: TestClass) -> list[Job]:
    timed = test.marked(r'Tag\("timed"\)') is not None
    cores = TIMED if timed else LARGE_CLUSTERS.get(test.name, CLUSTER)
    if test.module == "simulator":
        # It reads no real clock, and on more cores leaves about half of them idle.
        cores = 1
    split = test.marked(r"InParts\((\d+)\)")
    if not split:
        return [_junit(test.name, [test], cores, timed)]
    return [
        _junit(f"{test.name}.{part}", [test], cores, timed, f"-Dtallyway.part={part}")
        for part in range(int(split[1]))
    ]


def _junit(name: str, classes: list[TestClass], cores: int, timed: bool = False, option: str = "") -> Job:
    module = classes[0].module
    needs = ["build.classes"]
    if module == "e2e":
        sources = "".join(each.source for each in classes)
        needs.append("build.launcher")
        if re.search(r"\b(Parties|Release)\b", sources):
            needs.append("build.archive")
            option += f' -Dtallyway.archive="{OUT}/build.archive"'
        if re.search(r"\b(?!Same)\w+Releases?\b", sources):
            needs += [_old_release(commit).name for commit in _old_commits()]
        if "build-later-release" in sources:
            needs.append("build.later")
    tests = ",".join(each.qualified for each in classes)
    command = f"./tallyway test -q -Pall -pl {module} -am -Dtest={tests} -Dtallyway.job={name} {option}"
    return Job(name, command, cores, tuple(needs), timed, junit=True)


def _old_release(commit: str) -> Job:
    home = f"e2e/target/release-{commit}"
    unpack = f"mkdir -p {home} && git archive {commit} | tar -xC {home}"
    command = f"[[ -e {home}/tallyway ]] || ({unpack}); {home}/tallyway --version"
    return Job(f"build.{commit}", command, 0)


def _old_commits() -> list[str]:
    sources = "".join(file.read_text() for file in ROOT.glob("e2e/src/test/java/**/*Release*.java"))
    return sorted(set(re.findall(r'"([0-9a-f]{7})"', sources)))


def _modules() -> list[str]:
    return [str(module.text) for module in ElementTree.parse(ROOT / "pom.xml").iterfind("{*}modules/*")]


def _test_classes(module: str) -> list[TestClass]:
    folder = ROOT / module / "src/test/java"
    return [
        TestClass(module, ".".join(file.relative_to(folder).with_suffix("").parts), file.read_text())
        for file in sorted(folder.rglob("*.java"))
        if TEST_CLASS.fullmatch(file.stem)
    ]
