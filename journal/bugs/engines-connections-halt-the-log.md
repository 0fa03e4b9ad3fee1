# An engine's connections halted the log, and cost the bond

**Found by** independent testing of 0.5.0 at its limits (`engines-connections-halt-the-log`).

**How it showed.** A bank took 15 s, and an engine sent 400 cash-outs a second over HTTP/1.1. With 4,096 descriptors, the leader halted on "Too many open files". The engine went on to the next node and halted that, and a seal was missed.

**Cause.** A connection left every count once it had shown a token. Strangers and other parties' nodes could also take three quarters of the descriptors between them, which left less than one RocksDB may open.

**Fix.** `ConnectionPlaces` divides the descriptors once for the process, so gateways and the index have the rule too. Three eighths are reserved for files and peers. Token holders have places that the heap bounds as well.
When those are full, a new connection of the heaviest use gets 429 and is closed, and idle ones are closed within a second.

An order must still get in, often with the very token that the engine has. A list of routes with room of their own was the first idea, but a gateway's payments and freezes need the same access, and each new route would have to remember the list.
So places are shared by caller, first route and version of HTTP. A freeze, or a log's one connection to a gateway, is then always the lighter use, and takes the place of the engine's oldest connection. That request's outcome is unknown to the engine, which repeats it.
The older cap of 32,768 connections on a loop cut every newcomer, orders too, and is gone.

**Cost.** One lock when a connection first shows a token. With 4,096 descriptors an engine has 1,024 connections, and with the shipped unit and a heap of 2 GB, 65,536.

**Test.** `TokenConnectionsTest`.
