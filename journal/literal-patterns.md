# Literal SQL without parsing

All figures are closed loops of 32 connections on 4 shards and 6 CPUs, which the clients shared, on a busy host.

## Problem

TPC-C sends literal SQL, and one proxy loop was its limit: it ran 78% of the time and waited for its CPU for the rest. Although every
statement had a [cached template](plan-cache.md), the loop tokenized it twice and parsed it once, which took 30% of the profile.

A literal outside the top level's WHERE, SET and VALUES was worse. Each value meant a new plan, a Describe and a Parse on a backend:

| Statement, with a random ID | Prepared | Literal | One PostgreSQL, literal |
|---|--:|--:|--:|
| `SELECT count(*) FROM (SELECT … WHERE id = 5 LIMIT 5) subquery` | 76,273/s | 7,687 | 73,379 |
| `SELECT … WHERE id = 5 AND upper(pad) <> upper('x5')` | | 8,552 | 72,855 |

ORMs send both forms.

## Matching a text

| Option | Verdict |
|---|---|
| Replace literals by a rule over tokens | Rejected earlier: tokens do not show where a parameter changes the meaning |
| Cache the parser's decisions under a key of the tokens | Still tokenizes, which was a third of the cost |
| **Keep the parsed text, and compare a new one with it outside the replaced literals** | Chosen, as `LiteralPattern` |

The parser still decides which literals are replaced. The hash that finds the candidates ignores digits and quotes, and need not be
lexically right, because the comparison is exact. A number must keep its type and its sign: `a -5` and `a --5` differ by a comment.
`LiteralPatternTest` compares thousands of matches with the parser's result. Texts without such literals, as `BEGIN` or an unnamed
statement with parameters, use the same cache.

The two variants alternated in one running cluster, for 4 s each:

| TPC-C | Transactions/s | Proxy, CPU µs per transaction |
|---|---|---|
| Parsing | 467 (still compiling), 678, 706 | 1,607, 1,160, 1,102 |
| Matching | 852, 995, 1,031 | 770, 657, 636 |

## Nested literals

| Option | Verdict |
|---|---|
| Always replace them | Not built. Most are constants, such as `status = 'open'`, that select a partial index or a better plan. The plans of all reports would change too |
| Replace them if the result runs on one shard | Not built. It plans the other statements twice, and leaves them slow |
| **Replace those that are seen to vary** | Chosen. Eight earlier texts must match the widest template. A statement that repeats exactly keeps its plan |

Such a template can be invalid, as when `count(DISTINCT x ORDER BY x)` gets two parameters for one literal. It is therefore described under a savepoint
if the transaction has written, and an error selects the client's text. Only listed functions are entered, since the proxy interprets the arguments of others.

The two statements above now reach 57,800 to 67,400 and 59,100 to 63,700 a second, in two runs each.

A comparison of 120 statement shapes with one PostgreSQL found three forms whose result changed from the ninth execution on. They now keep their literals:

| Form | With a parameter |
|---|---|
| `ARRAY['5']::interval day[]` | Five seconds, truncated to zero days |
| `coalesce(5, 1 / 0)`, or such a CASE | `22012`, because a generic plan computes the constants of every branch |
| `array_append` to an array of a domain | `23514`, even if no row matches |

## Still planned for each value

- Literals in a select list, HAVING, LIMIT, a FULL JOIN's condition, a write inside WITH, or a function that is not listed.
- Texts of 8 kB or more with nested literals.
- A leading comment that differs in each execution, such as a trace ID. A trailing one costs only the parsing.
