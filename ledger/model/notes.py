"""Searches every order of events for a receipt that a shard and its old copy both pay.

The shard grants on the board nodes' notes of its mark. The copy lacks that grant, and starts cold,
before, during or after it. No block and no watch knows of the grant. One node of seven lies, and
tells each whatever lets it go on. See journal/notes-beside-the-blocks.md.
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

HONEST, READ, READ_WITH_EMPTY = 6, 4, 6
COMMON, GRANT, ERA, NOTHING = "common", "grant", "era", "nothing"


class Rules(NamedTuple):
    write: int = 6
    notes_its_era: bool = True
    swaps_only_what_was_seen: bool = True


class Node(NamedTuple):
    note: str = COMMON
    shown_to_copy: str = ""
    took_grant: bool = False
    took_era: bool = False


class State(NamedTuple):
    nodes: tuple[Node, ...]
    old_disks: int
    empty_disks: int


def has_read(state: State) -> bool:
    shown = [node.shown_to_copy for node in state.nodes]
    return (
        1 + shown.count(COMMON) >= READ
        or 1 + HONEST - shown.count("") >= READ_WITH_EMPTY
    )


def pays_twice(state: State, rules: Rules) -> bool:
    granted = 1 + sum(node.took_grant for node in state.nodes) >= rules.write
    era_noted = 1 + sum(node.took_era for node in state.nodes) >= READ
    return granted and has_read(state) and (era_noted or not rules.notes_its_era)


def writes(
    node: Node, own: str, rival: str, rules: Rules
) -> Iterator[tuple[Node, bool]]:
    """The node afterwards, and whether the writer counts it. Any reply may be lost."""
    if node.note != rival:
        yield node._replace(note=own), True
    if node.note != rival or not rules.swaps_only_what_was_seen:
        yield node._replace(note=own), False


def steps(state: State, rules: Rules) -> Iterator[State]:
    for at, node in enumerate(state.nodes):
        others = state.nodes[:at] + state.nodes[at + 1 :]
        changed = [
            after._replace(took_grant=after.took_grant or counts)
            for after, counts in writes(node, GRANT, ERA, rules)
        ]
        if has_read(state) and rules.notes_its_era:
            changed += [
                after._replace(took_era=after.took_era or counts)
                for after, counts in writes(node, ERA, GRANT, rules)
            ]
        if node.note in (COMMON, NOTHING) and not node.shown_to_copy:
            changed.append(node._replace(shown_to_copy=node.note))
        for after in changed:
            yield state._replace(nodes=tuple(sorted((*others, after))))
        for left, note in (("old_disks", COMMON), ("empty_disks", NOTHING)):
            if getattr(state, left):
                nodes = tuple(sorted((*others, node._replace(note=note))))
                yield state._replace(nodes=nodes, **{left: getattr(state, left) - 1})


def is_safe(rules: Rules, old_disks: int, empty_disks: int) -> bool:
    first = State((Node(),) * HONEST, old_disks, empty_disks)
    seen, todo = {first}, [first]
    while todo:
        state = todo.pop()
        if pays_twice(state, rules):
            return False
        fresh = set(steps(state, rules)) - seen
        seen |= fresh
        todo += fresh
    return True


DISKS = ((0, 0), (0, 1), (1, 0), (0, 2), (1, 1), (2, 0))
DESIGNS = {
    "five notes, as first designed": Rules(5, False, False),
    "five, and the copy notes its era": Rules(5, True, False),
    "five, and a swap of what was seen": Rules(5),
    "six, with no era": Rules(notes_its_era=False),
    "six, with no swap": Rules(swaps_only_what_was_seen=False),
    "six, as built": Rules(),
}

if __name__ == "__main__":
    print(f"{'old and empty disks':<42}", *(f"{old}, {empty} " for old, empty in DISKS))
    for name, design in DESIGNS.items():
        print(
            f"{name:<42}",
            *("safe " if is_safe(design, *disks) else "TWICE" for disks in DISKS),
            flush=True,
        )
    sys.exit(0 if is_safe(Rules(), 1, 0) else 1)
