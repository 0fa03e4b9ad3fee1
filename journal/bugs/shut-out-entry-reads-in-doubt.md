# A statement's entry went from `cancelled` to `in_doubt` and back

**Found by** independent testing of the core, once, in a recorded run with a cheating operator.

**How it showed.** The entry's slot had gone to another receipt. It read `in_doubt` just after a ledger replica was killed.

**Cause.** A new leader says `cancelled` only once a witness has seen the rival's claim again, and said `in_doubt` until then.

**Fix.** It says `unknown`, as for any other ending that awaits its witness.

**Cost.** None.

**Test.** `OutcomesTest.aReceiptWhoseSlotWentToAnotherIsNeverInDoubtWhileThatAwaitsItsWitness`.
