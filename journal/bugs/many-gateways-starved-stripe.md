# With 19 gateways, Stripe got a fifth of its rate

**Found by** independent testing of 0.5.0's connectors on real processes, with `many-gateways-starve-stripe`.

**How it showed.** With a limit of 25 a second and transfers of 0.8 s, a payday went at 4.6 a second through 19 gateways, and at 22.1 through 3.

**Cause.** Each gateway had an equal share of 36 places, but a lane works through seven gateways. The ledger lent places only from 37 gateways on, and only within that share.

**Fix.** From eight gateways on, each may borrow six, which is what seven need. While the ledger is silent it keeps to its equal share.
That alone gave 15.2 and 15.9 a second. The six were divided between two loops, and a lane's work seemed to come to one. Now any loop may use all six, and one run on a busy machine gave 20.4.

**Not taken.** Letting each borrow all 36. Seven gateways would claim 252 payments, and most would wait a second for a place and be released.

**Cost.** From eight gateways on, and no longer from 37, each transfer takes a call to the ledger, and waits for over a second while the first shard has no leader. While gateways of 0.5.0 run beside these, they use their shares without borrowing, so Stripe may turn some requests away.

**Test.** `StripePlacesTest.theGatewaysThatHaveWorkFillThePlacesAndNoMore`.
