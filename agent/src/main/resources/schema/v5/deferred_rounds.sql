-- No row outlives the call that inserts it. See functions/deferred_rounds.sql.
CREATE UNLOGGED TABLE kiloshard.round_markers (queues_event boolean NOT NULL) WITH (vacuum_truncate = off);

CREATE FUNCTION kiloshard.begin_round() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';

CREATE CONSTRAINT TRIGGER begin_round AFTER INSERT ON kiloshard.round_markers
DEFERRABLE INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.queues_event) EXECUTE FUNCTION kiloshard.begin_round();
ALTER TABLE kiloshard.round_markers ENABLE ALWAYS TRIGGER begin_round;
