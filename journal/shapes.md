# Single statement shapes

Medians of three alternating rounds of 2 s at `241affa8`: pgbench against 16 shards and one PostgreSQL, which share 10 cores, with 2 million orders and 64 connections unless the name has
a count. Fault tests ran on the host's other cores, and the last column is the highest steal time of a row. No shape had an error.

The geometric mean is 0.39 of one PostgreSQL, against a target of 0.6. Single rounds gave 0.13 for `635fd07`, on 25 shapes, and 0.32 for `b5f1a706`. Without `page_join_grouped` it is 0.30.
10 shapes are below their floor of 0.25. The [causes](#causes-of-the-remaining-gaps) are below, and in [commit-cpu](commit-cpu.md) for transactions. The schema declares no global index or key.

| Shape | Kiloshard, per second | One PostgreSQL | Ratio | Range | Steal, % |
|---|--:|--:|--:|---|--:|
| `key_lookup_1` | 2,412 | 7,282 | 0.33 | 0.32 to 0.43 | 3 |
| `key_lookup` | 50,791 | 180,062 | 0.28 | 0.28 to 0.29 | 13 |
| `key_lookup_with_scan` | 31,148 | 180,438 | 0.17 | 0.14 to 0.18 | 8 |
| `key_lookup_with_top_n` | 51,119 | 192,087 | 0.27 | 0.20 to 0.28 | 6 |
| `order_number_lookup` | 16,578 | 178,893 | 0.09 | 0.06 to 0.12 | 15 |
| `in_list` | 9,010 | 43,612 | 0.21 | 0.20 to 0.21 | 7 |
| `pipeline_select` | 8,587 | 23,687 | 0.36 | 0.24 to 0.43 | 13 |
| `page` | 43,865 | 86,197 | 0.51 | 0.40 to 0.54 | 2 |
| `page_long_tail` | 26,072 | 133,635 | 0.20 | 0.19 to 0.22 | 20 |
| `page_date_range` | 18,612 | 95,600 | 0.19 | 0.15 to 0.33 | 18 |
| `page_status` | 33,766 | 25,884 | 1.30 | 0.64 to 1.51 | 11 |
| `page_wide_rows` | 1,606 | 9,418 | 0.17 | 0.15 to 0.27 | 18 |
| `page_with_updates` | 41,449 | 70,995 | 0.58 | 0.53 to 0.60 | 7 |
| `page_join` | 5,593 | 12,578 | 0.44 | 0.40 to 0.55 | 7 |
| `page_join_grouped` | 4,964 | 13 | 394.55 | 325.90 to 394.55 | 3 |
| `merchant_left_join` | 12,537 | 47,656 | 0.26 | 0.15 to 0.26 | 18 |
| `reference_left_join` | 7,231 | 33,726 | 0.21 | 0.21 to 0.22 | 11 |
| `duplicate_insert` | 64,313 | 234,154 | 0.27 | 0.24 to 0.30 | 11 |
| `order_number_update` | 3,746 | 21,475 | 0.17 | 0.12 to 0.18 | 18 |
| `reference_update` | 1,622 | 12,818 | 0.13 | 0.10 to 0.14 | 36 |
| `transfer` | 6,020 | 22,123 | 0.27 | 0.22 to 0.30 | 8 |
| `tpcb` | 2,477 | 10,212 | 0.24 | 0.18 to 0.31 | 20 |
| `checkout_one_shard` | 2,965 | 5,695 | 0.52 | 0.43 to 0.74 | 29 |
| `checkout` | 1,857 | 5,638 | 0.33 | 0.30 to 0.37 | 15 |
| `flash_sale_50` | 863 | 1,321 | 0.65 | 0.46 to 0.65 | 23 |
| `flash_sale_500` | 538 | 784 | 0.69 | 0.45 to 1.00 | 26 |
| `multi_row_insert` | 1,164 | 5,306 | 0.22 | 0.20 to 0.28 | 30 |
| `pipeline_insert` | 2,181 | 3,518 | 0.62 | 0.48 to 0.62 | 21 |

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
