# Running a cluster on one host

## Problem

`up` must start hundreds of processes within a minute, restart any that exits, work as root, and leave
nothing behind after a failure. Fault tests kill any process, the supervisor included.

## Process state is in files

The commands and the supervisor share a pid file and a stop marker per node, and one file lock. An RPC
port on the supervisor was rejected without being built: after the supervisor is killed, `down` would
have nothing to call, so pid files would be needed anyway. A pid file also holds the process's start
tick and the boot ID. `ProcessHandle.startInstant` is derived from the wall clock, which the tests step.

**Failure:** `down` first stopped only the nodes in the configuration file. When the file of a running
123-machine cluster was replaced, the supervisors started the new entries, and `down` with the old file
left them running on 95 machines. It now stops every process that has a pid file.

## Shard directories

Every shard is a copy of one `initdb`, synced and then renamed into place. Creating 4 took 1.4 s, and
256 took 22 s with 203 s of system time (one run each). The template then had four databases. Renaming
`postgres` to `kiloshard` instead of creating a database leaves three; that change was not timed alone.
A whole `up` with 256 shards then took 31 s, on a quieter host.

## Root

PostgreSQL does not run as root, and a directory below `/root` or from `mktemp -d` is out of reach of
the account `postgres`.

| Option | Why not |
|---|---|
| Change the ancestors' modes or ACLs | Modifies directories that are not ours |
| Keep the shards' data elsewhere | Deleting the data directory would leave it behind |
| A user namespace | PostgreSQL would own root's files, which is what its check prevents |
| A bind mount | Needs a capability that containers lack by default |

Instead the launcher opens the directory as descriptor 9, drops its privileges, and sets `PGDATA` to
`/proc/self/fd/9`. PostgreSQL gains access to that directory only. The Unix sockets are under `/tmp`
because a socket path has at most 107 bytes.

## Under systemd

The example unit and `deploy/cluster.yaml` ran in a Debian 12 `systemd-nspawn` container with systemd 252
and PostgreSQL 15: 18 units with TLS, and one loopback address for each of the seven hosts. Two shard
ports had to change, because these hosts shared one socket directory. Memory settings were lowered.

| Step | Result |
|---|---|
| Start all units at once | The first CREATE TABLE succeeded after 26 s |
| SIGKILL the JVM of an agent, a proxy and a primary | Each unit restarted, the shard failed over, and all rows were read |
| Stop all units | 1.6 s, and no unit failed |
| Start them again | All rows were read after about 21 s |

Preparing this run exposed one fault. `bin/kiloshard` chose JVM options by the word after `run`, so
`kiloshard@agent-0` had the default collector. For a node's name it now asks a short-lived JVM for the role.

## Builds

`bin/kiloshard` copies each build to a directory named by the hash of the sources. A JVM loads classes
lazily, so replacing the jars in place would break a running cluster.

## The controller keeps no job state

The move plan is one record: the requested owner of each bucket. Every round, the leader reads it, asks
the shards what they own, and sends the missing requests again. A step-by-step job log was rejected
without being built, because each step would need its own recovery after a change of leader.
