-- The initial rows. Each query follows the name of its table. Orders from 2101 on are not delivered yet.

-- Table: item
SELECT i, left(md5(i::text), 20), 1 + i % 9900 / 100.0, md5(i::text) FROM generate_series(1, 100000) i

-- Table: warehouse
SELECT w, 'warehouse', repeat('a', 60), 0.1, 300000 FROM generate_series(1, :warehouse_count) w

-- Table: district
SELECT w, d, 'district', repeat('a', 60), 0.1, 30000, 3001
  FROM generate_series(1, :warehouse_count) w, generate_series(1, 10) d

-- Table: customer
SELECT w, d, c, left(md5(c::text), 12), 'name' || c % 1000, repeat('a', 80),
       CASE WHEN c % 10 = 0 THEN 'BC' ELSE 'GC' END, c % 50 / 100.0, -10, 10, 1, 0, repeat(md5(c::text), 12)
  FROM generate_series(1, :warehouse_count) w, generate_series(1, 10) d, generate_series(1, 3000) c
 ORDER BY w, d, c

-- Table: history
SELECT w, d, w, d, c, now(), 10, 'initial payment'
  FROM generate_series(1, :warehouse_count) w, generate_series(1, 10) d, generate_series(1, 3000) c

-- Table: orders
SELECT w, d, o, 1 + o * 7 % 3000, now(), CASE WHEN o <= 2100 THEN 1 + o % 10 END, 5 + o % 11, true
  FROM generate_series(1, :warehouse_count) w, generate_series(1, 10) d, generate_series(1, 3000) o
 ORDER BY w, d, o

-- Table: new_order
SELECT w, d, o FROM generate_series(1, :warehouse_count) w, generate_series(1, 10) d, generate_series(2101, 3000) o
 ORDER BY w, d, o

-- Table: order_line
SELECT w, d, o, n, 1 + (d * 104729 + o * 7919 + n * 997) % 100000, w, CASE WHEN o <= 2100 THEN now() END, 5,
       CASE WHEN o <= 2100 THEN 0 ELSE o + n END, repeat('d', 24)
  FROM generate_series(1, :warehouse_count) w, generate_series(1, 10) d, generate_series(1, 3000) o,
       generate_series(1, 5 + o % 11) n
 ORDER BY w, d, o, n

-- Table: stock
SELECT w, i, 10 + i % 91, repeat('d', 240), 0, 0, 0, md5(i::text)
  FROM generate_series(1, :warehouse_count) w, generate_series(1, 100000) i
 ORDER BY w, i
