# `pause` trusted a watch that had given up entries

**Found by** independent testing of the board and the watches.

**How it showed.** An outage cost one bond, and the auditors cleared their watches past the window that they lacked. The log came back whole. Later `pause` exited 0, the log was stopped, and a demand in that window took the second bond.

**Cause.** A watch counted that window as mirrored, and its report did not say that entries were missing.

**Fix.** `/v1/audit` has `lacks_entries`, for a lost leaf or a lost body, and `pause` does not count such a watch. The first fix read a missing field as false, and independent testing of it took the bond again beside a watch of 0.3.0. Such a watch now counts only if its vouch excludes no window.

**Tests.** `WatchCoverTest`, and every case of `LostEntryTest` that passes a loss.

**Cost.** If an entry is lost for good, `pause` exits 3 from then on, after it has paused and sealed. A watch that lost only bodies under an earlier release does not say so.
