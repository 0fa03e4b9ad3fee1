"""Searches every way in which six honest parties and a liar can vote on one height, in two terms.

The liar leads both terms and signs whatever helps, so a quorum is three honest parties. A party's
whole part is one `Conduct`. For each rule, the search prints how many combinations fork, and how many
of those do so while the honest parties are not split three and three.

It fails if the rules as built fork with no split, or if a weakened rule does not.

Run it with `python3 board/model/forks.py`.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import combinations, combinations_with_replacement, product

HONEST = 6
QUORUM = 3
BLOCKS = ("X", "Y")
NOTHING = "-"


@dataclass(frozen=True)
class Rule:
    name: str
    at_once: int = 4
    """The honest holders on which a party signs without waiting."""
    waits: bool = True
    locks_bind: bool = True
    holds_only_what_it_backed: bool = True


AS_BUILT = Rule("as built")


@dataclass(frozen=True)
class Conduct:
    acknowledged: str
    locked: str
    held: bool
    waited: bool
    acknowledged_next_term: str


def conducts(rule: Rule) -> Iterator[Conduct]:
    choices = (NOTHING, *BLOCKS)
    for first, lock, stage, second in product(choices, choices, range(3), choices):
        backed_other = first not in (NOTHING, lock) and rule.holds_only_what_it_backed
        possible = stage == 0 or (lock != NOTHING and not backed_other)
        # X is the block that gets signed, so only Y matters in the next term.
        if possible and second != "X":
            yield Conduct(first, lock, stage > 0, stage > 1, second)


def forks(parties: tuple[Conduct, ...], rule: Rule) -> bool:
    carried = {b for b in BLOCKS if sum(p.acknowledged == b for p in parties) >= QUORUM}
    for party in parties:
        if party.locked not in (NOTHING, *carried):
            return False
        bound = rule.locks_bind and party.locked == "X" and "Y" not in carried
        if bound and party.acknowledged_next_term == "Y":
            return False

    def signed(block: str) -> bool:
        holders = [p for p in parties if p.locked == block and p.held]
        return len(holders) >= rule.at_once or sum(p.waited for p in holders) >= QUORUM

    replaced = sum(p.acknowledged_next_term == "Y" for p in parties) >= QUORUM
    return signed("X") and (signed("Y") or replaced)


def may_be_in_touch(waiter: Conduct, other: Conduct, rule: Rule) -> bool:
    """Within the wait, the other party gets the waiter's quorum, and the waiter hears any dissent."""
    if not (waiter.waited and rule.waits):
        return True
    return other.locked == waiter.locked and other.acknowledged in (
        NOTHING,
        waiter.locked,
    )


def is_split(parties: tuple[Conduct, ...], rule: Rule) -> bool:
    """Whether this outcome needs all nine links between two sets of three to be slow."""
    for side in combinations(range(HONEST), QUORUM):
        links = product(side, set(range(HONEST)) - set(side))
        if not any(
            may_be_in_touch(parties[a], parties[b], rule)
            and may_be_in_touch(parties[b], parties[a], rule)
            for a, b in links
        ):
            return True
    return False


def main() -> None:
    for rule in (
        AS_BUILT,
        Rule("no wait on four", waits=False),
        Rule("four at once", at_once=3),
        Rule("locks do not bind the next term", locks_bind=False),
        Rule("holds against its own acknowledgement", holds_only_what_it_backed=False),
    ):
        everyone = combinations_with_replacement(list(conducts(rule)), HONEST)
        found = [parties for parties in everyone if forks(parties, rule)]
        unsplit = sum(not is_split(parties, rule) for parties in found)
        print(
            f"{rule.name}: {len(found):,} forks, {unsplit:,} of them with no split",
            flush=True,
        )
        if (unsplit == 0) != (rule == AS_BUILT):
            raise SystemExit(
                f"That is not what board/agreement.md relies on for: {rule.name}"
            )


if __name__ == "__main__":
    main()
