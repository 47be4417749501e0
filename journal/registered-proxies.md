# Proxies without an entry

## Problem

Each proxy needed a named entry in every node's file, which an autoscaling group cannot provide. The entry gave a proxy three things:

| From the entry | Needed for |
|---|---|
| Its index, the high 11 bits of its sessions' process IDs | Routing a cancel request or `pg_cancel_backend` to the session |
| Its name | Dropping the temporary schemas that its previous process left |
| Its address | The statistics views, which ask all proxies |

## Options

None of these was measured; they differ in what a fault does.

| Option | Result |
|---|---|
| A lease that each proxy renews in ZooKeeper | Rejected. With 300 watching proxies, the renewals' events grow with the square of their number |
| A persistent list | Rejected. A crashed proxy whose address never returns would delay each query of the views by 3 s |
| An ephemeral record with the lowest free index, which also gives the name | Rejected. A proxy that pauses for 4 s loses its record. The next proxy to start would take its name, and drop the temporary tables of running sessions |
| **An ephemeral record with a random free index, and a name derived from the address** | Kept. Only one process can bind an address, so names never collide. Records change only when a proxy starts or stops |

An index collides only if a proxy starts while another's record has expired, and then with a probability of about 1 in 1,000. The older proxy notices that when it registers again, drains and exits.
Until then, a process ID that one of its clients reads with `pg_backend_pid()` can name a session of the other proxy. Cancel requests carry a secret key, so they never reach a wrong session.

The first version listened to Curator's cache, and missed that collision in its test: a record that is deleted and created again during a disconnection has the same version, so there is no event. Each proxy now reads the cache once a second.

## Limits

- A proxy that crashes and never returns at its address leaves its temporary schemas, as one with an entry does. At first SIGTERM did so too, because the event loops stopped before the drops; the proxy now waits for them.
- Controllers call only configured proxies, so a cluster still needs some.
- A registered proxy has no zone, so its standby reads prefer none.
