package io.kiloshard.bench.data;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/** Replaces the benchmark's tables and fills them with COPY. */
public final class Loader {
  public static final List<String> TABLE_NAMES =
      List.of("orders", "accounts", "order_items", "stock");

  private static final int ROWS_PER_COPY = 100_000;

  private interface Worker {
    void loadShare(Connection connection, int workerIndex) throws SQLException, IOException;
  }

  private final List<Endpoint> endpoints;
  private final Dataset dataset;
  private final int connectionCount;

  public Loader(List<Endpoint> endpoints, Dataset dataset, int connectionCount) {
    this.endpoints = endpoints;
    this.dataset = dataset;
    this.connectionCount = connectionCount;
  }

  /** Loads one database, which all endpoints serve. */
  public void loadDataset() throws SQLException, InterruptedException, ExecutionException {
    boolean sharded = isKiloshard();
    try (Connection connection = endpoints.getFirst().openConnection()) {
      // With a sequence option, Kiloshard would use the sequence instead of global IDs.
      createTables(connection, sharded, sharded ? "" : "(START " + Dataset.MIN_GENERATED_ID + ")");
      if (isCitus()) {
        distributeOnCitus(connection);
      }
      runWorkers(
          connectionCount,
          (workerConnection, workerIndex) -> {
            copyOrders(
                workerConnection, index -> index / ROWS_PER_COPY % connectionCount == workerIndex);
            copyAccountsAndStock(workerConnection, key -> key % connectionCount == workerIndex);
          });
      createIndexes(connection, sharded);
    }
  }

  /**
   * Loads the shards of a middleware that has no COPY. Each endpoint is a plain PostgreSQL that
   * gets the keys equal to its index modulo the endpoint count, and generates its own share of the
   * IDs.
   */
  public void loadModuloShards() throws InterruptedException, ExecutionException {
    int shardCount = endpoints.size();
    int[] shardIndexes = new int[dataset.getOrderCount()];
    Arrays.parallelSetAll(shardIndexes, index -> dataset.computeBuyerId(index) % shardCount);
    runWorkers(
        shardCount,
        (connection, shardIndex) -> {
          createTables(
              connection,
              false,
              "(START %d INCREMENT %d)"
                  .formatted(
                      Math.ceilDiv(Dataset.MIN_GENERATED_ID, shardCount) * shardCount + shardIndex,
                      shardCount));
          copyOrders(connection, index -> shardIndexes[index] == shardIndex);
          copyAccountsAndStock(connection, key -> key % shardCount == shardIndex);
          createIndexes(connection, false);
        });
  }

  /** Lets decrements of one product run concurrently. No other system has that option. */
  public void declareEscrow() throws SQLException {
    if (isKiloshard()) {
      try (Connection connection = endpoints.getFirst().openConnection();
          Statement statement = connection.createStatement()) {
        statement.execute("ALTER TABLE stock ALTER COLUMN quantity SET (escrow = true)");
      }
    }
  }

  /** Catalog listings hide the internal schema, but name lookups find it. */
  private boolean isKiloshard() throws SQLException {
    return hasRows("SELECT 1 WHERE to_regnamespace('kiloshard') IS NOT NULL");
  }

  private boolean isCitus() throws SQLException {
    return hasRows("SELECT 1 WHERE to_regnamespace('citus') IS NOT NULL");
  }

