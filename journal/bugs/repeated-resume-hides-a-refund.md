# A repeated resume ended a listing that nobody had seen

**Found by** independent testing of the list for a person, on real processes.

**How it showed.** `payout --resume FILE` let a claw-back go that was over a limit. Its wage came back, and it was listed as `ref_returned`. The same command with the same file ended that listing for good.

**Cause.** A resumption named only the id. An excess also grew with no event, so even a first resumption could settle more than the person knew of.

**Fix.** The command sends each line's `outcome_at_ms` as `seen_at_ms`, and the leader leaves alone a payout with a later event. A listing whose amount changes has a new event.

**What remains.** A bare id, as with `--id`, means the listing that stands, since nothing tells its repeat from a new order. The leader compares just before it replicates the resumption, and not as that is applied.

**Cost.** One optional field in the API, and some more events.

**Test.** `ChangedOutcomesTest.aResumptionEndsOnlyTheListingThatThePersonSaw` fails without the comparison.
