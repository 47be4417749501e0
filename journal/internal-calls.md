# Privileged calls on a client's backend

## Problem

A decision row, a commit mark and a catalog change must commit inside the client's transaction, so
they run on a backend with the client's role and settings. The first release passed a secret token to
`SECURITY DEFINER` functions. A `read_only` user got it with `SET log_parameter_max_length_on_error = -1`
and any DDL that failed: the error's context lists the parameters. `mark_commit` and
`record_import_batch` had no guard at all, and an import's ID is visible in `pg_stat_activity`.

## Options

| Option | Verdict |
|---|---|
| Refuse that one setting | `debug_print_plan`, `log_statement` with `client_min_messages`, and each new server version are further channels |
| Log in as superuser and `SET SESSION AUTHORIZATION` | Any SQL that a proxy fails to inspect can reset it and is then superuser |
| An HMAC over the arguments | A disclosed HMAC of an aborted transaction's decision can be replayed. Binding it to the transaction ID costs a round trip |
| The fast-path `FunctionCall` message, during which `current_query()` is null | It is also null in a deferred trigger that runs at Sync |
| **Check the text of the top-level statement** | Chosen. There is nothing to disclose |

`current_query()` is the text that the agent sent, whatever functions, triggers or defaults run below
it. An internal call starts with a reserved comment, which the lexer refuses in client SQL. The
decision no longer hashes a token or reads `kiloshard.shard`.

Two details came from reading PostgreSQL's source and not from a failure:

- A function could `DEALLOCATE` one of the agent's statements and `PREPARE` its own under that name.
  While it runs, `current_query()` is the source text of that `PREPARE`, which the function chooses.
  Such a text needs a semicolon after the reserved prefix, so the check refuses semicolons.
- The client controls `search_path`. `… FROM read_ddl_log() WHERE version > $1` would run a client's
  `>` operator inside an internal statement. Internal calls are now bare calls.

## The review of the grants

No client role has a privilege on any table or sequence of the schema. `record_import_batch` and
`pg_logical_emit_message`, which marks a cutover, are revoked from `PUBLIC`. `is_current_epoch` and
`read_ownership_state` stay callable, since they only read. `SecureClusterTest` takes the list of
functions from `pg_proc`, so an unguarded new one fails it.

## YAML aliases

Jackson's YAML parser returns an alias's name as the value. SnakeYAML's own `load` resolves aliases,
but types each scalar, so that the password `012345` becomes 5349. `YamlFile` composes the nodes with
SnakeYAML, copies them under a size limit, and lets Jackson bind the resulting text. `password: !a b`
was a sibling, a tag followed by the password `b`, and is now refused.
