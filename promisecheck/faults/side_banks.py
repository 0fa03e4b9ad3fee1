"""Adds a bank that takes files and a mirror, by the manual. Only the treasury pays through them."""

import json
import secrets
import shutil
from pathlib import Path

from promisecheck.deployment import FILE_BANK, MIRROR_BANK
from promisecheck.faults.cluster import Cluster, wait_until
from promisecheck.record import Json

OLD_SYSTEM_PORT = 695


def add_side_banks(cluster: Cluster) -> None:
    deployment = cluster.deployment
    directory = deployment.directory / FILE_BANK
    for folder in ("inbox", "records"):
        (directory / folder).mkdir(parents=True)
    token = deployment.directory / "parties" / "payments" / "keys" / "mirror.token"
    token.touch(0o600)
    token.write_text(secrets.token_hex(32))
    files = {
        "directory": str(directory),
        "debtor_name": "Acme Deliveries",
        "debtor_account": "DE89370400440532013000",
        "debtor_bic": "DEUTDEFF",
        "sepa_characters": "true",
        "gather_seconds": "1",
    }
    mirror = {"url": f"http://127.0.0.1:{cluster.port + OLD_SYSTEM_PORT}", "token_file": str(token)}
    _add(cluster, {"name": FILE_BANK, "adapter": "iso20022", "wait_for_seal": False, "options": files})
    _add(cluster, {"name": MIRROR_BANK, "adapter": "mirror", "wait_for_seal": False, "options": mirror})
    deployment.refresh()


def _add(cluster: Cluster, bank: Json) -> None:
    deployment, name = cluster.deployment, bank["name"]
    home, key = deployment.directory, Path("keys", "banks", f"{name}.key")
    file = str(home / f"{name}.json")
    cluster.command(home, "amend", "propose", "add-bank", name, f"--out={file}")
    for party in ("operator", "payments"):
        shutil.copy(home / key, home / "parties" / party / key)
    for gateway in deployment.role("gateway"):
        banks = json.loads((deployment.settings_dir(gateway) / "node.json").read_text())["banks"]
        deployment.update_settings(gateway, banks=[*banks, bank])
    cluster.command(home, "amend", "sign", file)
    wait_until(f"{name} was added", lambda: cluster.succeeds(home, "amend", "submit", file))
    cluster.command(home, "amend", "fetch")
