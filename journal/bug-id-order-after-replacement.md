# One ID server's IDs decreased across a replacement

Found by a model tester: `durability/id_order_after_host_name_moves`, and known bug K8, `durability/id_order_with_rejecting_firewall`.

**Cause.** An equal host name and port counted as proof that the predecessor had exited, and a refused connection as proof that a witness had.

**Fix.** The holder's record has its kernel boot ID, network namespace and resolved address. A witness must answer, unless the successor can bind its port.
`status` shows the wait, and `node skip-witnesses` ends it.

**Rejected.** The boot ID and port alone: the case has both, on two IP addresses. Treating every reboot as a replacement: after a power loss, one dead host
would stop all IDs. A server with the same IP address and a mark within 2 s of the ceiling therefore starts at once. The immediate failover on a refused
connection stays, because the standby and the lease fence protect it.

**Cost.** A server on a new IP address, or rebooted with an empty disk, waits 4 s, and for as long as a witness on another host is down.

**Limit.** Witnesses are known by host name. If a witness's name moves to a new machine too, and both old processes run on without ZooKeeper, they still confirm
each other. Pinning IP addresses would block every successor of a witness that has moved.

**Tests.** `IdServerIdentityTest`, `SuccessionSimulationTest`.
