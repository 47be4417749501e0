package io.kiloshard.tests.query;

import java.util.List;
import java.util.stream.Stream;

/**
 * A table of schema.sql or a generated query.
 *
 * @param columns the names of the columns, with their domains
 */
record Relation(String sql, List<Value> columns) {
  /** An SQL expression and the domain of its values. */
  record Value(String sql, Domain domain) {}

  static final Relation BUYERS =
      parseTable("buyers", "buyer_id:BUYER label:LABEL region:REGION credit:MONEY");
  static final Relation ORDERS =
      parseTable(
          "orders",
          "buyer_id:BUYER order_id:ORDER merchant_id:MERCHANT status:STATUS amount:MONEY"
              + " score:SCORE created_at:TIME note:NOTE priority:PRIORITY tags:TAGS");
  static final Relation ITEMS =
      parseTable("items", "order_id:ORDER product_id:PRODUCT quantity:QUANTITY price:MONEY");
  static final Relation MERCHANTS =
      parseTable("merchants", "merchant_id:MERCHANT label:LABEL region:REGION");
  static final Relation COUPONS = parseTable("coupons", "label:LABEL buyer_id:BUYER token:TOKEN");
  static final Relation SESSIONS = parseTable("sessions", "token:TOKEN buyer_id:BUYER code:CODE");
  static final Relation PRODUCTS =
      parseTable("products", "product_id:PRODUCT merchant_id:MERCHANT price:MONEY");
  static final Relation REGIONS = parseTable("regions", "region:REGION quantity:QUANTITY");

  /** The first column of each is its shard key or primary key. */
  static final List<Relation> TABLES =
      List.of(ORDERS, BUYERS, ITEMS, MERCHANTS, COUPONS, SESSIONS, PRODUCTS, REGIONS);

  List<Value> qualifyColumns(String alias) {
    return columns.stream()
        .map(column -> new Value(alias + "." + column.sql, column.domain))
        .toList();
  }

  private static Relation parseTable(String name, String columns) {
    return new Relation(
        name,
        Stream.of(columns.split(" "))
            .map(column -> column.split(":"))
            .map(parts -> new Value(parts[0], Domain.valueOf(parts[1])))
            .toList());
  }
}
