# A complaint that was open when its bond went barred its account for good

**Found by** reading the rules of complaints. No release had it.

**How it showed.** A watch complained, the operator never delivered, and it lost the bond. Under every later bond the board refused that watch: "the account has a complaint open in this lane".

**Cause.** Only a complaint of the standing bond can be closed, but any counted as open.

**Fix.** Only a live one counts. It costs nothing.

**Test.** `ComplaintRulesTest.aComplaintThatWasOpenWhenItsBondWentBarsNoLaterOne` fails without the fix.
