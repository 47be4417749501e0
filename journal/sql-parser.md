# SQL parser

## Problem

The proxy rewrites statements by splicing the client's text, so it needs the exact start and end of
every clause and expression. It parses on an event loop, and a client that inlines its literals makes
it parse every statement. Parsing must therefore be cheap, linear in the text, and bounded in depth.

The first design was JSqlParser behind our own lexer, with a converter from its tree to the statement
model. The alternative was a recursive-descent parser from our tokens straight to the model.

## Measurements

Acceptance: 7,734 SELECT, INSERT, UPDATE and DELETE statements from 33 files of PostgreSQL's regression
suite (commit c06fff6daf3). The corpus includes deliberate syntax errors and syntax newer than
PostgreSQL 18, so 100% is not the goal. `strings.sql` was left out, because its deliberately malformed
escapes stop our statement splitter.

Time: one thread on a shared 32-core host, JDK 25, the two parsers alternating, three runs after one
warm-up. Ours includes lexing. JSqlParser ran with complex parsing off, and without the converter.

| | Recursive descent | JSqlParser 5.4 |
|---|--:|--:|
| Accepted | 7,535 (97.4%) | 7,360 (95.2%) |
| Keyset page query, 167 characters, µs | 8.1, 8.3, 6.9 | 97, 115, 118 |
| INSERT of 1,000 rows, µs | 619, 640, 841 | 22,459, 23,133, 22,515 |

Our 199 rejections are mostly SEARCH and CYCLE (33), IGNORE NULLS (35), subscripts and fields in an
INSERT's column list (about 50), ON CONFLICT DO SELECT (31) and `USING (…) AS alias` (about 19). Name
resolution ran on every accepted statement without an internal error.

Spans were not compared: every node of our model has one by construction.

## Decision

Recursive descent. It is 12 to 37 times faster and accepts more. A 1,000-row INSERT would have stopped
an event loop for 23 ms, which is the whole p99 budget. It also replaces the converter, which would have
had to inspect every optional field of a multi-dialect tree to be sure that it ignored nothing. Here a
token that no rule consumes is an error.

What keeps it small:

- It does not validate. A shard describes every statement before it runs. When our parser fails, the
  shard is asked too: its error is passed on, and if it has none the client gets 0A000.
- Operators that planning does not distinguish are one generic node.
- A chain of operators of equal precedence is one node, so 20,000 ORs have depth 1. Depth is limited to
  200, which bounds the stack of every later traversal.
- `((SELECT …) …` can start a query or an expression. Backtracking there is exponential in the nesting.
  A table of matching parentheses, built in one pass, decides it by the token after the inner group.
