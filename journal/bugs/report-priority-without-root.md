# Without root, reports starved and restarted their shard (K23)

**Found by** a fixer, who tried to repeat the waits of 16 to 30 s in the [independent check](../independent-check.md). As root they did not repeat. The tests run as root.

| Symptom in a cluster of an ordinary user | Cause | Fix |
|---|---|---|
| `40001 shard-1 is unavailable: internal error: … no bytes written`, and a new epoch, when reports started on two shards | Without CAP_SYS_ADMIN, Linux accepts one change of an autogroup in 100 ms. The JDK turns the EAGAIN into an unchecked exception | A write of no bytes is a refusal |
| An aggregate of 0.4 s took 23.8 s beside three busy processes on its CPU | The agent could lower the backend's priority, but not restore it for the 25 ms that prevent starvation | It lowers only what it can restore |

- **Test.** `ProcessSchedulingTest`, in a process without those capabilities.
- **Cost.** Without root or `LimitNICE`, reports run at normal priority. With `LimitNICE` alone, their autogroup keeps its weight, which matters only where no cgroup controls the CPU.
- **Not shown.** That this caused the waits on 64 machines. As root, a slow page went from 0.3 to 0.9 s beside the same busy processes.
