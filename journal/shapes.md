# Single statement shapes

One round of 3 s for each shape at `b5f1a706`: pgbench against 16 shards and one PostgreSQL, which share 10 cores, with 2 million orders and 64 connections unless the name has
a count. Fault tests ran on the same host, so each row is rough, and `key_lookup_1` suffered most. No shape had an error.

The geometric mean is 0.32 of one PostgreSQL, against 0.13 for `635fd07` in an earlier run of 25 shapes and a target of 0.6. Without `page_join_grouped` it is 0.25.
13 shapes are below 0.25. [plan-tree](plan-tree.md), [pipelines](pipelines.md), [global-index](global-index.md) and [commit-cpu](commit-cpu.md) have most causes. The schema declares no global index or key.

| Shape | Kiloshard, per second | One PostgreSQL | Ratio |
|---|--:|--:|--:|
| `key_lookup_1` | 1,858 | 7,163 | 0.26 |
| `key_lookup` | 73,179 | 213,671 | 0.34 |
| `key_lookup_with_scan` | 67,114 | 240,319 | 0.28 |
| `key_lookup_with_top_n` | 61,135 | 204,718 | 0.30 |
| `order_number_lookup` | 15,498 | 348,739 | 0.04 |
| `in_list` | 11,716 | 65,278 | 0.18 |
| `pipeline_select` | 10,792 | 35,234 | 0.31 |
| `page` | 34,487 | 92,704 | 0.37 |
| `page_long_tail` | 28,049 | 181,578 | 0.15 |
| `page_date_range` | 26,316 | 162,474 | 0.16 |
| `page_status` | 32,685 | 36,575 | 0.89 |
| `page_wide_rows` | 3,653 | 18,305 | 0.20 |
| `page_with_updates` | 42,735 | 119,652 | 0.36 |
| `page_join` | 8,398 | 22,565 | 0.37 |
| `page_join_grouped` | 4,332 | 16 | 264.67 |
| `merchant_left_join` | 17,153 | 81,711 | 0.21 |
| `reference_left_join` | 6,834 | 43,394 | 0.16 |
| `duplicate_insert` | 34,942 | 197,005 | 0.18 |
| `order_number_update` | 2,715 | 20,403 | 0.13 |
| `reference_update` | 956 | 18,431 | 0.05 |
| `transfer` | 5,572 | 28,576 | 0.20 |
| `tpcb` | 2,716 | 13,882 | 0.20 |
| `checkout_one_shard` | 6,024 | 11,106 | 0.54 |
| `checkout` | 1,890 | 7,971 | 0.24 |
| `flash_sale_50` | 1,111 | 3,003 | 0.37 |
| `flash_sale_500` | 1,042 | 1,465 | 0.71 |
| `multi_row_insert` | 3,597 | 7,665 | 0.47 |
| `pipeline_insert` | 2,484 | 5,834 | 0.43 |

## Changes

This and the following sections used 8 server cores of a busy host, two agent loops, and runs of 2 or 3 s. pgbench had two cores, which probably limited PostgreSQL's
fastest shapes, so compare CPU times. They are in µs for each operation.

| Change, by itself | Measure | Before | After |
|---|---|---|---|
| [Combined reads](combined-reads.md) | Shards, `order_number_lookup`, alternating | 245, 240, 280 | 205, 159, 185 |
| An IN list of four parameters for a shard with at most four keys, which can also be combined | Shards, `in_list`, alternating | 331, 338, 300 | 323, 292, 289 |
| Fragments are sent as slices, and a receiver copies only the bytes that complete a frame | Agent + proxies, `page_wide_rows`, warm, not alternated | 622 + 642; 590 + 715; 547 + 647 | 475 + 610; 492 + 639; 481 + 562 |
| Reverted: each agent loop first sends 14 rows of a wide page instead of 20 (`1f82692f`) | The same | 492 + 568; 455 + 566; 495 + 568 | 577 + 674; 423 + 623; 445 + 584 |
| Not built: each shard's backends on one CPU, set by a script | `in_list`, a second, alternating | 8,192; 8,189 | 7,335; 7,401 |

