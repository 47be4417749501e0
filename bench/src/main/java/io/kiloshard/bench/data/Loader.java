package io.kiloshard.bench.data;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Replaces the benchmark's tables and fills them with COPY. */
public final class Loader {
  public static final List<String> TABLE_NAMES =
      List.of("orders", "accounts", "order_items", "stock");

  private static final int MIN_BLOCK_COUNT = 16;
  private static final int MIN_BLOCK_ROWS = 500;
  private static final int MAX_BLOCK_ROWS = 100_000;

  /** The steps of a load, in their usual order. Only {@link #ROWS} can be shared by loaders. */
  public enum Step {
    TABLES,
    ROWS,
    INDEXES,
    /** Also fails if a part of the orders is missing. */
    VACUUM;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private interface Worker {
    void loadShare(Connection connection, int workerIndex) throws SQLException;
  }

  private interface BlockCopier {
    void copyBlock(DatasetCopier copier, int startIndex, int endIndex) throws SQLException;
  }

  private final List<Endpoint> endpoints;
  private final Dataset dataset;
  private final int connectionCount;
  private final LongAdder copiedOrderCount = new LongAdder();

  public Loader(List<Endpoint> endpoints, Dataset dataset, int connectionCount) {
    this.endpoints = endpoints;
    this.dataset = dataset;
    this.connectionCount = connectionCount;
  }

  /** Loads one database, which all endpoints serve. */
  public void loadDataset() throws SQLException, InterruptedException, ExecutionException {
    for (Step step : Step.values()) {
      runStep(step, LoadPart.WHOLE);
    }
  }

  public void runStep(Step step, LoadPart part)
      throws SQLException, InterruptedException, ExecutionException {
    try (Connection connection = endpoints.getFirst().openConnection()) {
      switch (step) {
        case TABLES -> {
          boolean sharded = isKiloshard();
          // With a sequence option, Kiloshard would use the sequence instead of global IDs.
          createTables(
              connection, sharded, sharded ? "" : "(START " + Dataset.MIN_GENERATED_ID + ")");
          if (isCitus()) {
            distributeOnCitus(connection);
          }
        }
        case ROWS -> copyPart(part);
        case INDEXES -> createIndexes(connection, isKiloshard());
        case VACUUM -> {
          vacuumTables(connection);
          checkOrderCount(connection);
        }
      }
    }
  }

  public long getCopiedOrderCount() {
    return copiedOrderCount.sum();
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
          var copier = new DatasetCopier(connection, dataset);
          copier.copyOrders(
              IntStream.range(0, shardIndexes.length)
                  .filter(index -> shardIndexes[index] == shardIndex));
          copyAccountsAndStock(
              copier,
              keyCount ->
                  IntStream.rangeClosed(1, keyCount).filter(key -> key % shardCount == shardIndex));
          createIndexes(connection, false);
          vacuumTables(connection);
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
    }
  }

  private void checkOrderCount(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT count(*) FROM orders WHERE order_id < " + Dataset.MIN_GENERATED_ID)) {
      rows.next();
      if (rows.getLong(1) != dataset.getOrderCount()) {
        throw new IllegalStateException(
            "the table has %d of %d orders; load each --part once, with the same --orders"
                .formatted(rows.getLong(1), dataset.getOrderCount()));
      }
    }
  }

  private void vacuumTables(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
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

  /**
   * Each block is one transaction. Parts take the blocks in turn, and so do the connections of one
   * part, so that the rows are stored in about the order of their creation times.
   */
  private void copyPart(LoadPart part) throws InterruptedException, ExecutionException {
    copyBlocks(
        part,
        dataset.getOrderCount(),
        (copier, start, end) -> {
          copier.copyOrders(IntStream.range(start, end));
          copiedOrderCount.add(end - start);
        });
    copyBlocks(
        part,
        Math.max(dataset.getBuyerCount(), getStockCount()),
        (copier, start, end) ->
            copyAccountsAndStock(
                copier, keyCount -> IntStream.rangeClosed(start + 1, Math.min(end, keyCount))));
  }

  private void copyBlocks(LoadPart part, int rowCount, BlockCopier blockCopier)
      throws InterruptedException, ExecutionException {
    int blockRows = Math.clamp(rowCount / MIN_BLOCK_COUNT, MIN_BLOCK_ROWS, MAX_BLOCK_ROWS);
    long stride = (long) part.count() * blockRows;
    var nextStart = new AtomicLong((part.number() - 1L) * blockRows);
    runWorkers(
        connectionCount,
        (connection, _) -> {
          var copier = new DatasetCopier(connection, dataset);
          try {
            for (long start = nextStart.getAndAdd(stride);
                start < rowCount;
                start = nextStart.getAndAdd(stride)) {
              blockCopier.copyBlock(
                  copier, (int) start, (int) Math.min(start + blockRows, rowCount));
            }
          } finally {
            // After a failure, the other workers stop too.
            nextStart.set(rowCount);
          }
        });
  }

  /** {@code keyLister} selects from the keys 1 to its argument. */
  private void copyAccountsAndStock(DatasetCopier copier, IntFunction<IntStream> keyLister)
      throws SQLException {
    copier.copyQuantities(
        "accounts", keyLister.apply(dataset.getBuyerCount()), Dataset.INITIAL_BALANCE_CENTS);
    copier.copyQuantities("stock", keyLister.apply(getStockCount()), Dataset.INITIAL_STOCK);
  }

  private int getStockCount() {
    return dataset.getVariant().hasCheckout() ? dataset.getProductCount() : 0;
  }
}
