# Pages under overload

At full size, merchant pages that waited for a slow shard ended in queries of all shards, which made that shard slower.
Pages now wait longer for a lease, name the slow shards at their timeout, and are repeated up to the cost of querying all shards.
