package io.kiloshard.bench.run;

import io.kiloshard.bench.check.MerchantRanking;
import io.kiloshard.bench.check.PageCheck;

/** The SQL of the workload. */
enum WorkloadStatement {
  GET_ORDER(selectOrders("buyer_id = $1 AND order_id = $2")),
  GET_ORDER_BY_ID(selectOrders("order_id = $1")),
  GET_ORDER_BY_NUMBER(selectOrders("order_number = $1")),
  LOCK_ORDER(GET_ORDER.sql + " FOR UPDATE"),
  LOCK_ORDER_BY_NUMBER(GET_ORDER_BY_NUMBER.sql + " FOR UPDATE"),
  FIRST_BUYER_PAGE(selectPage("buyer_id = $1")),
  NEXT_BUYER_PAGE(selectPage("buyer_id = $1 AND (created_at, order_id) < ($2, $3)")),
  FIRST_MERCHANT_PAGE(selectPage("merchant_id = $1")),
  NEXT_MERCHANT_PAGE(selectPage("merchant_id = $1 AND (created_at, order_id) < ($2, $3)")),
  FILTERED_MERCHANT_PAGE(selectPage("merchant_id = $1 AND amount_cents >= $2")),
  DATE_RANGE_PAGE(selectPage("merchant_id = $1 AND created_at >= $2 AND created_at < $3")),
  STATUS_PAGE(selectPage("merchant_id = $1 AND status = $2")),
  REPORT(
      "SELECT merchant_id, count(*) AS order_count, sum(amount_cents) AS revenue FROM orders"
          + " WHERE created_at >= $1 AND created_at < $2"
          + " GROUP BY merchant_id ORDER BY revenue DESC, merchant_id LIMIT "
          + MerchantRanking.MERCHANT_COUNT),
  MERCHANT_TOTAL(
      "SELECT count(*), sum(amount_cents) FROM orders"
          + " WHERE merchant_id = $1 AND created_at >= $2 AND created_at < $3"),
  NEXT_ID("SELECT kiloshard.next_id()"),
  NEXT_ID_BATCH("SELECT kiloshard.next_ids(" + WorkloadStatement.ID_BATCH_SIZE + ")"),
  PLACE_ORDER(
      "INSERT INTO orders (buyer_id, merchant_id, status, amount_cents, created_at, note)"
          + " VALUES ($1, $2, 0, $3, $4, $5) RETURNING order_id"),
  PLACE_NUMBERED_ORDER(
      "INSERT INTO orders (buyer_id, merchant_id, status, amount_cents, created_at, note, order_number)"
          + " VALUES ($1, $2, 0, $3, $4, $5, $6) RETURNING order_id"),
  INSERT_ITEMS(
      "INSERT INTO order_items (order_id, line_number, product_id, quantity)"
          + " VALUES ($1, 1, $2, 1), ($1, 2, $2, 1), ($1, 3, $2, 1)"),
  TAKE_STOCK("UPDATE stock SET quantity = quantity - $1 WHERE product_id = $2 AND quantity >= $1"),
  SET_STATUS("UPDATE orders SET status = $3 WHERE buyer_id = $1 AND order_id = $2"),
  UPDATE_STATUS_BY_NUMBER("UPDATE orders SET status = status + 1 WHERE order_number = $1"),
  /** Each update raises the status by one, so that a lost or doubled update is visible. */
  UPDATE_STATUS("UPDATE orders SET status = status + 1 WHERE buyer_id = $1 AND order_id = $2"),
  ADD_TO_BALANCE("UPDATE accounts SET balance_cents = balance_cents + $1 WHERE account_id = $2"),
  BEGIN("BEGIN"),
  COMMIT("COMMIT"),
  ROLLBACK("ROLLBACK");

  static final int ID_BATCH_SIZE = 1000;

  final String sql;

  /** Otherwise every result column is a number. */
  final boolean returnsOrders;

  WorkloadStatement(String sql) {
    this.sql = sql;
    returnsOrders = sql.startsWith(selectOrders(""));
  }

  private static String selectOrders(String condition) {
    return "SELECT order_id, buyer_id, merchant_id, status, amount_cents, created_at, note"
        + " FROM orders WHERE "
        + condition;
  }

  private static String selectPage(String condition) {
    return selectOrders(condition)
        + " ORDER BY created_at DESC, order_id DESC LIMIT "
        + PageCheck.PAGE_SIZE;
  }
}
