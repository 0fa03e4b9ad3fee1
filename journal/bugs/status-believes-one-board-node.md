# One board node made `status` call a slashed operator active, and `amend fetch` deny an amendment

**Found by** independent testing of the operator's tools.

**How it showed.** One node repeated its old replies. About one run in seven then printed "Nothing needs attention" after a slash, or "The deployment is as it was founded".

**Cause.** Both commands took the first sound certificate from a random node, however old.

**Fix.** They ask every node, take the newest answer, and need two. Every command that brings its trust file up to date now asks every node too.

`reconcile` took the number of lanes in the same way, by reading. It now asks for a status no older than the nodes have shown it. Writing the test for that showed that it still took any status if only one node answered. It now exits 3 then.

**Cost.** They take a second longer while a node is frozen.

**Test.** `OperatorViewTest.oneBoardNodeAloneIsNotBelieved` and `LiveBooksTest`.
