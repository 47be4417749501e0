# OFFSET paging and the streamed merge

## Problem

The naive plan sends `LIMIT offset + limit` to every shard: 6.4 million rows for page 5,000 over 64
shards. `PagingTest` reproduces that plan at a small size.

## Options

Only the second and the last were built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Every shard skips offset / shards rows | Wrong under any skew |
| Stream the merge and discard rows | Exact, but transfers at least the 100,000 rows before the page's end. Kept as the fallback |
| Rank search under one snapshot per shard | The first plan. It pins 64 backends for several round trips, cannot see the transaction's own writes, and must restart when a bucket moves |
| **Rank search as a hint, with a last round that proves itself** | Chosen |

The last round reads one window per shard, with one statement each. The page is exact if each window
that skipped rows starts at or before the page's first row, and no full window ends before its last.
That needs nothing from the earlier rounds, so they need no snapshot. Positions are row counts, not
keys, which leaves no special case for ties, NULLs or mixed directions. The price is that each round
skips the same index entries again.

A short window is replaced, never extended, so it always comes from one snapshot. The same code gives
shallow pages their small first fetch and refill.

## Measurements

Page 5,000 on 64 in-memory shards (`ScatterPlanTest`, deterministic):

| Placement | Rows and keys | Statements |
|---|--:|--:|
| Uniform | 3,870 | 200 |
| 90% on one shard | 5,663 | 256 |
| One key range per shard | 6,202 | 254 |

On 64 real shards with 6.4 million orders of one merchant (`bench deep-page --explain`), it took 3,904
rows and keys in 201 statements. The median was 72 ms (48 to 181), on 32 cores with a load average
above 110 from other work, so that time is only an upper bound.

Dropping the snapshot has a cost under extreme write rates. With 13,900 inserts/s at the head of that
same listing, 30 runs transferred between 4,177 and 21,500 rows and keys, most of them about 9,300:
the rows shift between rounds, and the last round is repeated. None fell back to streaming.

## Parallel fetches in a stream

The first stream fetched a batch only from the shard that had run out, so one shard worked at a time.
Reading ahead in the background would leave fetches in flight while the session runs other statements
in the same transaction. Instead, when one shard runs out, all shards without a spare batch are
fetched together.

COPY of 4 million sorted rows from 64 shards, alternating, with a cold proxy on the same busy host:

| Fetches | Seconds |
|---|---|
| One shard at a time | 32.9, 37.1, 35.6 |
| Together | 21.6, 14.6, 21.4 |

## Estimated positions

Sampling skips the same rows as the last round, and beside writes both rounds need an exported cut. Hash placement gives a shard about m = offset ÷ shards of the skipped rows,
so the first round now reads windows from m − 3√m to m + 3√m, if they hold no more rows than a search. A prototype gained 22% ±5 on a listing mix with evenly placed rows, on 8 shards.

**That assumption fails for the main job.** Its buyers are Zipf-distributed, so the shards' parts of one merchant's rows differ by more than chance. On 8 shards, every tried estimate from OFFSET 1,200 on was wrong.
With 8 sampled pages after each failure, pages at OFFSET 600 to 5,000 of the largest merchant fell from 806, 785 and 839 a second to 668, 727 and 744.
That number now grows fourfold with each failure, up to 512. `ScatterPlanTest` counts 3 wrong estimates in 200 such pages instead of 22; the rate was not timed again. Remembering each shard's share would not help, since it differs by merchant.

A new listing also has no read-ahead while under a quarter of its statement's requests find a listing. That showed no clear gain on `filtered_merchant_page`: 18,749, 23,767 and 25,737 ops/s before, and 23,701, 24,148 and 34,061 after, as the host became quieter.
A margin of 1.5 standard deviations for the first fetch was not adopted: on 64 shards, about a fifth of the misses would need a second round (calculated).
