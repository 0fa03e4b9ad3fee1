"""Searches every order of events in a rolling upgrade of three replicas.

A person may swap any program at any time, in either direction, and one disk may be emptied. The
command `upgrade finish` may die after any call, and be run again. A kill is the same as a pause
here, since every step is on disk before it is answered. Run it with no arguments.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace

NODES = range(3)


@dataclass(frozen=True)
class Design:
    name: str
    keeps_first: bool = True
    refuses_from: str = "kept"  # The stage from which a node refuses the old program.
    spreads: bool = True


@dataclass(frozen=True)
class Node:
    runs_new: bool = False
    kept: bool = False  # The old program refuses this disk.
    finished: bool = False
    holds_new: bool = False  # Bytes that the old program cannot read.
    emptied: bool = False


@dataclass(frozen=True)
class State:
    nodes: tuple[Node, ...] = (Node(), Node(), Node())
    calls: int = (
        0  # How far the command has come: its check, three keeps, three finishes.
    )

    def put(self, at: int, node: Node) -> "State":
        return replace(self, nodes=self.nodes[:at] + (node,) + self.nodes[at + 1 :])


def by_the_command(state: State, design: Design) -> Iterator[State]:
    yield replace(state, calls=0)
    if state.calls == 0:
        if all(node.runs_new for node in state.nodes):
            yield replace(state, calls=1 if design.keeps_first else 4)
    elif state.calls < 7:
        at = (state.calls - 1) % 3
        node = state.nodes[at]
        if node.runs_new:
            told = replace(node, kept=True, finished=node.finished or state.calls >= 4)
            yield replace(state.put(at, told), calls=state.calls + 1)


def are_linked(one: Node, other: Node, design: Design) -> bool:
    def refuses(node: Node, peer: Node) -> bool:
        return bool(getattr(node, design.refuses_from, False)) and not peer.runs_new

    return not refuses(one, other) and not refuses(other, one)


def by_the_nodes(state: State, design: Design) -> Iterator[State]:
    for source, node in enumerate(state.nodes):
        if node.finished:
            yield state.put(source, replace(node, holds_new=True))
        for at, peer in enumerate(state.nodes):
            if design.spreads and node.finished and peer.runs_new:
                yield state.put(at, replace(peer, kept=True, finished=True))
            if node.holds_new and are_linked(node, peer, design):
                yield state.put(at, replace(peer, holds_new=True))


def by_a_person(state: State) -> Iterator[State]:
    for at, node in enumerate(state.nodes):
        if not node.kept:
            yield state.put(at, replace(node, runs_new=not node.runs_new))
        if not any(each.emptied for each in state.nodes):
            yield state.put(at, Node(runs_new=node.runs_new, emptied=True))


def reach(start: State, design: Design, *, unattended: bool) -> set[State]:
    seen, queue = {start}, [start]
    while queue:
        state = queue.pop()
        steps = list(by_the_nodes(state, design))
        if not unattended:
            steps += [*by_the_command(state, design), *by_a_person(state)]
        for after in set(steps) - seen:
            seen.add(after)
            queue.append(after)
    return seen


def judge(design: Design) -> str:
    states = reach(State(), design, unattended=False)

    def misread(state: State) -> list[Node]:
        """An old program that every other member refuses can do no harm."""
        return [
            node
            for at, node in enumerate(state.nodes)
            if node.holds_new
            and not node.runs_new
            and any(
                are_linked(node, state.nodes[peer], design)
                for peer in NODES
                if peer != at
            )
        ]

    def is_split(state: State) -> bool:
        return len({node.finished for node in state.nodes if node.runs_new}) > 1

    stuck = any(
        all(map(is_split, reach(state, design, unattended=True)))
        for state in states
        if is_split(state)
    )
    own = any(not node.emptied for state in states for node in misread(state))
    emptied = any(node.emptied for state in states for node in misread(state))
    return (
        f"{len(states)} states; the old program serves new bytes on a member's disk: {own}, "
        f"on an emptied disk: {emptied}; a member stays behind: {stuck}"
    )


if __name__ == "__main__":
    for each in (
        Design("one step", keeps_first=False),
        Design("no refusal", refuses_from="never"),
        Design("refusal once finished", refuses_from="finished"),
        Design("no spreading", spreads=False),
        Design("as built"),
    ):
        print(f"{each.name}: {judge(each)}")
