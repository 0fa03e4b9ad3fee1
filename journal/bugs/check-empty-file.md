# A file with no rows passed `--check`

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** It had only a header.

**Cause.** The check failed only on rows with errors.

**Fix.** It exits 2 for a file with no decisions.

**Test.** `PipelineTest.aCheckFailsAFileWithNoDecisions`.
