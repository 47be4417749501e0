# Unusual global unique keys accepted duplicates

**Found by** a model tester (`global_key_accepts_duplicates`). The last row was an earlier tester's lead.

| Key | Symptom and cause | Fix |
|---|---|---|
| A domain over an enum | RENAME VALUE kept the old claims, and a conflict gave `42883`: the catalog had the domain, which has neither labels nor an operator | It has the base type |
| `text` with `bpchar_ops` | The digest ignored trailing spaces, but the search for the holder did not | It compares as the operator class's type |
| An expression of the whole row | No column seemed to change it, so an UPDATE took no claim | Every UPDATE does |
| A column named `year`, `time` or `zone` beside EXTRACT or a type with a time zone | `42601`: the keyword was qualified as a column | Keywords and the words of a type are skipped |

**Test.** `GlobalUniqueKeyTest.unusualKeyRejectsDuplicates`.

**Existing clusters.** The next schema change corrects the catalog. REINDEX INDEX then rebuilds the claims, and names a duplicate with `23505`.
