# Seven new seeds of the simulator do not finish in time

**Open, and not traced. Found** by running seeds 731001 to 731100 in each mode, at f742a6f0. None paid twice or convicted anybody. Each still waited for a payout's end after its faults had stopped.

| Mode | Seeds that fail | At 8c30fff3, before the work on speed |
| --- | --- | --- |
| `--anew` | 731027, 731036, 731048, 731069, 731080 | 731027 and 731048 fail alike, and the other three pass. |
| `--freezes` | 731047 | passes |
| `--rivals` | 731022 | passes |

A change of timing shifts every seed, so a pass on the older code does not show that the bug is new. Of its first 60 seeds with `--anew`, two failed.

In 731036 a payout stays `not_sent` at the bank that cannot fence, and the engine is to pay it by hand once it is listed. In 731048 a cancellation is answered `cancelled` again and again, and the engine's wait does not end. So some may be faults of the simulated engine.

The plain mode, `--keys`, `--cold`, `--site`, `--identities`, `--brakes` and `--cheats` passed. `--files` had failed no seed when it was stopped after ten minutes.

**Test.** None is marked yet. `scripts/simulate 731036 --anew --trace` shows one.
