# A stranger could fill a node's disk through its log

**Found by** independent testing of the transport.

**How it showed.** Forty HTTP/2 requests that sent more body than they announced, in frames of one byte, wrote 45 MiB to a node's log.

**Cause.** The library logged a stack trace for each excess frame, and the connection stayed open.

**Fix.** A connection without a token is cut at its first breach of the protocol. Since a library or a handler may log other things that an outsider causes, `LogRation` also bounds what each class writes.

**Cost.** A class that logs over 128 KiB at once loses lines, and says how many.

**Test.** `PublicSharesTest.overHttp2AStrangerIsCutOffAtItsFirstBreachOfTheProtocol`; `LogRationTest`.
