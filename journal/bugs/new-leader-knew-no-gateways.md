# A new leader of the ledger let differing gateways send

**Found by** a tester, with `ledger-hand-over-lets-differing-gateways-send`. Two gateways had different paying accounts for a file bank. After a planned hand-over, 20 transfers left from the account of whichever enrolled first.

**Cause.** Only the leader's memory had the running gateways, and its successor took the lack of a note for agreement. Two guards of `--overrule-bank` read the same answer, and so passed just after an election.

**Fix.** A change of setup goes through the shard's log, and so does the forgetting of a gateway that has been silent for 45 s. A new leader, or a shard that serves again, takes all that are recorded for running.
A shard that resumes from a backup may lack a change. Its answers say how long ago that was. For one period of enrolment and 1.5 s, a gateway keeps the differences that it knew, and both guards refuse.

**Not taken:** saying "not known yet" for a period after each election. A gateway that starts then has no last answer, so it must either guess or hold its banks for 30 s among 300 gateways. That remains only just after a resumption, where a new gateway goes by the backup's record.

**Cost.** Two entries at each shard when a gateway starts. A gateway that stopped just before an election holds up a differing one for up to 90 s, and not 45. It takes effect once the upgrade is finished.

**Tests.** `RunningGatewaysTest`.
