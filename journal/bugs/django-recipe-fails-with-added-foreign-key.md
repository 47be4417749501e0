# Tables that a foreign key joins could not be sharded

**Found by** a model tester, on 593509b0. Cases: `application/django_recipe_fails_with_added_foreign_key`.

**Symptom.** The manual's Django recipe got `0A000` if the migration had already added a foreign key.

**Cause.** Every key was checked after each `ALTER TABLE … SET`, so neither table could be the first.

**Fix.** After such a statement, the commit checks that the keys are local. A table must still be empty when it gets its placement.

**Test.** `DdlTest.shardsEmptyTablesThatAForeignKeyJoinsInOneTransaction`.

**Attempts and costs.** Inside a transaction block, a placement that stays invalid now fails at COMMIT.
