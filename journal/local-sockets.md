# A Unix socket to an agent on the same host

## Problem

With 64 connections, `send` took 22% of an agent's event loop and 31% of a proxy's. The messages between the two accounted for 10 and 8 points of that. A
loopback `send` also runs the receiver's TCP code.

## Options

| Option | Verdict |
|---|---|
| Rings in shared memory, with the socket for wake-ups | Not built. By calculation from that profile, removing these calls saves at most 13 of 310 µs per operation, and only while the receiver is awake |
| Proxy and agent in one process | Not built. A request would still change threads to reach its shard's loop, so the bound is the same plus encoding, 11% of a proxy |
| **An abstract Unix socket** | Chosen, for 40 lines. It needs no file, and ends with the process |

The socket's name is a hash of the agent's host and port. A proxy tries it first and falls back to TCP, so nothing has to know which nodes share a host. The
handshake and TLS are the same. `agent_local_socket=false` gives the path that separate hosts use.
