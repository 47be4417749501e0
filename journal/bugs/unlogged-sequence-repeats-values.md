# SET UNLOGGED was accepted for a sequence

**Found by** a model tester, on 593509b0. Cases: `operator/unlogged_sequence_repeats_values`.

**Symptom.** Committed values repeated after a crash.

**Cause.** Only CREATE UNLOGGED and unlogged tables were refused.

**Fix.** A statement that leaves an unlogged sequence gets `0A000`.

**Test.** The last line of `ddl/sequences.sql`.
