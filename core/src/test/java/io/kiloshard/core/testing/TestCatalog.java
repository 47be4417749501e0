package io.kiloshard.core.testing;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.Table.Kind;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An order schema with one table of each kind, whose columns are all bigint. */
public final class TestCatalog {
  public static final List<String> SEARCH_PATH = List.of("public");

  public static final Catalog CATALOG =
      Catalog.createInitial(List.of(0, 1, 2, 3))
          .changeSchema(
              List.of(
                  createTable("buyers", Kind.SHARDED, "buyer_id", "buyer_id label region"),
                  createTable(
                      "orders",
                      Kind.SHARDED,
                      "buyer_id",
                      "order_id buyer_id merchant_id order_number status amount created_at",
                      createForeignKey("buyer_id", "buyers", false)),
                  createTable(
                      "items",
                      Kind.CHILD,
                      "order_id",
                      "item_id order_id product_id quantity",
                      createForeignKey("order_id", "orders", true),
                      createForeignKey("product_id", "products", false)),
                  createTable("merchants", Kind.SHARDED, "merchant_id", "merchant_id label region"),
                  createTable("products", Kind.REFERENCE, null, "product_id merchant_id price"),
                  createTable("regions", Kind.UNSHARDED, null, "region quantity")));

  private TestCatalog() {}

  /** The first of {@code columnNames} is the primary key, and an ID unless it is the shard key. */
  private static Table createTable(
      String name,
      Kind kind,
      @Nullable String shardKey,
      String columnNames,
      ForeignKey... foreignKeys) {
    List<String> names = List.of(columnNames.split(" "));
    String routingId =
        shardKey == null || names.getFirst().equals(shardKey) ? null : names.getFirst();
    List<Column> columns =
        names.stream()
            .map(
                column ->
                    new Column(
                        column,
                        TypeOids.INT8,
                        "bigint",
                        column.equals(names.getFirst()),
                        null,
                        null,
                        column.equals(routingId)
                            ? Column.Generation.IDENTITY_BY_DEFAULT
                            : Column.Generation.NONE))
            .toList();
    var indexes = new ArrayList<>(List.of(createIndex(true, names.getFirst())));
    boolean isOrders = name.equals("orders");
    if (isOrders) {
      indexes.add(createIndex(false, "merchant_id", "created_at", "order_id"));
      indexes.add(createIndex(false, "order_number"));
    }
    return new Table(
        new TableName("public", name),
        kind,
        shardKey,
        routingId,
        kind == Kind.CHILD ? new TableName("public", "orders") : null,
        columns,
        indexes,
        false,
        isOrders,
        List.of(),
        List.of(foreignKeys),
        List.of(),
        List.of(),
        List.of());
  }

  private static Index createIndex(boolean isPrimary, String... columns) {
    return new Index(
        String.join("_", columns),
        Stream.of(columns).map(column -> new Index.Key(column, false, false)).toList(),
        isPrimary,
        isPrimary);
  }

  private static ForeignKey createForeignKey(
      String column, String target, boolean cascadesDeletes) {
    return new ForeignKey(
        column,
        List.of(column),
        new TableName("public", target),
        List.of(column),
        false,
        false,
        false,
        cascadesDeletes);
  }
}
