# Backups at full size

## Problem

The [first design](backups.md) was measured with 1 million orders. At 17 to 24 MB/s of WAL on each of 64 shards, reading the code showed four limits:

- The leading controller would copy 1.1 to 1.5 GB/s. Its outage lost every slot after 6 to 8 minutes, and a change of leader cancelled all base backups.
- Each shard added up to a million files a day to one directory.
- A restore copied all WAL since the base backup into `pg_wal` first: 1.5 to 2 TB for each shard and day.
- Nothing took new base backups or deleted old ones.

## Archiving on each host

| Option | Verdict |
|---|---|
| `archive_command` | Still needs a segment switch for each point |
| Agents copy on their own timers, and the controller only waits | A copy can pass the point or publish a later base backup first, so the point's position would have to be searched for |
| Agents also pause commits and create the points | Adds a hop and the agents' garbage collections to the pause |
| **The controller keeps its rounds, and calls the agents to copy** | Chosen. An agent that gets no call for two intervals and 3 s copies by itself |

One session used to check the disk, create the point and copy it. There are two now, so the controller passes its server's start time, and the agent refuses a point of another start.
The agent's session ends with its epoch, which replaces the controller's questions about the disk. The controller checks that it sees each base backup, since a directory
that is not shared would give points without files. A deposed primary's agent can write only WAL that a standby has, because each copy ends at a committed record.

A point now needs every agent, where a checked server used to suffice. A shard without its agent takes no writes, but the other shards' commits of that time get no point until it is back.

New segments go to a subdirectory for each 4 GB. A file that is directly in `wal` is found first, so an old chain continues without a new base backup.

## Restoring on demand

| Option | Verdict |
|---|---|
| `restore_command` copies from the archive | PostgreSQL's account cannot read the archive under root, and checksums need a JVM for each segment |
| A window of segments staged in order | Recovery reads the checkpoint's segment before the redo segment, and some twice |
| **`restore_command` asks the restoring process** | Chosen. It prints the name to the server's standard output, and reads its exit code from the server's standard input |

Fetching was not enough: PostgreSQL keeps each restored segment until a restartpoint, and a single-user server makes none. A postmaster without connections therefore replays to the point and shuts down.
The single-user server then repeats the replay from the last checkpoint and promotes. That costs up to one checkpoint interval of replay twice.

## Schedule and retention

As a cluster setting with a default, a retention time would delete the history of existing archives at the upgrade. It is stored in the archive instead, and only a new one gets the default.
Retention by time alone would delete everything after one clock jump, and retention by the number of base backups after a few manual ones. A point is deleted only if it is too old and
as many newer points exist as fit into the retention time. Shards are offset by multiples of the golden ratio, which stay evenly spread as shards are added.

## Not done

The controller deletes expired files for all shards, which is about 640 a second at that WAL rate. Base backups are full, unthrottled and taken from the primary.
No figure here was measured on many hosts.
