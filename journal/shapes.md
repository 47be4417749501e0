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
