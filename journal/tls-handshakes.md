# TLS handshakes at a cold start

On 64 machines, one agent failed handshakes for 64 s. They ran on its event loop in arrival order, so each ended after its client's timeout of 3 s, and was repeated.

To reproduce it, 430 clients connected at once to a cold RPC server that shared one core with five busy loops, and retried after 100 ms. Three alternating runs:

| Version | Connected within 40 s | Seconds until all were |
|---|---|---|
| On the event loop | 24, 17, 23 | |
| **On other threads, newest first, without closed connections** | 430, 430, 171 | 21, 25, over 40 |

The three changes were not measured apart. The slow third run was probably [short of CPU](bugs/tls-cold-start.md); the host had other load.

| Not built | Reason |
|---|---|
| A longer timeout | It only raises the size of the burst that fails, and delays the detection of a lost peer |
| A backoff | It also delays the return to a restarted agent. It would save the accepts of the repeated attempts |

A handshake whose connection closes while it runs logs a warning with `SSLProtocolException`.
