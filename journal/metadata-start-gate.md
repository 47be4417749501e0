# Gating the start of a ZooKeeper member

## Problem

The ID ceilings and the routing table live in ZooKeeper, so a write that it loses can reissue IDs.
A stock member that returns with an old disk looks like one that merely lags, and votes at once. If
A and B acknowledged a write, and B (old disk) starts with C (which never had it), they elect a
leader without the write, and A later truncates it.

## Options

| Option | Verdict |
|---|---|
| `zookeeper.db.autocreate=false` alone | Keeps an empty member from voting, but not an old one. Kept as a second line |
| Empty the member at every start | Safe, but after a restart of the whole cluster nobody can vote |
| Start when the others report a quorum | A follower in that quorum may lag; if the leader dies before the new member has synchronized, the two stale ones win |
| Start after the others **commit a write** | Chosen. ZAB orders writes, so a majority without this member then holds everything it ever acknowledged, and its own disk no longer matters |
| Without a quorum: start the most advanced member first | Does not help. The two stale members can still elect each other |
| Without a quorum: **copy** the most advanced log of all members | Chosen. Every member that starts is then at least as advanced as any was |

The first two rows follow from ZooKeeper's documented behaviour; the rejected orderings were reasoned
about and not built. `StartGateTest` runs the scenario above with an old and with an empty disk.

## Cost

With three members, one lost for good and a second one restarted, the ensemble waits for
`kiloshard metadata force-start`. Five members avoid that. Traffic goes on meanwhile, until the leased
IDs run out.

## A surprise

`enforce.auth.schemes=digest` does not check a password: the stock provider accepts any credentials
and only derives an ACL identity from them. `ClusterAuthenticationProvider` replaces it.
