"""Starts and stops the client processes and the observer."""

import asyncio
import multiprocessing
import secrets
import shutil
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from promisecheck.deployment import Deployment, Node
from promisecheck.driver.client import account_of, run_client
from promisecheck.driver.employer import run_employer
from promisecheck.driver.http import Http
from promisecheck.driver.observer import TRANSFER_COUNT, run_observer
from promisecheck.driver.office import run_office
from promisecheck.driver.payouts import run_feed
from promisecheck.driver.payroll import run_payroll
from promisecheck.driver.statements import run_statement_readers
from promisecheck.driver.treasury import run_treasury
from promisecheck.record import Json, Record, Run

DECISIONS_A_CLIENT = 1000
PASSBOOKS = 16
START_PATIENCE_S = 120


@dataclass(frozen=True)
class Load:
    deployment: Deployment
    launcher: Path
    record: Record
    rate: int
    seed: int
    pays_anew: bool = False
    hastily: bool = False
    """Whether an engine that pays anew runs beside the clients, and whether it goes against the manual."""
    names_seals: bool = False
    brakes: bool = False
    races: bool = False
    """Whether that engine also races releases and reissues."""
    office: bool = False
    treasury: bool = False

    @contextmanager
    def running(self, more_logs: list[Node]) -> Iterator[None]:
        """Keeps the load on during the block. Leaving it waits until every item is final, or given up."""
        run = self._prepare()
        context = multiprocessing.get_context("spawn")
        stop_clients, stop_observer, failed = context.Event(), context.Event(), context.Event()
        observer = context.Process(target=run_observer, args=(self.deployment, self.record, stop_observer))
        clients = [
            context.Process(
                target=run_client, args=(self.deployment, self.record, n, more_logs, stop_clients, failed)
            )
            for n in range(run.clients)
        ]
        clients += [
            context.Process(target=reader, args=(self.deployment, self.record, stop_clients))
            for reader in (run_statement_readers, run_feed)
        ]
        if self.pays_anew:
            employer = (self.deployment, self.record, self.hastily, self.races, stop_clients)
            clients.append(context.Process(target=run_employer, args=employer))
        if self.brakes:
            payroll = (self.deployment, self.record, stop_clients)
            clients.append(context.Process(target=run_payroll, args=payroll))
        if self.office:
            office = (self.deployment, self.record, stop_clients)
            clients.append(context.Process(target=run_office, args=office))
        if self.treasury:
            treasury = (self.deployment, self.record, stop_clients)
            clients.append(context.Process(target=run_treasury, args=treasury))
        for process in (observer, *clients):
            process.start()
        try:
            yield
        finally:
            if self.record.incidents.exists():
                failed.set()
            stop_clients.set()
            for client in clients:
                client.join()
            stop_observer.set()
            observer.join()
        if any(process.exitcode for process in (observer, *clients)):
            raise SystemExit("A client of the check failed, so the record is not whole.")

    def _prepare(self) -> Run:
        self.record.directory.mkdir(parents=True, exist_ok=True)
        if self.record.run.exists():
            raise SystemExit(f"{self.record.directory} already holds a record.")
        self.record.founding.mkdir()
        shutil.copy(self.deployment.directory / "trust.json", self.record.founding)
        self.record.faults.touch()
        self.record.errands.touch()
        # Three letters, because an account that begins with a country and two digits must be an IBAN.
        name = f"RUN{secrets.token_hex(3).upper()}"
        clients = -(-self.rate // DECISIONS_A_CLIENT)
        banks, each = self.deployment.banks, max(2, min(4, PASSBOOKS // clients))
        with ThreadPoolExecutor(4) as pool:
            passbooks = [
                list(pool.map(self._with_passbook, [account_of(name, client, n, banks) for n in range(each)]))
                for client in range(clients)
            ]
        first_transfer, first_conviction = asyncio.run(self._starting_point())
        keyed = sorted(self.deployment.banks_with_keys())
        run = Run(name, self.seed, self.rate, clients, first_transfer, first_conviction, passbooks, keyed)
        run = replace(
            run, names_seals=self.names_seals, only_paying_banks=self.deployment.banks_that_take("pay")
        )
        run.save(self.record)
        return run

    def _with_passbook(self, account: Json) -> Json:
        command = [str(self.launcher), "passbook", "--dir", str(self.deployment.directory)]
        command += ["--bank", account["bank"], "--account", account["account"]]
        return account | {"passbook": subprocess.check_output(command, text=True).strip()}

    async def _starting_point(self) -> tuple[int, int]:
        http, role = Http(self.deployment), self.deployment.role
        transfers = await http.insist("start", role("bank"), TRANSFER_COUNT, START_PATIENCE_S)
        status = await http.insist("start", role("board"), "/v1/status", START_PATIENCE_S)
        if transfers.code != 200 or status.code != 200:
            raise SystemExit("The bank or the board does not answer. Is the cluster up?")
        return transfers.got["next"], status.got["convictions"]
