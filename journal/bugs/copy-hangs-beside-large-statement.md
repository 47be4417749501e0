# COPY beside a large statement left its connection hanging

Found by a model tester. Case: `clients/copy_hangs_beside_large_statement`.

**Cause.** A CopyData message for which the proxy had no memory became an invalid message of the extended protocol. The first failed the COPY with `08P01`, and the next made the proxy wait for a Sync.

**Fix.** It stays a COPY message: the first fails the statement with `53300`, and the others are discarded.

**Test.** `LargeResultTest.copyBesideLargeMessageLeavesItsConnectionUsable`.
