package io.kiloshard.bench.run;

import io.kiloshard.bench.check.PageCheck;

/** The SQL of the workload. */
enum WorkloadStatement {
  GET_ORDER(selectOrders("buyer_id = $1 AND order_id = $2")),
  GET_ORDER_BY_ID(selectOrders("order_id = $1")),
  FIRST_BUYER_PAGE(selectPage("buyer_id = $1")),
  NEXT_BUYER_PAGE(selectPage("buyer_id = $1 AND (created_at, order_id) < ($2, $3)")),
  FIRST_MERCHANT_PAGE(selectPage("merchant_id = $1")),
  NEXT_MERCHANT_PAGE(selectPage("merchant_id = $1 AND (created_at, order_id) < ($2, $3)")),
  FILTERED_MERCHANT_PAGE(selectPage("merchant_id = $1 AND amount_cents >= $2")),
  MERCHANT_TOTAL(
      "SELECT count(*), sum(amount_cents) FROM orders"
          + " WHERE merchant_id = $1 AND created_at >= $2 AND created_at < $3"),
  NEXT_ID("SELECT kiloshard.next_id()"),
  NEXT_ID_BATCH("SELECT kiloshard.next_ids(" + WorkloadStatement.ID_BATCH_SIZE + ")"),
  PLACE_ORDER(
      "INSERT INTO orders (buyer_id, merchant_id, status, amount_cents, created_at, note)"
          + " VALUES ($1, $2, 0, $3, $4, $5) RETURNING order_id"),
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
