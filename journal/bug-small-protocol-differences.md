# Five differences from PostgreSQL in the protocol

**Found by** a model tester (`small_protocol_differences`). The tests are in `ProtocolConformanceTest`.

| Symptom | Cause | State |
|---|---|---|
| `COPY TO` ended after the row limit of its Execute, without an error | `Portal` applied the limit to every statement | Fixed: COPY has no limit |
| EXPLAIN had the command tag `SELECT n` | Its result was built like a query's | Fixed |
| The unnamed portal sees a write through a named portal between its Bind and its Execute | Only a named portal starts at Bind | Open, not attempted. Every pipeline uses the unnamed portal, and starting it early would have to keep their groups |
| A Parse of FETCH gets `34000` before its cursor exists | Planning looks up the portal | Open, not attempted |
| A prepared statement's date or time literal follows a later `DateStyle` or `TimeZone` | The shard gets the literal's text with each execution | Open, not attempted. The proxy would have to find the literal's type and convert it at Parse |
