# A page for the index could end early as a window closed

**Found by** review. The torn read was then shown in a test. Its effect on totals is known only from reading.

**How it would show.** A page that was read just as a window closed could leave out that window's decisions, yet give their events and call the period closed. The index would then count those payouts as both paid and not sent, until it was rebuilt. Or the replica could take its own archive for damaged.

**Cause.** `Archive.nextSlot` added the open window's number to its count of used slots, and was meant for the writer's thread. Three readers called it from others, and could get the two parts from different windows.

**Fix.** The writer publishes one number after each change, and any thread may read it.

**Test.** `ArchiveTest.anotherThreadNeverSeesTheNextSlotGoBack`. Without the fix, the slot went back at 99 of 100 closings.
