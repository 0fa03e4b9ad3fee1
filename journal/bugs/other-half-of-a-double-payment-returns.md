# A worker kept nothing of a double payment, and nobody was told

**Found by** independent testing of returns, as a lead.

**How it showed.** A wage and its reissue were both paid, and one was clawed back. Then the other came back. No reissue was allowed, since one in the line stood paid, and the list for a person was empty.

**Cause.** A claw-back was weighed only against the payment that it names.

**Fix.** If a claw-back was executed while another payment in its source's line stood paid, what later comes back of that one counts against it. It is listed as `ref_returned`.

**Fix that failed.** Taking that sum off the source itself also listed its holds, and claw-backs from before the double payment. `RefModelTest` showed it.

**Cost.** The log cannot know why a claw-back was made, so one that was made for another reason during a double payment is listed too. The order goes by the times of events, which trail the ledger by up to about 2 s.

**Tests.** `ChangedOutcomesTest.theClawBackOfADoublePaymentIsListedIfTheOtherPaymentComesBack` fails without the fix.
