# Plan cache and inlined literals

## Problem

A statement is described by a shard before it first runs, and agents prepare it on their backends. A
client that inlines its literals, as Django and pgbench's simple mode do, never repeats a text. Each of its
statements would pay for analysis, a describe round trip, and a parse and plan in PostgreSQL.

## Design

The cache key is the text, the declared parameter types, the search path and the catalog. A prepared
statement therefore costs one hash lookup and no lexing. A statement without parameters is parsed, its
literals become parameters, and the template goes through the same cache.

Replacing literals by a rule over tokens would save the parse (lexing and parsing together take about 8 µs,
see [sql-parser](sql-parser.md)). It was not built, because tokens do not show where a parameter changes
the meaning:

- `SELECT a + 1 … GROUP BY a + 1` is invalid with `$1` and `$2`, and `ORDER BY 1` is an ordinal.
- `'x' IS NULL` and `concat('x')` leave a parameter without a type.
- `interval '1' day` passes its field to the input function.

Trying the template and falling back on an error is no remedy: the error aborts the client's transaction.
So only WHERE, SET, VALUES and OFFSET of the top level are templated, and never function arguments. A
number gets the type that PostgreSQL gives its literal. LIMIT stays a literal, because a generic plan needs
its value.

## Measurement

CPU µs per statement for a 20-row buyer page through `pgbench -M simple`: 8 clients, 8 shards, 2 million
orders, 100,000 buyers chosen uniformly, 20 s of warm-up and 10 s measured. The two builds alternated and
differed only in the templating. The host was heavily overloaded (load average 78 to 140 on 32 cores) and
JIT compilation was probably unfinished, so only the direction and the shard column are dependable.

| Run | Proxy | Agent | Shard |
|---|--:|--:|--:|
| Without templates | 453, 810, 376 | 970, 1,253, 958 | 449, 442, 372 |
| With templates | 199, 167, 161 | 630, 190, 239 | 161, 140, 143 |

## Costs

- An invalid literal is reported when it is bound, with the same SQLSTATE but without a position.
- Literals in subqueries, join conditions and function arguments gave one cache entry for each value. A [later change](literal-patterns.md) replaces those that vary, and saves the parse.
- Caching froze `'now'::timestamptz` and `date 'today'` outside the templated clauses, because PostgreSQL
  converts them when it parses. Such a literal now gets a comment with the transaction's time, so each
  statement that has one is planned afresh.
- A cache miss describes the statement, which takes table locks. Done on another backend, it waited forever
  for the transaction's own lock on a reference table. Once a transaction has written on the describing
  shard, its statements are described inside it.
