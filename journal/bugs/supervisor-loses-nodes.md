# The supervisor lost track of nodes, or never restarted one

Found by a model tester: `durability/full_disk_leaves_untracked_nodes`, `durability/shard_never_finishes_smart_shutdown`, `history/stopping_standby_wins_election`.

**Full disk.** The process started before its pid file was written, and the failure to record the failure skipped the backoff. The file is now written once before
the start, a process whose pid cannot be recorded is killed, and the backoff is unconditional. No node restarts while the run directory is full.

**SIGTERM.** PostgreSQL's smart shutdown waited for the agent's connections. The supervisor and `run` send SIGINT once `postmaster.pid` says `stopping`. Closing
the agent's pool instead would have left the controller's session. An attached server is unchanged.

**Test.** `SupervisorTest`.
