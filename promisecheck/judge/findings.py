"""The promises, and the tally of how the record stands against each."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from enum import Enum

from promisecheck.formats.codec import InvalidError

EXAMPLES_KEPT = 5


class Promise(Enum):
    WINDOW_FIRST = "1 a receipt's window was confirmed earlier"
    SEALED = "2 every receipt is sealed as issued, in time"
    DEMANDS = "3 demands are answered, and proofs hold"
    AT_MOST_ONCE = "4 executed at most once, never without a receipt"
    BOARD_KEEPS = "5 what the board confirmed stays confirmed"
    WHOLE_LIST = "6 a statement is whole"
    HOLDS_WAIT = "7 holds wait for the seal and the vouch"
    NO_FALSE_SLASH = "8 an honest operator is not slashed"
    ONE_LIAR = "9 a lying party does not stop the board"
    PAYOUTS = "10 an acknowledged payout finishes by itself"
    SEEN_OUTCOMES = "10 a statement's outcomes match the bank"
    CENSUS = "a watch's census counts every leaf"
    FEED = "the feed has each final outcome, in order"
    LOOK_UPS = "look-ups and lists match the bank"
    RETURNS = "a return shows, and its receipt stays spent"
    ONE_SLOT = "an id has one slot and one receipt"
    AS_LOGGED = "the bank gets what was logged"
    TRUE_ANSWERS = "a gateway's answer matches the bank"
    BOARD_LIMITS = "board time and the write limit"
    NO_DAMAGE = "every node serves the sealed history"
    PROGRESS = "everything ends, and every node returns"
    ENTRY_DEMANDS = "entry and range demands are answered"
    LEDGER = "the ledger remembers what the banks did"
    PRIVACY = "nothing private in logs, metrics or blocks"
    KEYS = "a new key is used, and old receipts hold"
    MEMBERS = "a new member carries the quorum"
    PAUSE = "a pause seals everything, and issues nothing"
    DOUBTS = "a lost transfer stays listed for a person"
    STOPS = "a lane that stops seals everything first"
    FOUNDED_ONCE = "a group founded a second time does nothing"
    ROLLED_BACK = "a ledger on old disks pays nothing"
    UPGRADE = "what an older release left survives an upgrade"
    GROWTH = "old ids, receipts and papers survive growth"
    STALLS = "a bank's brief stall gives no bank_down"
    FENCES = "a payment to a slow bank finishes"
    PRIORITY = "cash-outs pass a file, and do not starve it"
    RATE_LIMIT = "gateways keep to a bank's rate limit"
    FUNDS = "an empty funding account only delays"
    FREEZE = "a freeze stops all but what was granted"
    AGE_LIMIT = "a payout past its age waits for a person"
    PAID_ANEW = "paying anew when invited pays no worker twice"
    BRAKES = "nothing passes a limit, or leaves unapproved"
    HELD_BACK = "a stopped wage waits until a person lets it go"
    FILES = "a file has each payment once, and reports hold"
    MIRROR = "a mirror moves no money, and tells the truth"
    AGELESS = "a frozen or queued payout does not age"
    SCOPES = "a token does nothing beyond its scopes"
    REVOKED = "no node takes a revoked token"
    ACTS = "the feed of acts has each order, and no other"
    CAPS = "takers never take more than the named amount"
    RECORDED = "what is recorded moves no money"
    SEARCH = "a search is never short"
    BOOKS = "the export and the totals match the banks"
    CLOSED = "a closed period never changes"
    MEMORY = "memory is flat"
    RESTARTS = "a planned restart or growth refuses nothing"
    WAITS = "waits when one node is lost or restarted"


OF_THE_OFFICE = {
    Promise.SCOPES,
    Promise.REVOKED,
    Promise.ACTS,
    Promise.CAPS,
    Promise.RECORDED,
    Promise.SEARCH,
    Promise.BOOKS,
    Promise.CLOSED,
}
OCCASIONAL = {
    *OF_THE_OFFICE,
    Promise.AGELESS,
    Promise.ONE_LIAR,
    Promise.PRIORITY,
    Promise.RATE_LIMIT,
    Promise.FUNDS,
    Promise.FREEZE,
    Promise.AGE_LIMIT,
    Promise.PAID_ANEW,
    Promise.BRAKES,
    Promise.HELD_BACK,
    Promise.FILES,
    Promise.MIRROR,
    Promise.KEYS,
    Promise.MEMBERS,
    Promise.PAUSE,
    Promise.DOUBTS,
    Promise.STOPS,
    Promise.FOUNDED_ONCE,
    Promise.ROLLED_BACK,
    Promise.UPGRADE,
    Promise.GROWTH,
    Promise.STALLS,
    Promise.FENCES,
    Promise.MEMORY,
    Promise.RESTARTS,
    Promise.WAITS,
}
"""These are judged only in a run that gives them cause. Every run must put the others to the test."""


class Findings:
    def __init__(self) -> None:
        self.checks: Counter[Promise] = Counter()
        self.violations: Counter[Promise] = Counter()
        self.examples: dict[Promise, list[tuple[float, str]]] = defaultdict(list)

    def check(self, promise: Promise, holds: object, when: float, problem: str, *details: object) -> bool:
        """Counts one check. `problem` is a %-format, filled in only for a violation."""
        self.checks[promise] += 1
        if not holds:
            self.violations[promise] += 1
            if len(self.examples[promise]) < EXAMPLES_KEPT:
                self.examples[promise].append((when, problem % details))
        return bool(holds)

    @contextmanager
    def verifying(self, promise: Promise, when: float, what: str) -> Iterator[None]:
        """Counts the block as one check, which fails if what it reads is malformed or unproven."""
        try:
            yield
        except (InvalidError, LookupError, ValueError) as error:
            self.check(promise, False, when, "%s: %r", what, error)
        else:
            self.checks[promise] += 1

    def add(self, other: "Findings") -> None:
        self.checks += other.checks
        self.violations += other.violations
        for promise, examples in other.examples.items():
            self.examples[promise] = sorted(self.examples[promise] + examples)[:EXAMPLES_KEPT]
