# A client closed its connection once a server had reset 200 streams

**Found by** reading the product against [what it relies on](../outside-assumptions-of-0.3.0.md).

**How it showed.** A server refused 300 streams, and a call that it had taken ended unknown. At a bank that sheds load so, every open transfer on that connection would be in doubt.

**Cause.** Netty limits resets only on servers, but its builder takes itself for a server's when it is handed a connection.

**Fix.** The client turns the limit on received resets off.

**Cost.** None.

**Test.** `Http2AssumptionsTest.manyRefusedStreamsEndNoOtherCall`.
