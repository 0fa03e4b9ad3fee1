# A note that was out of reach counted as still

**Found by** reading, in the review of [resuming beside the original](../resuming-beside-the-original.md).

**Cause.** A reading that had stood still for 16 s counted for ever. With three such readings and a liar, the original could renew its lease and grant past the windows that the order named. If the order was then held up until the other notes had come to rest, both copies paid.
A board below level 4 shows no copy at all, and the order passed at once.

**Fix.** A reading counts for 10 s. Any bound under 16 s will do, since a note cannot change and come to rest within it. Below level 4, the shard refuses the order without `--force`, and says what the person vouches for.

**Cost.** A board that takes over 10 s to answer a read delays a resumption.

**Tests.** `StillnessTest`. The whole attack was not built.
