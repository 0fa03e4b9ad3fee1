# A pain.001 asked for a day that was over at its bank

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** It did so once the bank was past midnight and UTC was not.

**Cause.** The execution date was UTC's.

**Fix.** The date is the bank's, by `time_zone`, or else by the zone furthest ahead among the gateway's and those of the BIC's country. See [Whose fault a refusal is](../whose-fault.md#files).

**Test.** `TransferFileTest.aFileNeverAsksForADayThatIsOverAtItsBank`.
