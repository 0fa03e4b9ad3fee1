# A JSON line in other capitals was paid again

**Found by** independent testing of release 0.5.0, on real processes.

**How it showed.** `wk01-17` was paid, and a file of JSON lines then paid `WK01-17` to the same worker and account.

**Cause.** Only tables asked the log for an id's other spellings.

**Fix.** The commands check JSON lines too, unless `--exact-ids` is given. An engine that calls the log itself is still not checked; see [ids that come again](../ids-that-come-again.md).

**Cost.** One more request for each 250 lines, which asks every lane.

**Test.** `TwinCheckTest`. The same over HTTP has [its own entry](twin-id-over-http-is-paid-again.md).
