# Four fixes had no test (K24)

| Commit | Test |
|---|---|
| 0c71bfbf | `ShardClientTest.pagesOfABusyListingQueueInTheProxy` |
| 41c11aa1 | `SharedPageServiceTest.deepListingIsReadAgainIfItsStaleShardHasMostRows` |
| f81f04ad | `SharedPageServiceTest.depthOfAListingStopsGrowingWithTheShardCount` |
| 7c9c0106 | `TransactionTest.preparedDdlOutlastsOtherOrphansUntilItsProxyDisconnects` |

The 60 s for prepared DDL end when the proxy's connection closes, which a paused proxy's does when it misses its heartbeats.
0c71bfbf's probe limit and its single retry after a stall have no test of their own.
