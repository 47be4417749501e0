# An agent stayed blocked for two hours after its PostgreSQL host was reset

Found by a model tester: `activation_hangs_after_postgres_host_reset`.

**Cause.** The activation waited for a reply from a hanging server. A reset sends no RST, no runtime existed that could abort the connection, and the kernel's first keepalive probe comes after two hours.

**Fix.** All of an agent's JDBC connections are probed after 10 s, and fail after 20 s. A read timeout was rejected, because a migration or a commit that waits for a standby can take any time.

**Test.** `ShardDatabaseTest` reads the kernel's timer. The reset itself needs a firewall rule, which only the tester's script has.
