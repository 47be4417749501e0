# Single statement shapes

Medians of three alternating rounds of 2 s at `a7f66c2c`: pgbench against 16 shards and one PostgreSQL, which share 10 cores, with 2 million orders and 64 connections unless the name has
a count. Builds and tests ran on the same cores, most of all during the first three rows. No shape had an error. The last column is an earlier run with more steal time, so it is no
side-by-side comparison.

The geometric mean is 0.45 of one PostgreSQL, against a target of 0.6, and 0.35 without `page_join_grouped`. It was 0.39 and 0.30 at `241affa8`. Single rounds gave 0.13 for `635fd07`, on 25 shapes, and 0.32 for `b5f1a706`.
6 shapes are below their floor of 0.25. The [causes](#shapes-below-the-floor) are below. The schema declares no global index or key.

| Shape | Kiloshard, per second | One PostgreSQL | Ratio | Range | Highest steal, % | Ratio at `241affa8` |
|---|--:|--:|--:|---|--:|--:|
| `key_lookup_1` | 2,438 | 8,997 | 0.271 | 0.180 to 0.443 | 4 | 0.33 |
| `key_lookup` | 35,613 | 96,612 | 0.369 | 0.276 to 0.443 | 7 | 0.28 |
| `key_lookup_with_scan` | 25,702 | 142,126 | 0.181 | 0.122 to 0.241 | 0 | 0.17 |
| `key_lookup_with_top_n` | 39,454 | 139,920 | 0.282 | 0.282 to 0.326 | 11 | 0.27 |
| `order_number_lookup` | 20,931 | 191,372 | 0.109 | 0.106 to 0.114 | 3 | 0.09 |
| `in_list` | 12,800 | 51,812 | 0.247 | 0.231 to 0.259 | 1 | 0.21 |
| `pipeline_select` | 10,400 | 25,580 | 0.407 | 0.362 to 0.413 | 4 | 0.36 |
| `page` | 42,332 | 77,413 | 0.547 | 0.482 to 0.673 | 6 | 0.51 |
| `page_long_tail` | 36,931 | 166,611 | 0.222 | 0.177 to 0.253 | 14 | 0.20 |
| `page_date_range` | 41,215 | 127,899 | 0.322 | 0.258 to 0.322 | 13 | 0.19 |
| `page_status` | 45,269 | 28,563 | 1.585 | 1.546 to 1.734 | 5 | 1.30 |
| `page_wide_rows` | 3,842 | 12,407 | 0.310 | 0.301 to 0.334 | 1 | 0.17 |
| `page_with_updates` | 54,592 | 84,989 | 0.642 | 0.605 to 0.800 | 1 | 0.58 |
| `page_join` | 8,306 | 15,393 | 0.540 | 0.475 to 0.634 | 1 | 0.44 |
| `page_join_grouped` | 6,792 | 15 | 463.739 | 454.782 to 504.435 | 0 | 394.55 |
| `merchant_left_join` | 18,654 | 50,266 | 0.371 | 0.330 to 0.374 | 1 | 0.26 |
| `reference_left_join` | 41,501 | 45,377 | 0.915 | 0.875 to 0.943 | 0 | 0.21 |
| `duplicate_insert` | 64,249 | 236,152 | 0.272 | 0.255 to 0.278 | 10 | 0.27 |
| `order_number_update` | 6,861 | 39,153 | 0.175 | 0.169 to 0.897 | 12 | 0.17 |
| `reference_update` | 4,129 | 44,207 | 0.093 | 0.089 to 0.107 | 1 | 0.13 |
| `transfer` | 5,956 | 23,668 | 0.252 | 0.241 to 0.274 | 3 | 0.27 |
| `tpcb` | 3,388 | 14,428 | 0.235 | 0.226 to 0.237 | 3 | 0.24 |
| `checkout_one_shard` | 5,861 | 10,230 | 0.573 | 0.478 to 0.816 | 5 | 0.52 |
| `checkout` | 2,488 | 9,262 | 0.269 | 0.257 to 0.280 | 1 | 0.33 |
| `flash_sale_50` | 1,466 | 3,465 | 0.423 | 0.366 to 0.480 | 2 | 0.65 |
| `flash_sale_500` | 1,368 | 1,620 | 0.844 | 0.741 to 0.930 | 3 | 0.69 |
| `multi_row_insert` | 3,848 | 10,052 | 0.383 | 0.383 to 0.445 | 12 | 0.22 |
| `pipeline_insert` | 2,615 | 4,299 | 0.608 | 0.391 to 0.622 | 16 | 0.62 |

## Shapes below the floor

CPU µs for each operation, one run each.

| Shape | Proxies | Agent | Shards | One PostgreSQL | Cause |
|---|--:|--:|--:|--:|---|
| `order_number_lookup` | 44 | 86 | 170 | 46 | 16 index probes |
| `order_number_update` | 136 | 267 | 632 | 230 | The same, and an unshared commit |
| `key_lookup_with_scan` | 48 | 37 | 199 | 51 | The report runs on 16 backends instead of 3. A lookup alone costs the shards 41 |
| `page_long_tail` | 52 | 99 | 140 | 53 | Each first request for one of 199,000 merchants is a scatter |
| `tpcb` | 339 | 460 | 1,829 | 610 | Three transactions and [their commits](commit-cpu.md) |
| `in_list` | 109 | 118 | 224 | 193 | 11.6 shard calls |

In `key_lookup` and `page`, the four event loops were 73 to 88% busy while 3 or 4 cores idled. Sending to the client takes 40% of a proxy's loop in `key_lookup`, and sending to backends 25% of the
agent's. The rest of both profiles is flat. Five combinations of loop counts differed by less than the noise, so the defaults stay.

## With a global key and index

Operations a second, and in parentheses the CPU µs of all roles; two runs of 2 s, alternating between the shard counts. "Declared" adds a unique index on `order_number` and a covering global index on the merchant. It
ran later, on a quieter host, and PostgreSQL after that.

| Shape | 4 shards | 16 shards | Declared, 4 shards | Declared, 16 shards | One PostgreSQL |
|---|---|---|---|---|---|
| `order_number_lookup` | 14,753 (128); 16,375 (127) | 11,193 (300); 9,052 (319) | 48,244 (110); 49,918 (107) | 45,616 (166); 51,437 (149) | 205,217 (46) |
| `order_number_update` | 3,955 (1189); 6,145 (849) | 4,772 (1033); 4,988 (1035) | 15,502 (368); 16,122 (344) | 15,957 (520); 16,942 (479) | 28,644 (230) |
| `page_long_tail` | 14,294 (175); 17,531 (150) | 6,722 (400); 11,981 (291) | 71,623 (75); 63,416 (81) | 65,690 (112); 55,810 (124) | 179,516 (53) |
| `page_date_range` | 21,991 (123); 41,909 (88) | 21,761 (167); 25,671 (132) | 35,822 (139); 44,873 (120) | 48,044 (144); 49,019 (146) | 124,809 (76) |
| `merchant_left_join` | 8,562 (419); 11,349 (250) | 7,630 (442); 9,231 (363) | 32,008 (163); 24,190 (185) | 30,078 (253); 25,804 (263) | 46,826 (203) |

With the declarations, the rate no longer falls with the shard count. The CPU time still rises by up to 60%, probably because 64 clients make smaller batches on more shards; that was not profiled.

## Changes to the plans

`e7f40757` and `a7f66c2c` in two clusters, three alternating runs of 2 s, CPU µs. The builds differ in all these changes and in other work, so each row names the shape and role that it affects most.

| Change | Measure | Before | After |
|---|---|---|---|
| An unsorted read of one merchant gets an index's order, and so uses the page cache or a global index | Shards, `reference_left_join` | 336, 347, 295 | 104, 88, 84 |
| The same, with mostly uncached merchants | Shards, `merchant_left_join` | 225, 212, 226 | 205, 174, 165 |
| A located write [skips its second scatter](plan-tree.md#a-write-without-a-routing-key) | Shards, `order_number_update` | 1157, 1228, 1174 | 763, 772, 755 |
| The same | Agent, `order_number_update` | 561, 551, 494 | 339, 338, 325 |
| A pruned key list runs without the bucket filter, which had kept it from being combined. The rate did not rise | Shards, `in_list` | 298, 316, 309 | 238, 253, 258 |
| A cached first page is a view instead of a copy | Agent, `page_wide_rows` | 558, 507, 476 | 425, 370, 427 |
| Shared reference writes are sorted by key. Deadlocks were the wrong guess for the low rate, which did not rise | Shards, `reference_update` | 921, 916, 986 | 853, 907, 940 |

The first change gained little at first. After one result of 96 rows or more, all concurrent executions scattered, and about 3% of the merchants have that many (calculated). The limit is now 384 rows, and a counter decides.

## Earlier changes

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

One run each, before the changes to the plans. The last column is the ratio of CPU times, which is the best ratio of rates if both systems use all cores. Kiloshard used 4.4 to 6.7 of the 8, and 3.5 for wide rows.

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
