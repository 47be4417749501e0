# Flow control for each stream

## Problem

All sessions of a proxy loop share one connection to an agent, and a message was one frame. Once 16 MB were
unsent, the connection refused every request. One GROUP BY report, whose partial groups travel to one shard as
parameters, failed 32 of 64 unrelated lookup clients. A COMMIT or ROLLBACK was refused in the same way, and the agent
then kept the transaction and its locks for as long as the connection lived. The agent's own limit of 64 MB of
pending requests also refused small statements because of large ones.

## Options

| Option | Verdict |
|---|---|
| Never refuse, only queue | A commit still waits behind every queued byte: 0.2 s for each 24 MB at 1 Gbit/s |
| A second connection for large requests | Doubles the connections. A transaction belongs to a connection, so its requests would need ordering and failure handling across two |
| Fragments, paced by the socket's writability | The kernel buffers several MB, which a small message still waits behind |
| **Fragments of 64 KB, round-robin, at most 16 unacknowledged** | Chosen. A small message costs one comparison, and waits behind at most 1 MB |

Only the last was built; the others were rejected by calculation.

## Details that mattered

- **Order.** A ROLLBACK that overtook the large statement that begins its transaction would leak that transaction, and
  a Cancel would be lost. Requests with the same shard and transaction or query ID therefore wait for the last fragment.
- **Dictionaries.** A connection sends each SQL text once. A request that can be overtaken must neither define nor use
  an entry, so it is encoded with an empty dictionary.
- **Memory.** Requests of 1 MB or more share a window of 16 MB for each connection, and wait unencoded. The first design
  returned the window only with the reply. That can deadlock invisibly: the request may wait for a lock whose holder
  needs the window. A request now returns it after 2 s at the latest.
- **Refusal.** Only a request that would start work is refused, and only when small messages fill the queue.

## Clients that stop reading

A result above 512 KB is read through a portal, which keeps its backend until the client has read it. 52 such
clients took every backend for transactions. Transactions that begin with a read now get at most three quarters of them.

That quota protects writers only: the 40th large read would still fail. Aborting the longest-stalled reader would fail a
client that PostgreSQL serves. So after a client has read nothing for 1 s, the proxy reads the rest of its result into a
temporary file, and the statement ends on the shards. Draining in the agent was rejected, because an agent cannot tell a
stalled client from a merge that is reading another shard. The quota remains for a full spool and for open cursors.

## A 20 MB statement beside lookups

On four shards, two clients sent a lookup every 2 ms while a third sent or received 20 MB. Their slowest lookups in ms, one run each on a busy host:

| Large message | Through the same proxy | Through another |
|---|--:|--:|
| A literal | 39; 65 | 12; 24 |
| A parameter | 30 | 3 |
| A result | 47 | 33 |
