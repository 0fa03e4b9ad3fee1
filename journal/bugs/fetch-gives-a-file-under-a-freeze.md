# `fetch` gave a frozen bank's file to the transport

**Found by** reading the hand-over of files against the manual, and then in the gateway's rig.

**How it showed.** A `fetch` timed out just after the ledger had recorded its hand-over. The bank was then frozen, and the next `fetch` got the file.

**Cause.** A gateway finishes such a hand-over by naming the same ticket again, and the ledger refuses only new names under a freeze. The tests' stand-in for the ledger refused repeats too, which hid this.

**Fix.** The gateway asks whether the bank is frozen before it finishes an earlier hand-over, as it does before a new one. The stand-in now answers repeats as the ledger does.

**Cost.** One more call to the ledger, after a `fetch` that failed. Under a long freeze that file is listed as stuck, as it is while the ledger is silent.

**Test.** `FetchingTest.aHandOverThatCameTooLateForItsCallerIsNotFinishedUnderAFreeze`.
