"""Delays packets in a process of its own, since not every kernel has netem."""

import fcntl
import multiprocessing
import os
import select
import struct
import time
from collections import deque
from contextlib import suppress
from multiprocessing.synchronize import Event

_ATTACH, _BARE_PACKETS = 0x400454CA, 0x1001
"""TUNSETIFF, and IFF_TUN with IFF_NO_PI."""
LARGEST_PACKET = 65535


def open_line(device: str, delay_s: float) -> None:
    """Makes a network device that gives each packet back after the delay, until this process ends."""
    context = multiprocessing.get_context("spawn")
    made = context.Event()
    context.Process(target=_echo, args=(device, delay_s, made), daemon=True).start()
    if not made.wait(30):
        raise SystemExit("Delayed links need /dev/net/tun.")


def _echo(device: str, delay_s: float, made: Event) -> None:
    line = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(line, _ATTACH, struct.pack("16sH", device.encode(), _BARE_PACKETS))
    os.nice(-20)  # A real network is no slower when the nodes are busy.
    made.set()
    on_the_way = deque[tuple[float, bytes]]()
    while True:
        wait_s = max(0.0, on_the_way[0][0] - time.monotonic()) if on_the_way else None
        if select.select([line], [], [], wait_s)[0]:
            with suppress(BlockingIOError):
                while True:
                    on_the_way.append((time.monotonic() + delay_s, os.read(line, LARGEST_PACKET)))
        while on_the_way and on_the_way[0][0] <= time.monotonic():
            os.write(line, on_the_way.popleft()[1])
