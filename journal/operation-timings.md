# COPY, long statements and the command line

All runs are on 16 shared cores with a load average of 37 to 80, so only large differences count.

## COPY

psql's `\copy` against 4 shards and one plain PostgreSQL 15. Narrow is 2 million rows of 3 columns,
wide is 200,000 rows of 22. Seconds, as the range of three alternating runs:

| | Out, before | Out, after | Out, PostgreSQL | In, before | In, after | In, PostgreSQL |
|---|--:|--:|--:|--:|--:|--:|
| Narrow text | 1.78-2.39 | 1.15-1.94 | 1.07-1.38 | 2.56-4.07 | 3.40-4.14 | 3.46-3.78 |
| Narrow CSV | 1.21-1.47 | 1.03-1.33 | 1.00-1.23 | 2.39-3.23 | 2.65-2.96 | 3.47-4.02 |
| Narrow binary | 0.94-1.29 | 0.68-0.92 | 0.77-0.95 | 2.40-2.77 | 2.13-3.25 | 2.84-2.91 |
| Wide text | 1.41-1.80 | 0.87-0.96 | 0.96-1.10 | 2.03-2.55 | 2.23-2.73 | 2.06-2.58 |
| Wide CSV | 1.63-1.86 | 1.38-1.87 | 0.98-1.30 | 1.80-2.58 | 1.91-2.91 | 2.41-2.78 |
| Wide binary | 1.04-1.37 | 0.71-0.97 | 0.91-0.97 | 1.52-1.92 | 1.62-1.90 | 1.50-1.58 |

COPY TO was the worst gap: it copied each value out of its row and wrote it byte by byte. It now
encodes in place and skips ordinary bytes eight at a time; the two were not timed apart. Wide CSV
gains little, as every text value there is quoted, which still goes byte by byte. COPY FROM got the same
scan, but also line counting and the search for `'now'`, and is level or slightly slower.

## Long statements

The longest wait of another session on the same event loop, in five consecutive runs (not alternating):

| Statement | Planned on the loop | Planned on a virtual thread |
|---|--:|--:|
| INSERT of 40,000 rows | 335-1,207 ms | 91-216 ms |
| IN list of 150,000 keys | 331-474 ms | 50-68 ms |

Routing the rows and rendering each shard's text remain on the loop.

## Command line

With 4 shards, `up` on existing data took 10.6 s and `down` 3.4 s. `status` used 2.3-2.5 s of CPU.
With a class data archive, which its first run writes beside the jars, it uses 1.7-1.8 s.
