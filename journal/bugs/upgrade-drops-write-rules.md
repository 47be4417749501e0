# DDL during an upgrade made a proxy refuse valid upserts

Found by a model tester: `upgrade_by_host_refuses_upserts`.

**Cause.** Nodes of 593509b0 drop the catalog's new fields when they store or relay it, under the same version. A proxy kept such a copy until the next schema change, and assumed the worst of its triggers.

**Fix.** Each proxy checks every 100 ms whether a new catalog version lacks the analysis. It then adopts the stored document, and stores a new analysis only if that lacks it too.

**Rejected.** Always storing a new version: an old agent would relay that one incompletely again.

**Limit.** While old nodes run, an upsert directly after DDL can still be refused.

**Test.** `ReleasedDataTest.runningProxyCompletesACatalogFromAnEarlierRelease`.
