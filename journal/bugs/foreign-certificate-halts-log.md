# Another party's certificate halted the log through its peer port

**Found by** independent testing of the transport.

**How it showed.** A watch's certificate, which may call nothing on the log, sent forbidden calls and read no refusals. All three replicas ran out of memory.

**Cause.** `Caller.received` declined before it tested for room. Even with that test, each link could hold 64 MiB of replies and 32 MiB of an unfinished frame, and calls waiting for a busy loop were not counted at all.

**Fix.** Room is tested first. A link with another party's node, in either direction, is charged for its unfinished frame, its unsent bytes and its waiting calls, in one budget shared by party and role. Its waiting calls end with it. Closing the link at a forbidden call, as was proposed, would have left every permitted method open to the same flood, and callers rely on the refusal.

**Cost.** A lock and a listener for each write on links between parties. Links within a party, which carry payments, are not charged.

**Test.** `OtherPartiesTest`.
