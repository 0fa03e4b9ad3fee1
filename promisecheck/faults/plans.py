"""The faults by name, and the plans that the check runs. A step's faults overlap."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field

from promisecheck.faults import (
    compound,
    disks,
    distance,
    freezing,
    growing,
    indexing,
    keyed,
    lying,
    mixing,
    outside,
    partitions,
    processes,
    refounding,
    slow_disks,
    stalling,
    stopping,
    stores,
    stranding,
    terms,
    upgrading,
    upkeep,
)
from promisecheck.faults.cluster import Shape
from promisecheck.faults.trial import Trial


def _only_shapes_the_run(_: Trial) -> None:
    """For an action that works from the start of any plan that has it."""


NEED_SITES: dict[str, Callable[[Trial], None]] = {
    "cut-site": stalling.cut_site,
    "split-site": stalling.split_site,
}
NEED_NETWORK: dict[str, Callable[[Trial], None]] = {
    **NEED_SITES,
    "slow-link": stalling.slow_link,
    "cut": partitions.cut,
    "split": partitions.split,
    "deaf": partitions.deaf,
    "mute": partitions.mute,
    "unreachable": partitions.unreachable,
    "no-board": partitions.no_board,
    "empty-behind": disks.empty_behind,
    "restore-behind": disks.restore_behind,
}
NEED_DISKS: dict[str, Callable[[Trial], None]] = {"full": disks.full, "low": disks.low}
ACTIONS: dict[str, Callable[[Trial], None]] = {
    "kill": processes.kill,
    "kill-thrice": processes.kill_thrice,
    "kill-with-gateways": processes.kill_with_gateways,
    "far-apart": distance.far_apart,
    "suspend": stalling.suspend,
    "crash": stalling.crash,
    "slow-disk": stalling.slow_disk,
    "slow-processor": stalling.slow_processor,
    "use-keys": _only_shapes_the_run,
    "outage": processes.outage,
    "pause": processes.pause,
    "long-pause": processes.long_pause,
    "restart": Trial.restart_in_turn,
    "stop": stopping.stop,
    "stop-in-turn": stopping.stop_in_turn,
    "stop-last": stopping.stop_last,
    "small-heap": stopping.small_heap,
    "refound": refounding.refound,
    "roll-back": refounding.roll_back,
    "twin": processes.twin,
    "empty": disks.empty,
    "empty-stale": disks.empty_stale,
    "restore": disks.restore,
    "flip": disks.flip,
    "flip-each": disks.flip_each,
    "flip-live": disks.flip_live,
    "slow-election": slow_disks.slow_election,
    "restart-beside-loss": compound.restart_beside_loss,
    "shared-damage": compound.shared_damage,
    "old-address": compound.old_address,
    "clock": outside.clock,
    "down": outside.bank_mode("down"),
    "long-down": outside.bank_mode("down", 35, 40),
    "real-delays": outside.real_delays,
    "slow": outside.bank_mode("slow"),
    "lose-replies": outside.bank_mode("lose_replies"),
    "stall": outside.stall,
    "lag": outside.lag,
    "double-receipt": outside.double_receipt,
    "strand": stranding.strand,
    "rotate-key": upkeep.rotate_key,
    "rotate-certificates": upkeep.rotate_certificates,
    "pause-log": upkeep.pause_log,
    "replace": upkeep.replace_member,
    "keep-papers": upgrading.keep_papers,
    "upgrade-half": upgrading.upgrade_half,
    "upgrade": upgrading.upgrade,
    "use-papers": upgrading.use_papers,
    "add-lanes": growing.add_lanes,
    "add-shards": growing.add_shards,
    "add-bank": growing.add_bank,
    "add-gateway": growing.add_gateway,
    "retire-bank": growing.retire_bank,
    "replace-party": growing.replace_party,
    "need-newcomer": growing.need_newcomer,
    "use-founding-trust": upgrading.use_founding_trust,
    "lose-transfers": stranding.lose_transfers,
    "key-terms": keyed.key_terms,
    "rule": stranding.rule,
    "rule-where-needed": stranding.rule_where_needed,
    "kill-when-full": mixing.kill_when_full,
    "payday": terms.payday("instant"),
    "unfunded": terms.unfunded,
    "freeze": freezing.freeze,
    "long-freeze": freezing.long_freeze,
    "long-queue": terms.long_queue,
    "office": indexing.start_index,
    "lose-index": indexing.lose_index,
    "overdue": outside.overdue,
    "oversleep": outside.oversleep,
    "throttle": outside.throttle,
    "use-stores": stores.use_stores,
    **{f"store-{name}": stores.condition(name) for name in ("down", "silent", "slow", "full")},
    "store-spoilt": stores.spoil,
    "pay-anew": _only_shapes_the_run,
    "brakes": _only_shapes_the_run,
    "treasury": _only_shapes_the_run,
    "rivals": _only_shapes_the_run,
    "name-seals": _only_shapes_the_run,
    **{f"party-{verb}": lying.as_leader(lies) for verb, lies in lying.LIES.items()},
    "party-rewrites": lying.false_history,
    # These break what the product may assume, to show that the check then fails.
    "overdue-unlimited": outside.overdue,
    "pay-anew-hastily": _only_shapes_the_run,
    "all-censor": lying.all_censor,
    "forget-keys": keyed.forget_keys,
    "bulk-payday": terms.payday("bulk"),
    "unlimited-payday": terms.payday("instant"),
    "calm": processes.calm,
    **NEED_NETWORK,
    **NEED_DISKS,
}

LEADERS = "log-leader ledger-leader board-leader"
ONE_NODE = f"{LEADERS} log ledger board gateway watch"
STATEFUL = "log ledger board watch"
MIX_STEPS = 8
MOST_AT_ONCE = 3


def each(actions: str, targets: str) -> list[str]:
    return [f"{action}:{target}" for action in actions.split() for target in targets.split()]


def action_of(fault: str) -> str:
    return fault.partition(":")[0]


@dataclass(frozen=True)
class Plan:
    name: str
    steps: list[str]
    """Each is one fault, or several joined by `+`."""
    shape: Shape = field(default_factory=Shape)

    @property
    def actions(self) -> set[str]:
        return {action_of(fault) for step in self.steps for fault in step.split("+")}

    def with_office(self) -> "Plan":
        """The office opens first of all, or once the older release is gone."""
        at = self.steps.index("upgrade:all") + 1 if "upgrade:all" in self.steps else 0
        return Plan(self.name, [*self.steps[:at], "office:log", *self.steps[at:]], self.shape)


WIDE, FIVE = Shape(lanes=2, shards=2), Shape(replicas=5)
BANK_FAULTS = each("down slow lose-replies", "bank")
GROWTH_STEPS = "add-lanes add-shards add-bank replace-party add-lanes add-shards retire-bank"
STALLS = {
    "frozen-log": ["suspend:log-leader"],
    "frozen-ledger": ["suspend:ledger-leader"],
    "frozen-gateway": ["suspend:gateway-busy"],
    "lost-site": each("cut-site split-site", "log-leader"),
    "one-slow-disk": each("slow-disk", f"{LEADERS} {STATEFUL}"),
    "one-slow-processor": each("slow-processor", f"{LEADERS} gateway-busy {STATEFUL}"),
    "one-slow-link": each("slow-link", f"{LEADERS} gateway-busy {STATEFUL}"),
    "log-restart": ["crash:log-all"],
    "ledger-restart": ["crash:ledger-all"],
    "gateway-restart": ["crash:gateway-all"],
    "power-loss": ["crash:all"],
}
"""The rows of the stalls in journal/payouts-in-flight.md. Each is a plan too."""
ALONE = [
    *(Plan(row, ["use-keys:bank+real-delays:bank", *faults], FIVE) for row, faults in STALLS.items()),
    Plan("kills", each("kill", f"{ONE_NODE} bank board-three log-all ledger-all board-all all")),
    Plan("pauses", each("pause", f"{ONE_NODE} bank board-three log-all board-all"), WIDE),
    Plan("long-pauses", ["+".join(each("long-pause", t)) for t in (LEADERS, "gateway watch", "board-all")]),
    Plan("restarts", each("restart", "log ledger board gateway watch")),
    Plan("cuts", each("cut", f"{LEADERS} log gateway watch") + each("split", "log ledger board all"), FIVE),
    Plan(
        "one-way",
        each("deaf mute unreachable", LEADERS)
        + each("mute", "gateway")
        + each("no-board", "log-all log-leader"),
    ),
    Plan("lost-disks", each("empty restore", STATEFUL) + each("twin", "log-leader log")),
    Plan(
        "lost-disks-behind",
        each("empty-behind restore-behind", "log ledger board") + each("empty-stale", "log ledger"),
        FIVE,
    ),
    Plan("damage", ["+".join(each(action, STATEFUL)) for action in ("flip-each", "flip-live")]),
    Plan(
        "second-faults",
        [*each("restart-beside-loss", "log ledger"), "shared-damage:log", "old-address:board"],
    ),
    Plan("slow-disks", each("slow-election", "log ledger board")),
    Plan("full-disks", each("full", f"{LEADERS} watch") + each("low", "log-leader log-all")),
    Plan("outside", each("clock", f"{LEADERS} all") + BANK_FAULTS + ["lose-replies:bank+kill:gateway"], WIDE),
    Plan("slashes", ["outage:log-all", "double-receipt:log", "kill:board-all"], Shape(crooked=True)),
    Plan(
        "rotations",
        [
            "rotate-key:log",
            "kill:log-all",
            "rotate-key:log+kill:log-leader",
            "rotate-key:log+kill:board-leader",
            *each("rotate-certificates", "log ledger board"),
        ],
        WIDE,
    ),
    Plan("members", [*each("replace", "log log-leader ledger ledger-leader"), "replace:log+replace:ledger"]),
    Plan("paused-log", ["pause-log:log", "pause-log:log+kill:board-leader"], WIDE),
    Plan("doubts", [*each("strand", "bank gateway"), "strand:bank+kill:ledger-all"], WIDE),
    Plan(
        "stops", ["stop:log-leader", "stop-in-turn:log-all", "stop-last:log-leader+kill:board-leader"], FIVE
    ),
    Plan("small-heaps", ["small-heap:log"]),
    Plan("foundings", each("refound", "ledger log"), WIDE),
    Plan("slow-banks", [*["stall:bank"] * 5, "lag:bank"]),
    Plan(
        "real-banks",
        [
            "real-delays:bank",
            *each("kill pause", "log-leader ledger-leader gateway"),
            "kill:log",
            "lose-replies:bank+kill:log-leader",
            "kill:log-all+kill:gateway-all",
        ],
    ),
    Plan(
        "bank-outage",
        [
            "long-down:bank+kill-thrice:log-leader+kill-thrice:ledger-leader",
            "long-down:bank+kill:log-all+kill-thrice:gateway",
        ],
        WIDE,
    ),
    Plan(
        "old-ledgers",
        ["roll-back:ledger", "roll-back:ledger+kill:watch", "roll-back:ledger+kill:log-leader"],
        WIDE,
    ),
    Plan(
        "far-apart",
        [
            step
            for fault in [
                *each("kill pause kill-with-gateways", "ledger-leader log-leader"),
                "kill:ledger-all",
            ]
            for step in ("far-apart:ledger", fault)
        ],
    ),
    Plan(
        "keyed-banks",
        [
            *each("lose-transfers", "bank gateway"),
            "lose-replies:bank+kill:gateway",
            "key-terms:bank",
            "lose-replies:bank+kill:ledger-leader+pause:gateway",
            "real-delays:bank+kill:log-leader",
            "kill-with-gateways:ledger-leader",
        ],
    ),
    Plan("liars", each(" ".join(f"party-{verb}" for verb in (*lying.LIES, "rewrites")), "board")),
    Plan("calm-growth", each(GROWTH_STEPS, "log")),
    Plan(
        "split-watches",
        [*each("kill pause empty restore", "watch"), "kill:watch-all", "roll-back:ledger+kill:watch"],
        Shape(lanes=2, watch_processes=2),
    ),
    Plan(
        "named-seals",
        [
            "name-seals:log+long-pause:watch-all+kill:log-all",
            "long-pause:watch-all+restart:log",
            "long-pause:watch-all+empty:log",
            "long-pause:watch-all+restore:log",
            "long-pause:watch-all+flip-each:log",
            "kill:all",
        ],
    ),
    Plan(
        "board-outage",
        ["outage:board-all", "long-pause:board-all+kill:ledger-leader", "outage:board-all+kill:ledger-all"],
    ),
    Plan(
        "oversleep",
        ["pay-anew:log+oversleep:gateway", "oversleep:gateway+kill:ledger-leader", "oversleep:log"],
    ),
    Plan(
        "cold-history",
        [
            "use-stores:log+name-seals:log",
            "store-spoilt:log+store-spoilt:watch",
            "store-down:log+long-pause:watch-all+kill:log-leader",
            "store-silent:log+store-silent:watch+empty:log",
            "store-full:log+store-slow:watch+restore:log",
            "store-slow:log+store-down:watch+empty:watch",
            "store-down:log+kill:all",
        ],
    ),
    Plan(
        "freezes",
        [
            "freeze:bank",
            "freeze:bank+kill-thrice:ledger-leader+pause:gateway",
            "freeze:bank+kill:log-all+pause:ledger-leader",
            "freeze:bank+kill:ledger-all+kill:gateway-all",
            "freeze:bank+empty:ledger+pause:log-leader",
        ],
        WIDE,
    ),
    Plan(
        "office",
        [
            "office:log",
            "kill-thrice:log-leader+pause:ledger-leader",
            "pause:log-leader+kill:gateway",
            "split:log+lose-replies:bank",
            "lose-index:log+restore:log",
            "kill:all",
        ],
        WIDE,
    ),
    Plan(
        "ageless",
        ["long-freeze:bank+kill-thrice:log-leader+kill:ledger-leader", "long-queue:bank+kill:log-leader"],
    ),
    Plan("payday", ["payday:bank"]),
    Plan("overdue", ["overdue:bank", "overdue:bank+kill:log-leader"]),
    Plan(
        "pay-anew",
        [
            "pay-anew:log+overdue:bank+kill:log-leader+pause:gateway",
            "pause:log+kill:gateway",
            "lose-replies:bank+pause:log-leader+kill:ledger-leader",
        ],
    ),
    Plan(
        "pay-anew-short",
        ["pay-anew:log+kill:log-leader+pause:gateway", "lose-replies:bank+pause:log+kill:ledger-leader"],
    ),
    Plan(
        "brakes",
        [
            "brakes:log+kill-thrice:log-leader+pause:gateway",
            "pause:log-leader+kill:ledger-leader+lose-replies:bank",
            "kill:log-all+down:bank",
            "empty:log",
        ],
        Shape(lanes=2),
    ),
    Plan(
        "rivals",
        [
            "pay-anew:log+rivals:log+kill:log-leader+pause:gateway",
            "lose-replies:bank+pause:log-leader+kill:ledger-leader",
            "kill:log-all",
            "restore:log+kill:gateway",
        ],
        WIDE,
    ),
    Plan(
        "treasury",
        [
            "treasury:log+kill-thrice:gateway+pause:log-leader",
            "kill-thrice:log-leader+kill:ledger-leader+pause:gateway",
            "split:ledger+kill:gateway-all",
            "restore:log+pause:ledger-leader",
            "kill:all",
        ],
        WIDE,
    ),
    Plan("throttled", ["throttle:bank", "throttle:bank+kill:ledger-leader+kill:log-leader"]),
    Plan(
        "no-funds",
        ["unfunded:bank", "unfunded:bank+kill-thrice:log-leader+kill-thrice:ledger-leader+kill:gateway"],
    ),
    Plan(
        "mixed-banks",
        [
            "kill-when-full:gateway",
            "kill-when-full:gateway+kill:ledger-leader",
            "lose-transfers:gateway",
            "rule-where-needed:bank",
        ],
    ),
]
UPGRADE = Plan(
    "upgrade",
    [
        "keep-papers:bank",
        "upgrade-half:all",
        "+".join(each("kill", LEADERS)),
        "upgrade:all",
        "use-papers:all",
        "+".join(each("kill", LEADERS)),
        "rule:bank",
    ],
)
GROWTH = Plan(
    "growth",
    [
        "keep-papers:bank",
        "upgrade:all",
        *each(GROWTH_STEPS, "all"),
        "add-gateway:all",
        "need-newcomer:board",
        "kill:all",
        "use-founding-trust:all",
        "rule:bank",
    ],
)
SOAK = Plan("soak", ["calm:all"])
SHORT = Plan(
    "short", ["kill:log-leader", "kill:ledger-leader+lose-replies:bank", "empty-stale:ledger+pause:gateway"]
)
MIXABLE = (
    each("kill pause cut", ONE_NODE)
    + each("kill pause", "board-three bank")
    + each("kill", "log-all ledger-all board-all")
    + each("deaf mute unreachable clock full", LEADERS)
    + each("split empty-behind restore-behind", "log ledger board")
    + each("empty restore flip", STATEFUL)
    + each("restart", "log ledger gateway")
    + ["twin:log-leader", "no-board:log-all", *BANK_FAULTS]
)
MIX_SHAPES = {"mix": Shape(), "mix-five": FIVE, "mix-wide": WIDE}


def mix(name: str, seed: int, steps: int) -> Plan:
    """Up to three faults at a time, each on another role."""
    rng, drawn = random.Random(f"{seed}/{name}"), []
    for _ in range(steps):
        by_role = {f.partition(":")[2].partition("-")[0]: f for f in rng.sample(MIXABLE, MOST_AT_ONCE)}
        drawn.append("+".join(by_role.values()))
    return Plan(name, drawn, MIX_SHAPES[name])


ALL = [*(plan.name for plan in ALONE), *MIX_SHAPES]


def plan_named(name: str, seed: int, trials: int) -> Plan:
    """A listed plan, or steps written out and joined by commas."""
    if name in MIX_SHAPES:
        return mix(name, seed, MIX_STEPS * trials)
    plan = next(
        (plan for plan in (*ALONE, SHORT, SOAK, UPGRADE, GROWTH) if plan.name == name),
        Plan("custom", name.split(",")),
    )
    if not plan.actions <= ACTIONS.keys():
        raise SystemExit(
            f"{name} is no plan ({', '.join(ALL)}, short, soak, upgrade, growth) nor a list of ACTION:TARGET."
        )
    return Plan(plan.name, plan.steps * trials, plan.shape)
