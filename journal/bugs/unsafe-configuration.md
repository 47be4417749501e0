# Unsafe configurations started

Known bug K11, reproduced by a model tester: `durability/unsafe_configuration_accepted`.

**Cause.** Nothing stored the number that an ID server gets from the order of the entries, a metadata node overwrote its `myid`, and `full_page_writes` was not checked.

**Fix.** Both roles refuse to start with another number than their directory has. `full_page_writes` and four parameters that ignore damage accept only their safe value.

**Tests.** `IdServerIdentityTest.refusesToStartAfterTheEntriesWereReordered`, `FailedStartTest`.
