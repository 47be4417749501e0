# PostgreSQL's regression SQL as a differential test

## Method

173 files of PostgreSQL 15.18's suite ran statement by statement on 3 shards and on one PostgreSQL 15.18. The harness is not in the repository. It leaves out EXPLAIN,
roles and the files that need a superuser or C functions, makes temporary tables permanent, and turns CREATE TABLE AS into two statements. It shards each table by its first integer,
text or uuid column that an earlier run did not see NULL or changed: 1,662 tables. A statement that the cluster refuses is rolled back on the
other server, so both keep the same state. Rows, names, types, tags and SQLSTATEs are compared.

Use the suite of the installed minor version. The branch's newest files test later fixes: they crashed the reference server, and showed its wrong answers as ours.

## Result

| Outcome | Statements |
|---|--:|
| The same | 29,530 |
| Valid, but refused | 1,876 |
| A NULL shard key | 29 |
| Different | 214 |

The differences were classified by file and by reading them, not by a second oracle.

| Difference | Statements | Verdict |
|---|--:|---|
| Row order that SQL leaves open: ties, window frames, LIMIT and FETCH without ORDER BY, `array_agg` | 123 | Correct |
| Both fail, with different SQLSTATEs | 17 | Correct. Most are psql variables that the harness does not expand |
| Global IDs in `bigserial`; sequence values that a failed INSERT has drawn | 16 | As specified |
| OIDs, transaction IDs, sizes and server settings | 15 | Correct |
| A refused PREPARE that the harness cannot roll back; an aggregate that depends on a parallel plan | 3 | Not the cluster's |
| A failed concurrent index build leaves no invalid index; DROP INDEX CONCURRENTLY accepts a partitioned index | 25 | Left, documented |
| A view's whole row has the type `record`, with the same text | 4 | Left, documented |
| COPY FREEZE succeeds where PostgreSQL rejects it | 4 | Left: the release documents the option as ignored |
| An unknown `plpgsql.` setting is rejected even before the language is loaded | 3 | Deliberate |
| A division by zero at DECLARE, or in a WHERE that PostgreSQL skips | 2 | Left, documented |
| RESET of a superuser's setting succeeds, without effect | 2 | Left |

No query returned wrong rows from the same data. The release's count (64 wrong and 1,387 refused in 22,165) came from another harness. Earlier runs of this one found
the faults with `BEGIN ATOMIC`, triggers on views and `plpgsql.` settings that [functions-and-triggers.md](functions-and-triggers.md) lists.

The most frequent refusals are writes through a view (258), unsupported syntax (163), inheritance (132), rules (122), statement triggers (107), `ctid` and `tableoid` (96) and changes of a shard key (91).
