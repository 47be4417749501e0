-- A schema modelled on TPC-C. Set the psql variable is_sharded.
CREATE TABLE warehouse (w_id int PRIMARY KEY, w_name text, w_address text, w_tax numeric(4, 4), w_ytd numeric(12, 2));
CREATE TABLE district (
  w_id int, d_id int, d_name text, d_address text, d_tax numeric(4, 4), d_ytd numeric(12, 2), d_next_o_id int,
  PRIMARY KEY (w_id, d_id));
CREATE TABLE customer (
  w_id int, d_id int, c_id int, c_first text, c_last text, c_address text, c_credit char(2), c_discount numeric(4, 4),
  c_balance numeric(12, 2), c_ytd_payment numeric(12, 2), c_payment_cnt int, c_delivery_cnt int, c_data text,
  PRIMARY KEY (w_id, d_id, c_id));
CREATE TABLE history (
  w_id int NOT NULL, d_id int, c_w_id int, c_d_id int, c_id int, h_date timestamptz, h_amount numeric(6, 2), h_data text);
CREATE TABLE orders (
  w_id int, d_id int, o_id int, c_id int, o_entry_d timestamptz, o_carrier_id int, o_ol_cnt int, o_all_local boolean,
  PRIMARY KEY (w_id, d_id, o_id));
CREATE TABLE new_order (w_id int, d_id int, o_id int, PRIMARY KEY (w_id, d_id, o_id));
CREATE TABLE order_line (
  w_id int, d_id int, o_id int, ol_number int, i_id int, ol_supply_w_id int, ol_delivery_d timestamptz,
  ol_quantity int, ol_amount numeric(6, 2), ol_dist_info text,
  PRIMARY KEY (w_id, d_id, o_id, ol_number));
CREATE TABLE stock (
  w_id int, i_id int, s_quantity int, s_dist text, s_ytd int, s_order_cnt int, s_remote_cnt int, s_data text,
  PRIMARY KEY (w_id, i_id));

\if :is_sharded
CREATE TABLE item (i_id int PRIMARY KEY, i_name text, i_price numeric(5, 2), i_data text) WITH (reference = true);
SELECT format('ALTER TABLE %I SET (shard_key = ''w_id'')', name)
  FROM unnest('{warehouse, district, customer, history, orders, new_order, order_line, stock}'::text[]) AS name \gexec
\else
CREATE TABLE item (i_id int PRIMARY KEY, i_name text, i_price numeric(5, 2), i_data text);
\endif

CREATE INDEX ON customer (w_id, d_id, c_last, c_first);
CREATE INDEX ON orders (w_id, d_id, c_id, o_id);
