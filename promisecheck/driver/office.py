"""A back office beside the clients: its callers, its books, and rival takers of one hold or payment."""

import asyncio
from contextlib import suppress
from multiprocessing.synchronize import Event

from promisecheck.deployment import Deployment
from promisecheck.driver.books import keep_reading
from promisecheck.driver.callers import Callers
from promisecheck.driver.desk import PAUSE_S, Desk
from promisecheck.record import Json, Record

FAMILIES_A_SECOND = 2
NAMED_AMOUNT, TAKERS = 100, 5
DRAIN_S = 90


async def _finish(desk: Desk, decision: Json) -> None:
    while True:
        said = await desk.send(decision, "/v1/payouts", {"wait_ms": 500})
        if said["status"] != "pending" or said.get("needs_person"):
            return
        await asyncio.sleep(4 * PAUSE_S * desk.rng.random())


async def _take_too_much(desk: Desk, bank: str) -> None:
    """The takers come all at once, after the decision that they name or beside it."""
    rng = desk.rng
    named = desk.new_payment(bank, NAMED_AMOUNT) | {"kind": rng.choice(["hold", "hold", "pay"])}
    kinds = ["release", "clawback", "pay"] if named["kind"] == "hold" else ["clawback"]
    taker = named | {"ref": named["id"]}
    takers = [
        taker | {"id": desk.new_id(), "kind": rng.choice(kinds), "amount_minor": rng.choice([25, 26, 50, 51])}
        for _ in range(TAKERS)
    ]
    if rng.random() < 0.6:
        await _finish(desk, named)
    await asyncio.gather(*(_finish(desk, decision) for decision in (*takers, named)))


async def _work(deployment: Deployment, record: Record, stop: Event) -> None:
    desk = Desk(deployment, record, stop)
    while record.old_release.exists() and await desk.goes_on_after(PAUSE_S):
        pass
    sorts = [deployment.banks_that_take("pay"), deployment.banks_that_take(None)]
    with suppress(TimeoutError):
        async with asyncio.timeout(None) as drain, asyncio.TaskGroup() as tasks:
            tasks.create_task(Callers(desk, tasks).run())
            tasks.create_task(keep_reading(desk, tasks))
            while await desk.goes_on_after(1 / FAMILIES_A_SECOND):
                banks = desk.rng.choice([banks for banks in sorts if banks])
                tasks.create_task(_take_too_much(desk, desk.rng.choice(banks)))
            drain.reschedule(asyncio.get_running_loop().time() + DRAIN_S)
    desk.tape.close()


def run_office(deployment: Deployment, record: Record, stop: Event) -> None:
    asyncio.run(_work(deployment, record, stop))
