"""A closed loop of lists through lanes and shards, which are queues with fixed speeds."""

import heapq
import random
import statistics

LANE_PER_S, LIST, RUN, SECONDS = 26_000, 500, 1024, 6.0


def carried(speeds: list[float], out: int, path_s: float, shard_times: float, own_lists: bool, seed: int) -> float:
    """Payouts a second. `path_s` is what a list waits besides the two queues."""
    dice, lanes = random.Random(seed), len(speeds)
    lane_free, shard_free = [0.0] * lanes, [0.0] * lanes
    slots, windows = [0] * lanes, [0] * lanes
    phase = [dice.random() for _ in range(lanes)]
    lists = out // LIST
    events = [(0.001 * dice.random(), each, -1, 0) for each in range(lists)]
    heapq.heapify(events)
    parts, ends, paid = [0] * lists, [0.0] * lists, 0
    while events[0][0] < SECONDS:
        now, each, shard, rows = heapq.heappop(events)
        if shard < 0:
            paid += LIST if now > 1 else 0
            mine = [each % lanes] if own_lists else list(range(lanes))
            parts[each] = len(mine)
            for lane in mine:
                rows = LIST // len(mine)
                lane_free[lane] = max(now, lane_free[lane]) + rows / (LANE_PER_S * speeds[lane])
                if (window := int(lane_free[lane] + phase[lane])) != windows[lane]:
                    windows[lane], slots[lane] = window, 0
                shard = (lane + slots[lane] // RUN + window) % lanes
                slots[lane] += rows
                heapq.heappush(events, (lane_free[lane], each, shard, rows))
        else:
            shard_free[shard] = max(now, shard_free[shard]) + rows / (LANE_PER_S * shard_times)
            ends[each], parts[each] = max(ends[each], shard_free[shard]), parts[each] - 1
            if not parts[each]:
                heapq.heappush(events, (ends[each] + path_s, each, -1, 0))
    return paid / (SECONDS - 1)


EVEN, UNEVEN = [1.0] * 8, [0.69] + [1.0] * 7
for name, speeds, out, path_s, shard_times, own in [
    ("nothing in the way", EVEN, 80_000, 0.02, 1000, False),
    ("1: one lane at 69%", UNEVEN, 80_000, 0.02, 1000, False),
    ("1: the same, with lists for each lane", UNEVEN, 80_000, 0.02, 1000, True),
    ("2: 10,000 out, a path of 20 ms", EVEN, 10_000, 0.02, 1000, False),
    ("2: 10,000 out, a path of 70 ms", EVEN, 10_000, 0.07, 1000, False),
    ("2: 80,000 out, a path of 70 ms", EVEN, 80_000, 0.07, 1000, False),
    ("3: shards twice as fast as lanes, 10,000 out", EVEN, 10_000, 0.02, 2, False),
    ("3: shards 1.1 times as fast, 10,000 out", EVEN, 10_000, 0.02, 1.1, False),
    ("3: shards 1.1 times as fast, 80,000 out", EVEN, 80_000, 0.02, 1.1, False),
]:
    one = carried([1.0], 10_000, path_s, shard_times, False, 0)
    eight = statistics.mean(carried(speeds, out, path_s, shard_times, own, seed) for seed in range(5))
    print(f"{name:<48}{eight / one:.1f} times one lane")
