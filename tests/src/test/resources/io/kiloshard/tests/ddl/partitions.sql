CREATE TABLE events (id bigserial, buyer int NOT NULL, day date NOT NULL, amount int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day) WITH (shard_key = 'buyer')
CREATE TABLE events_may PARTITION OF events FOR VALUES FROM ('2026-05-01') TO ('2026-06-01')
CREATE TABLE events_june (LIKE events INCLUDING DEFAULTS)
ALTER TABLE events ATTACH PARTITION events_june FOR VALUES FROM ('2026-06-01') TO ('2026-07-01')
CREATE TABLE events_other PARTITION OF events DEFAULT PARTITION BY HASH (day)
CREATE TABLE events_even PARTITION OF events_other FOR VALUES WITH (MODULUS 2, REMAINDER 0)
CREATE TABLE events_odd PARTITION OF events_other FOR VALUES WITH (MODULUS 2, REMAINDER 1)
CREATE INDEX ON events (amount, day)
INSERT INTO events (buyer, day, amount) SELECT n, date '2026-05-01' + 3 * n, n % 4 FROM generate_series(1, 30) n
INSERT INTO events_may (buyer, day) VALUES (40, '2026-05-05'), (41, '2026-05-06')
INSERT INTO events_may (buyer, day) VALUES (42, '2026-06-05')
COPY events (buyer, day) FROM STDIN <<< 50\t2026-06-02\n51\t2027-01-01\n
SELECT buyer, day FROM events_may ORDER BY 1
SELECT count(*) FROM ONLY events
SELECT buyer FROM events WHERE amount = 1 ORDER BY day LIMIT 3
UPDATE events_may SET amount = 1 WHERE buyer = 2
SELECT buyer FROM events WHERE amount = 1 ORDER BY day LIMIT 3
UPDATE events SET day = day + 31 WHERE buyer < 4
SELECT buyer, day FROM events_june ORDER BY 1
SELECT count(*) FROM events e WHERE EXISTS (SELECT FROM events_may m WHERE m.id = e.id)
REFUSED UPDATE events_may SET buyer = buyer + 1
REFUSED ALTER TABLE events ALTER buyer TYPE bigint USING buyer + 1
REFUSED CREATE UNIQUE INDEX ON events_may (amount, day)
REFUSED CREATE TABLE events_next PARTITION OF events FOR VALUES FROM (CURRENT_DATE + 900) TO (CURRENT_DATE + 901)
REFUSED CREATE TABLE events_2020 PARTITION OF events FOR VALUES FROM ('2020-01-01') TO ('2021-01-01') WITH (shard_key = 'amount')
CREATE TABLE events_2019 (LIKE events)
INSERT INTO events_2019 VALUES (1, 1, '2019-01-01')
REFUSED ALTER TABLE events ATTACH PARTITION events_2019 FOR VALUES FROM ('2019-01-01') TO ('2020-01-01')
SELECT buyer FROM events WHERE amount = 1 ORDER BY day LIMIT 3
ALTER TABLE events DETACH PARTITION events_may
SELECT buyer FROM events WHERE amount = 1 ORDER BY day LIMIT 3
SELECT count(*) FROM events_may
DROP TABLE events_june
SELECT buyer FROM events WHERE amount = 1 ORDER BY day LIMIT 3
SELECT count(*), min(day) FROM events
CREATE TABLE logs (id serial, day date) PARTITION BY RANGE (day)
CREATE TABLE logs_all PARTITION OF logs DEFAULT
INSERT INTO logs (day) VALUES ('2026-01-01') RETURNING *
REFUSED CREATE TABLE rates (k int PRIMARY KEY) PARTITION BY RANGE (k) WITH (reference = true)
