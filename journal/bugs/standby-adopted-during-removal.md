# `add-standby` adopted a node that `remove-standby` then deleted

**Found by** a model tester, on 9c1a6f2f, with signals that fixed the order. Script: `standby_added_during_removal`.

**Symptom.** Both commands succeeded, and the routing table listed a standby without a node.

**Cause.** `remove-standby` took the topology lock only after its request, and `add-standby` released it before its own.

**Fix.** Each holds the lock over its request and its change of the configuration.

**Test.** `FailoverTest.removeStandbyLeavesNoNodeThatAnotherCommandCouldAdopt`. It covers the removal's side only.