The fourth was expected to save a quarter of the bytes. Probably the refills of a few hot merchants took that back. The fifth tested the guess that scatters
leave 40% of the CPUs idle because woken backends queue on one of them. The idle share did not fall, and its cause is still unknown.

## Against the first release

Four alternating rounds of `635fd07` and `1f82692f`, beside builds and tests on the same cores. The first rounds of wide rows fill the cache.

| Shape | `635fd07`, a second | `1f82692f` | Agent + proxies in the last round |
|---|---|---|---|
| `key_lookup_1` | 3,693; 4,220; 2,940; 2,519 | 3,429; 3,956; 2,821; 3,318 | Both poll |
| `page` | 29,901; 29,812; 32,789; 31,516 | 32,075; 37,931; 23,887; 34,028 | 26 + 38, now 45 + 48 |
| `page_wide_rows` | 1,249; 2,650; 3,165; 3,428 | 1,771; 2,516; 1,936; 3,190 | 264 + 431, now 508 + 566 |

The third round had 10% steal time for the newer build. The rates are otherwise close, but a page costs 40 to 55% more CPU time. Each of the two
[agent loops](agent-event-loops.md) gets a message and returns 20 rows, where one loop did.

## Causes of the remaining gaps

One run each. The last column is the ratio of CPU times, which is the best ratio of rates if both systems use all cores. Kiloshard used 4.4 to 6.7 of the 8, and 3.5 for wide rows.

| Shape | Proxies | Agent | Shards | One PostgreSQL | Ratio |
|---|--:|--:|--:|--:|--:|
| `order_number_lookup` | 50 | 84 | 194 | 63 | 0.19 |
| `order_number_update` | 403 | 428 | 1,027 | 240 | 0.13 |
| `reference_update` | 239 | 249 | 939 | 149 | 0.10 |
| `in_list` | 134 | 131 | 310 | 184 | 0.32 |
| `page_long_tail` | 34 | 78 | 39 | 51 | 0.34 |
| `page_date_range` | 29 | 34 | 18 | 46 | 0.57 |
| `merchant_left_join` | 61 | 76 | 148 | 146 | 0.51 |
| `reference_left_join` | 104 | 107 | 258 | 247 | 0.53 |
| `page_wide_rows` | 566 | 508 | 15 | 741, in an earlier run | 0.68 |
| `duplicate_insert` | 17 | 19 | 35 | 54 | 0.76 |
| `key_lookup` | 17 | 17 | 32 | 52 | 0.79 |

| Shape | Roofline |
|---|---|
| `order_number_lookup` | 16 B-tree descents take 41% of the shards' time, or 80 µs, which exceeds PostgreSQL's whole statement. A free proxy and agent would reach 0.32. A [unique key](global-unique-keys.md) avoids the scatter |
| `order_number_update` | Two such scatters, which [exactness needs](plan-tree.md#a-write-without-a-routing-key), and an unshared commit, in five round trips. The shards alone allow 0.23 |
| `reference_update` | 16 updates and a share of a commit on 16 shards. The shards alone allow 0.16 |
| `in_list` | 20 keys fall on 11.6 shards, at 27 µs in the shard and 23 for the messages each. The shards alone allow 0.59 |
| `page_long_tail`, `page_date_range` | A miss is a scatter of about 330 µs, so the cost follows the hit rate. With a colder cache, the long tail took 329 µs. A [global index](global-index.md) avoids the scatter |
| The two joins | One scatter, and then one statement on its rows |
| `page_wide_rows` | Two loops send 320 KB each for a page of 320 KB. Copies and socket calls take 74% of the proxies' time, and their two event loops allow 3,500 pages a second |
| `duplicate_insert`, `key_lookup` | Two proxy loops and two agent loops allow 105,000 to 120,000 a second, however many cores are idle |
| `key_lookup_1` | A backend on one of 16 shards takes 106 µs, against 67 for PostgreSQL's only one. With two more hops, the latency is 240 µs against 127 |
