# Stored values depended on the wrong settings

Found by a model tester. Cases: `clients/deferred_trigger_uses_earlier_settings`, `clients/session_formats_change_stored_values`.

**Deferred triggers** ran with the settings of their shard's last statement, because only a statement carries settings. Before the commit, `Session.applyCommitSettings` now sends an empty query
to each shard that has written a table with deferrable triggers under other settings. Only those commits pay a round trip.

**COPY's defaults and EXECUTE's arguments** travelled as text in the session's DateStyle and `extra_float_digits`, which moved a time by 3.5 hours (IST) and cut digits. Under such settings they are
now printed by `kiloshard.format_exact`.

**Several `set_config` calls in one SELECT** had all their arguments evaluated first, so `current_setting` in a later one missed an earlier change. Such calls now run one by one.

**Test.** `session-settings.sql` in `WriteScriptTest`.
