# A hold that was released and resumed was not listed when more came back

**Found by** independent testing of the list for a person, on real processes.

**How it showed.** Half of a held wage came back. A person released that half and resumed the hold at once. The other half came back, and nothing was listed.

**Cause.** The resumption stored the excess as settled, and the release then lowered the excess, so the same sum counted twice.

**Fix.** A hold that has any excess is listed if more of its payment is back than when it was resumed. Lowering the settled sum would have needed a review between the release and the next return.

**Cost.** None.

**Test.** `ChangedOutcomesTest.aHoldWhoseExcessWasReleasedIsListedAgainIfMoreComesBack` fails without the fix.
