# Migrating the shards' bookkeeping

## Problem

An agent refused every bookkeeping version but its own, so no release could change a table or a
function in the schema `kiloshard` without an export and a reload.

## Options

| Option | Verdict |
|---|---|
| Flyway or Liquibase | They bring their own history table and lock, while released shards already have `format_version`. What remains to run is a list of scripts in one transaction |
| Only numbered scripts | A function's current text would be spread over several versions |
| One script for new shards and others for old ones | The two drift apart |
| **Numbered scripts for tables, and function scripts that run after every migration** | Chosen. A new shard takes the same path from version 2 |

The agent migrates when it activates a shard, after it has terminated its predecessor's backends. No
command and no order among shards is needed, and standbys receive the change in the WAL.

## What constrains a migration

Prepared transactions are resolved only once their shard is served, and keep their locks until then.
A prepared schema change of the first release has read `kiloshard.shard`, so even
`ALTER TABLE … DROP COLUMN token_hash` could wait forever. The column stays, empty.

## The test

A copy of the data directories would be tied to one PostgreSQL version and weigh 80 MB. Building the
old commit in the test needs the Git history and a second build. The fixture is 130 kB of `pg_dump`
output and ZooKeeper records from a cluster of 635fd07, killed with two prepared transactions and a
partial move.

Its first run failed although all other tests passed. One script generated its wrappers from the
functions named `pg_advisory_xact_lock*`, and on an existing shard it also found its own wrappers.
