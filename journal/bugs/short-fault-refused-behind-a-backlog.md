# A short fault made the library refuse cash-outs behind a shrinking backlog

**Found** by the tester of [the refusal of overload](../above-capacity.md), twice on real processes. A backlog had been shrinking for 14 s when the lane was paused for 4. The library refused 1,200 and 8,520 cash-outs as overloaded. None had been logged, so the answer was true, but the manual promises that a fault refuses nothing.

**Cause.** After its grace, every queue gets a ceiling just above it. In a standstill the ceiling stayed, and the usual arrivals met it.

**Fix.** If the queue has never pressed against its ceiling while the lane worked, a standstill removes the ceiling and begins a new grace.

**Test.** `ShrinkingBacklogTest.aFaultRefusesNothing`.
