"""Finds the payments that were in flight on a gateway at the moment when it was lost."""

from collections import defaultdict
from collections.abc import Mapping
from itertools import pairwise

from promisecheck.deployment import Node
from promisecheck.faultlog import Fault
from promisecheck.judge.story import Story
from promisecheck.judge.waits import loses_a_gateway
from promisecheck.record import Exchange, Json

BLUR_S = 0.1
"""A gateway is lost some time after its last answer. A request within this long may have been taken up."""


class InFlight:
    """A request that went out after the loss was never in flight: nothing was claimed for it."""

    def __init__(self, faults: list[Fault], gateways: list[Node]) -> None:
        self._losses = {
            node.name: [fault for fault in faults if loses_a_gateway(fault.kind) and fault.hits(node)]
            for node in gateways
        }
        self._answers: dict[tuple[str, Fault], set[float]] = defaultdict(set)
        self._requests: dict[tuple[str, Fault], list[tuple[str, float, float]]] = defaultdict(list)

    def on_pay(self, exchange: Exchange, sent: Json, result: Json) -> None:
        for fault in self._losses[exchange.node]:
            if exchange.code and fault.start <= exchange.end <= fault.end:
                self._answers[exchange.node, fault].add(exchange.end)
            # A gateway that answers `in_doubt` goes on with the payment.
            goes_on = result["status"] == "in_doubt"
            if (
                exchange.delivered
                and exchange.start <= fault.end
                and (goes_on or exchange.end >= fault.start)
            ):
                let_go = exchange.end if exchange.code and not goes_on else float("inf")
                self._requests[exchange.node, fault].append((sent["id"], exchange.start, let_go))

    def mark(self, stories: Mapping[str, Story]) -> None:
        for (node, fault), requests in self._requests.items():
            # A fault log may be early, so the gateway's silence tells the moment.
            moments = sorted({fault.start, fault.end, *self._answers[node, fault]})
            lost_at, _ = max(pairwise(moments), key=lambda gap: gap[1] - gap[0], default=(fault.start, 0))
            for name, start, let_go in requests:
                if start <= lost_at + BLUR_S and lost_at < min(let_go, stories[name].paid_at or 0.0):
                    stories[name].in_flight = True
