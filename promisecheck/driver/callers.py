"""Makes and revokes tokens, uses them beyond their scopes and their lives, and follows the feed of acts."""

import asyncio
import secrets
from urllib.parse import quote

from promisecheck.driver.desk import OPERATOR, PAUSE_S, Desk
from promisecheck.record import Json

ORDER, BEYOND, READ, PROBE, ACTS, ALL_ACTS = "order", "beyond", "read", "probe", "acts", "all_acts"
SCOPES = ("read", "pay", "cancel", "freeze", "approve", "admin")
GAP_S = 0.1


class Callers:
    def __init__(self, desk: Desk, tasks: asyncio.TaskGroup) -> None:
        self._desk, self._tasks = desk, tasks
        self._short_lived: list[str] = []
        self._cursors = {ACTS: "", ALL_ACTS: ""}

    async def run(self) -> None:
        desk = self._desk
        lacking = {scope: await self._create([s for s in SCOPES if s != scope]) for scope in SCOPES}
        batch, sender = desk.new_id(), lacking["admin"]
        await desk.send(self._payment(), "/v1/payouts", {"batch": batch, "wait_ms": 0}, sender)
        orders = self._tasks.create_task(self._keep_ordering())
        while await desk.goes_on_after(GAP_S):
            self._tasks.create_task(self._go_beyond(lacking, batch, sender))
            self._tasks.create_task(self._read(lacking["pay"]))
            self._tasks.create_task(self._probe())
        await orders
        await self._order("", f"/v1/batches/{batch}/cancel", {})
        for purpose in self._cursors:
            while not await self._read_acts(purpose):
                await asyncio.sleep(PAUSE_S)

    def _payment(self) -> Json:
        return self._desk.new_payment(self._desk.deployment.banks[0], 1)

    async def _order(
        self, action: str, path: str, body: Json | None, caller: str = OPERATOR, token: str = ""
    ) -> None:
        """Each try has a reason of its own, by which its act is found."""
        while True:
            reason = self._desk.new_id()
            target, sent = (
                (f"{path}?reason={reason}", None) if body is None else (path, body | {"reason": reason})
            )
            said = await self._desk.call(
                ORDER, target, sent, caller, action=action, reason=reason, token=token
            )
            if said.code == 200 and said.answer.get("status") not in ("retry", "unknown", "in_doubt"):
                return
            await asyncio.sleep(PAUSE_S)

    async def _create(self, scopes: list[str]) -> str:
        name, secret = self._desk.new_id(), f"twk1.{secrets.token_urlsafe(32)}"
        await self._order("create_token", "/v1/tokens", {"name": name, "scopes": scopes, "token": secret})
        self._desk.callers[name] = self._desk.callers[OPERATOR].under(log=secret)
        return name

    async def _keep_ordering(self) -> None:
        while await self._desk.goes_on_after(PAUSE_S):
            name, payment = await self._create(["read", "pay", "cancel"]), self._payment()
            self._short_lived.append(name)
            await self._desk.send(payment, "/v1/decisions", {}, name)
            await self._order("cancel", "/v1/cancellations", {"ids": [payment["id"]]}, name)
            await asyncio.sleep(PAUSE_S)
            await self._order("revoke_token", f"DELETE /v1/tokens/{name}", None, token=name)
            for _ in self._desk.deployment.role("log"):
                self._tasks.create_task(self._probe())
            await self._read_acts(ACTS)

    async def _probe(self) -> None:
        """Mostly with the newest token, whose revocation is nearest."""
        rng = self._desk.rng
        if self._short_lived:
            caller = rng.choice(self._short_lived[-1 if rng.random() < 0.7 else 0 :])
            payout = {"decisions": [self._payment()], "wait_ms": 0}
            path, body = rng.choice([("/v1/payouts", payout), ("/v1/limits", None)])
            await self._desk.call(PROBE, path, body, caller)

    async def _go_beyond(self, lacking: dict[str, str], batch: str, sender: str) -> None:
        name, decisions = self._desk.new_id(), {"decisions": [self._payment()]}
        approve, sums = f"/v1/batches/{batch}/approve", {"count": 1, "totals": {"EUR": 1}}
        calls: list[tuple[str, str, Json | None]] = [
            (lacking["read"], f"/v1/payouts?id={self._desk.logged[-1]['id']}", None),
            (lacking["read"], f"/v1/payouts?worker={name}", None),
            (lacking["read"], "/v1/events?wait_ms=0", None),
            (lacking["read"], "/v1/export?from=2100-01-01", None),
            (lacking["read"], "/v1/audit-events", None),
            (lacking["pay"], "/v1/payouts", decisions),
            (lacking["pay"], "/v1/decisions", decisions),
            (lacking["cancel"], "/v1/cancellations", {"ids": [name]}),
            (lacking["cancel"], f"/v1/batches/{batch}/cancel", {}),
            (lacking["freeze"], "/v1/freezes", {"reason": name}),
            (lacking["approve"], "/v1/payouts/resume", {"ids": [name]}),
            (lacking["approve"], "DELETE /v1/freezes/3f9c01d47be35a68", None),
            (lacking["approve"], approve, sums),
            (sender, approve, sums),
            (lacking["admin"], "/v1/tokens", {"name": name, "scopes": ["pay"]}),
            (lacking["admin"], "PUT /v1/limits", {"limits": []}),
        ]
        caller, path, body = self._desk.rng.choice(calls)
        await self._desk.call(BEYOND, path, body, caller)

    async def _read(self, caller: str) -> None:
        """Keeps only how many dots each receipt had, since a list is long. A whole one has two."""
        desk = self._desk
        decision = desk.rng.choice(desk.logged[-20:])
        paths = [f"/v1/payouts?id={decision['id']}", f"/v1/payouts?worker={decision['worker']}"]
        paths += ["/v1/payouts?outcome=not_sent&older_than_s=0", "/v1/payouts?needs_person=1"]
        [path] = desk.rng.choices([*paths, "/v1/events?wait_ms=0"], [40, 5, 1, 1, 1])
        read = await desk.ask(READ, path, caller=caller)
        texts = read.content.decode().split('"')
        read.got, read.content = {"dots": sorted({t.count(".") for t in texts if t.startswith("tw1.")})}, b""
        desk.tape.write(read)

    async def _read_acts(self, purpose: str) -> bool:
        """Says whether that reader has reached the end."""
        page = await self._desk.call(purpose, f"/v1/audit-events{self._cursors[purpose]}")
        if page.code == 200:
            self._cursors[purpose] = f"?after={quote(page.got['next'])}"
        return page.code == 200 and page.got["complete"] and not page.got["events"]
