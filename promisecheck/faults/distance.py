"""Puts the log's and the ledger's replicas far apart."""

import asyncio
import multiprocessing
import socket
from contextlib import suppress
from functools import partial

from promisecheck.deployment import Deployment, Node
from promisecheck.faults.cluster import wait_until
from promisecheck.faults.trial import Trial

FAR_HOST = "127.0.0.3"
ONE_WAY_S = {"log": 0.012, "ledger": 0.005}
"""The ledger is nearer, since a gateway's calls to it are delayed too."""


def move_apart(deployment: Deployment) -> None:
    """Each replica listens elsewhere, behind a relay at its own address. Do it before they start."""
    nodes = deployment.role(*ONE_WAY_S)
    for node in nodes:
        deployment.update_settings(node, listen=FAR_HOST)
    multiprocessing.get_context("spawn").Process(target=_run_relays, args=(nodes,), daemon=True).start()


def _run_relays(nodes: list[Node]) -> None:
    async def serve() -> None:
        for node in nodes:
            for port, delay_s in zip(node.ports, (0.0, ONE_WAY_S[node.role]), strict=True):
                await asyncio.start_server(partial(_relay, port, delay_s), node.host, port)
        await asyncio.Event().wait()

    asyncio.run(serve())


async def _relay(
    port: int, delay_s: float, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    with suppress(OSError):
        far_reader, far_writer = await asyncio.open_connection(FAR_HOST, port)
        await asyncio.gather(_carry(reader, far_writer, delay_s), _carry(far_reader, writer, delay_s))
    writer.close()


async def _carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float) -> None:
    loop, on_the_way = asyncio.get_running_loop(), asyncio.Queue[tuple[float, bytes]]()

    async def deliver() -> None:
        while (piece := await on_the_way.get())[1] and not writer.is_closing():
            await asyncio.sleep(piece[0] - loop.time())
            writer.write(piece[1])
        writer.close()

    delivery = asyncio.create_task(deliver())
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            on_the_way.put_nowait((loop.time() + delay_s, data))
    on_the_way.put_nowait((0.0, b""))
    await delivery


def far_apart(trial: Trial) -> None:
    """Nothing fails. The relays must be at work, or the faults after this test nothing."""

    def answers_behind_its_relay() -> bool:
        leader = trial.cluster.leader(trial.group)
        with suppress(OSError), socket.create_connection((FAR_HOST, leader.ports[1]), timeout=1):
            return True
        return False

    with trial.logged([], "paying across sites"):
        wait_until("the leader listens behind its relay", answers_behind_its_relay, 30)
