# Floods, tried again

The first finding is that [a slow board moved a shard's lead](bugs/slow-board-moves-a-shards-lead.md).
