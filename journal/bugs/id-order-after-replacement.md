# One ID server's IDs decreased across a replacement

Found by a model tester: `durability/id_order_after_host_name_moves`, and known bug K8, `durability/id_order_with_rejecting_firewall`.

**Cause.** An equal host name and port counted as proof that the predecessor had exited, and a refused connection as proof that a witness had.

**Fix.** The holder's record has its kernel boot ID, network namespace and resolved address. A witness must answer, unless the successor can bind its port.
`status` shows the wait, and `node skip-witnesses` ends it.

**Rejected.** The boot ID and port alone: the case has both, on two IP addresses. Treating every reboot as a replacement: after a power loss, one dead host
would stop all IDs. A server with the same IP address and a mark within 2 s of the ceiling therefore starts at once. The immediate failover on a refused
connection stays, because the standby and the lease fence protect it.

**Cost.** A server on a new IP address, or rebooted with an empty disk, waits 4 s, and for as long as a witness on another host is down.

**Second cause.** Witnesses were known by host name. If a witness's name moved too, the successor told the new machine, and the old processes went on confirming each other without
ZooKeeper. A holder now records its witnesses' IP addresses at each renewal, and accepts confirmations only from recorded ones. The first fix had rejected that for blocking every
successor of a moved witness, but a running holder follows the move. Only a crashed or unreachable holder leaves an old address, and then the wait is necessary.

**Second cost.** If a crashed server and one of its witnesses both get new IP addresses, or a cluster's only ID server does, the successor waits for `node skip-witnesses`. A clean stop
leaves a proof in the directory, and needs no wait.

**Tests.** `IdServerIdentityTest`, `SuccessionSimulationTest`.
