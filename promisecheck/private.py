"""What must stay out of logs, metrics and the board, in the spellings that the check looks for."""

from pathlib import Path

from promisecheck.deployment import read_key
from promisecheck.formats.codec import encode_num, to64, to_url64
from promisecheck.formats.receipt import Passbook
from promisecheck.record import Run

MARKED_AMOUNT = 7_391_846_205
MARKED = {"amount_minor": MARKED_AMOUNT, "worker": "w-Quarrington", "payee_name": "Zelma Quarrington"}
"""Some decisions carry these, since an ordinary amount cannot be told from any other number."""
KEPT_BYTES = 12
"""The record holds only this much of a secret: enough to find it, and too little to use it."""


def _spellings(secret: bytes) -> list[bytes]:
    start = secret[:KEPT_BYTES]
    return [
        start,
        *(text.encode() for text in (to64(start), to_url64(start), start.hex(), start.hex().upper())),
    ]


def private_things(cluster: Path, run: Run) -> dict[str, list[str]]:
    """For the name of each thing, its spellings in base64."""
    amount = (str(MARKED_AMOUNT), f"{MARKED_AMOUNT / 100:.2f}", str(MARKED_AMOUNT / 10**9))
    things = {
        "an account": [f"{run.name}C".encode()],
        "an amount": [
            *(text.encode() for text in amount),
            encode_num(MARKED_AMOUNT),
            MARKED_AMOUNT.to_bytes(8),
        ],
        "a worker's name": [b"Quarrington"],
        "a decision's reason": ["Zürich".encode(), rb"Z\u00fcrich"],
        "a TLS key": [b"PRIVATE KEY"],
    }
    for path in sorted(
        path for folder in ("keys", "nodes", "offline") for path in cluster.glob(f"parties/*/{folder}/**/*")
    ):
        name = str(path.relative_to(cluster))
        if path.suffix == ".key":
            things[name] = _spellings(read_key(path))
        elif path.suffix == ".token":
            things[name] = [token[:KEPT_BYTES] for token in path.read_bytes().split()]
    for account in (account for accounts in run.passbooks for account in accounts):
        passbook = Passbook(account["passbook"])
        things[f"the passbook of {account['account']}"] = _spellings(passbook.secret)
        things[f"the look-up token of {account['account']}"] = _spellings(passbook.token)
    return {name: [to64(form) for form in forms] for name, forms in things.items()}
