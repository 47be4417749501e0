# A cached page showed part of a transaction, or a row that the next page lacked

Four times the usual seeds of `PageIsolationTest`, and then 10,000 more, gave one wrong page each. Both need a commit that PostgreSQL shows while its reply still waits.
`UnacknowledgedWriteTest` forces both orders, and fails at 0a5ce3e3 too. Neither appeared on real processes.

## Part of a transaction after a cutover

A refresh began before a cutover, so it queried the target without the moved bucket. A transaction then wrote the moved bucket and another one on the target, and committed its prepared part before that query ran.
The listing now had one of the two rows, and counted as current, since the write was only pending. A page that began after the cutover, and before the prepare, had waited for that refresh and returned its rows.
The write spans no shards, so the proxy accepted the page.

A listing with an outdated group is now regrouped if its partition has a pending write, and the shards of such writes are stale afterwards.
The first fix had only the second half. It passed the failing seed, because it changed the order of later events, but not the forced order: a current listing was served without regrouping.

## A row that the next page lacked

During a handover, one agent had a listing of an indexed partition, and another answered its pages from the entries. The listing had only one watcher, so it got the written row and showed it at once.
The other agent had not received the lag yet, and its next page had the old entry.

A change now carries no row while another watcher of the index may lack the lag. The listing then queries the shard, whose reply waits for that delivery.
Omitting the row whenever the index has another watcher would be simpler. But a watch of an index lasts as long as its subscription, so one handover would cost a query for every later write.