  /** Citus needs the distribution column in every unique key. */
  private void distributeOnCitus(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (order_id, buyer_id)");
      statement.execute("SELECT create_distributed_table('orders', 'buyer_id')");
      statement.execute("SELECT create_distributed_table('accounts', 'account_id')");
      if (dataset.getVariant().hasCheckout()) {
        statement.execute("SELECT create_distributed_table('order_items', 'order_id')");
        statement.execute("SELECT create_distributed_table('stock', 'product_id')");
      }
    }
  }

  /** Whether {@link #loadDataset} would drop a table. */
  public boolean hasExistingTables() throws SQLException {
    return hasRows(
        TABLE_NAMES.stream()
            .map(name -> "to_regclass('" + name + "')")
            .collect(
                Collectors.joining(", ", "SELECT 1 FROM pg_catalog.pg_class WHERE oid IN (", ")")));
  }

  private boolean hasRows(String query) throws SQLException {
    try (Connection connection = endpoints.getFirst().openConnection();
        Statement statement = connection.createStatement()) {
      return statement.executeQuery(query).next();
    }
  }

  private void createTables(Connection connection, boolean sharded, String identityOptions)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("DROP TABLE IF EXISTS " + String.join(", ", TABLE_NAMES));
      statement.execute(
          """
          CREATE TABLE orders (
            order_id     bigint GENERATED BY DEFAULT AS IDENTITY %s PRIMARY KEY,
            buyer_id     %s NOT NULL,
            merchant_id  bigint NOT NULL,
            status       integer NOT NULL,
            amount_cents bigint NOT NULL,
            created_at   timestamptz NOT NULL DEFAULT now(),
            note         text NOT NULL%s
          ) %s
          """
              .formatted(
                  identityOptions,
                  dataset.getKeyType(),
                  dataset.getVariant().hasLongTail() ? ", order_number text NOT NULL" : "",
                  sharded ? "WITH (shard_key = 'buyer_id')" : ""));
      statement.execute(
          "CREATE TABLE accounts (account_id bigint PRIMARY KEY, balance_cents bigint NOT NULL)"
              + (sharded ? " WITH (shard_key = 'account_id')" : ""));
      if (dataset.getVariant().hasCheckout()) {
        statement.execute(
            """
            CREATE TABLE order_items (
              order_id    bigint,
              line_number integer,
              product_id  bigint NOT NULL,
              quantity    integer NOT NULL,
              PRIMARY KEY (order_id, line_number)
            )
            """
                + (sharded ? "WITH (shard_key = 'order_id', parent = 'orders')" : ""));
        statement.execute(
            "CREATE TABLE stock (product_id bigint PRIMARY KEY, quantity bigint NOT NULL)"
                + (sharded ? " WITH (shard_key = 'product_id')" : ""));
      }
    }
  }

  private void createIndexes(Connection connection, boolean sharded) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("CREATE INDEX ON orders (buyer_id, created_at, order_id)");
      boolean hasLongTail = dataset.getVariant().hasLongTail();
      statement.execute(
          "CREATE INDEX ON orders (merchant_id, created_at, order_id)"
              + (sharded && hasLongTail
                  ? " INCLUDE (buyer_id, status, amount_cents, note) WITH (global = true)"
                  : ""));
      if (hasLongTail) {
        statement.execute(
            isCitus()
                ? "CREATE INDEX ON orders (order_number)"
                : "ALTER TABLE orders ADD UNIQUE (order_number)");
      }
      // Empty statistics of order_items would be misleading.
      statement.execute(
          "VACUUM ANALYZE orders, accounts"
              + (dataset.getVariant().hasCheckout() ? ", stock" : ""));
    }
  }

  private void runWorkers(int workerCount, Worker worker)
      throws InterruptedException, ExecutionException {
    List<Callable<Integer>> tasks =
        IntStream.range(0, workerCount)
            .<Callable<Integer>>mapToObj(
                index ->
                    () -> {
                      try (Connection connection =
                          endpoints.get(index % endpoints.size()).openConnection()) {
                        worker.loadShare(connection, index);
                        return index;
                      }
                    })
            .toList();
    try (var executor = Executors.newFixedThreadPool(connectionCount)) {
      for (Future<Integer> task : executor.invokeAll(tasks)) {
        task.get();
      }
    }
  }

  private void copyOrders(Connection connection, IntPredicate indexFilter)
      throws SQLException, IOException {
    copyRows(
        connection,
        "orders",
        IntStream.range(0, dataset.getOrderCount()).filter(indexFilter),
        this::appendOrder);
  }

  private void copyAccountsAndStock(Connection connection, IntPredicate idFilter)
      throws SQLException, IOException {
    copyRows(
        connection,
        "accounts",
        IntStream.rangeClosed(1, dataset.getBuyerCount()).filter(idFilter),
        (text, key) -> appendQuantity(text, key, Dataset.INITIAL_BALANCE_CENTS));
    if (dataset.getVariant().hasCheckout()) {
      copyRows(
          connection,
          "stock",
          IntStream.rangeClosed(1, dataset.getProductCount()).filter(idFilter),
          (text, key) -> appendQuantity(text, key, Dataset.INITIAL_STOCK));
    }
  }

  private static void copyRows(
      Connection connection, String table, IntStream rows, ObjIntConsumer<StringBuilder> rowWriter)
      throws SQLException, IOException {
    var iterator = rows.iterator();
    while (iterator.hasNext()) {
      var text = new StringBuilder();
      int rowCount = 0;
      for (; rowCount < ROWS_PER_COPY && iterator.hasNext(); rowCount++) {
        rowWriter.accept(text, iterator.nextInt());
      }
      long copiedCount =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY " + table + " FROM STDIN", new StringReader(text.toString()));
      if (copiedCount != rowCount) {
        throw new IllegalStateException(
            "COPY reported %d rows for %s instead of %d".formatted(copiedCount, table, rowCount));
      }
    }
  }

  private void appendOrder(StringBuilder text, int orderIndex) {
    int buyerId = dataset.computeBuyerId(orderIndex);
    int merchantId = dataset.computeMerchantId(orderIndex);
    long createdMicros = Dataset.computeCreatedMicros(orderIndex);
    long amountCents = dataset.computeAmountCents(buyerId, merchantId, createdMicros);
    text.append(dataset.computeOrderId(orderIndex, buyerId)).append('\t');
    text.append(dataset.getKeyType().formatKey(buyerId))
        .append('\t')
        .append(merchantId)
        .append('\t')
        .append(dataset.isCancelled(orderIndex) ? Dataset.CANCELLED_STATUS : 0)
        .append('\t');
    text.append(amountCents).append('\t').append(Timestamps.formatMicros(createdMicros));
    text.append('\t').append(dataset.getNote(amountCents));
    if (dataset.getVariant().hasLongTail()) {
      text.append('\t').append(Dataset.formatOrderNumber(dataset.computeOrderNumber(orderIndex)));
    }
    text.append('\n');
  }

  private static void appendQuantity(StringBuilder text, int key, long quantity) {
    text.append(key).append('\t').append(quantity).append('\n');
  }
}
