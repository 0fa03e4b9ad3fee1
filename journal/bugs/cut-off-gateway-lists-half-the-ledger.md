# A gateway that had missed a new shard listed half the ledger

## Found by

Independent testing of the ways to grow a cluster.

## How it showed

It answered 200 with the old shard's payments, so `reconcile` passed a statement that lacked the rest.

## Cause

Lists went by a shard map of any age.

## Fix

A bank's payments, the doubts and the returns are listed only after a status that was read after the question. Otherwise the
answer is 503.

## Not taken

A status under 15 s old is not enough, since a new shard is dealt slots two windows later.

## Cost

A read of the board for each page, and no such list while the board is down.

## Test

`UnsureStatusTest.noListOverAllShardsIsGivenWithoutTheBoard`.
