# An import doubled backslashes

**Found by** a model tester.

**Symptom.** From a source with `standard_conforming_strings = off`, the default `C:\data` became `C:\\data`. Patterns in views and CHECKs changed too, and every command succeeded.

**Cause.** `pg_dump` quotes literals for its session's value and says so in its header, which the importer drops.

**Fix.** `pg_dump` runs with the setting on. A function's body is text that no dump converts, so `check` names each one with a backslash while the source has the setting off.

**Test.** `ImportSafetyTest.keepsTheBackslashesOfASourceWithoutStandardStrings`.
