package io.kiloshard.sql.analysis;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TimeChecks;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.testing.TestCatalog;
import io.kiloshard.sql.syntax.Parser;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EffectAnalyzerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    SELECT * FROM orders JOIN products USING (merchant_id)    | orders products       | ''           | false
    SELECT * FROM orders WHERE buyer_id = 1 FOR UPDATE        | orders                | orders       | true
    SELECT * FROM orders WHERE order_id = 1                   | orders                | ''           | false
    UPDATE orders SET amount = 0 WHERE buyer_id = 1           | orders                | orders       | true
    UPDATE items SET product_id = 2 WHERE item_id = 1         | items products        | items        | false
    DELETE FROM orders WHERE buyer_id = 1                     | orders items products | orders items | false
    DELETE FROM buyers WHERE buyer_id = 1                     | buyers orders         | buyers       | true
    INSERT INTO orders (buyer_id) VALUES (1)                  | orders buyers         | orders       | false
    """)
  void findsTablesAndSingleKey(
      String sql, String readTables, String writtenTables, boolean hasSingleKey) {
    var analyzer = new EffectAnalyzer(analyzeStatement(sql, TestCatalog.CATALOG));
    Effects effects = analyzer.findStatementEffects();
    assertThat(formatNames(effects.readTables())).isEqualTo(readTables);
    assertThat(formatNames(effects.writtenTables())).isEqualTo(writtenTables);
    assertThat(analyzer.findSingleKey() != null).isEqualTo(hasSingleKey);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
    SELECT 1 AS asset_config                   | UNBATCHABLE       | false
    SELECT 'pg_sleep' /* txid_current() */     | UNBATCHABLE       | false
    SELECT U&"txid\\005fcurrent"()              | UNBATCHABLE       | true
    SELECT nextval('tickets')                  | CALLS_NEXTVAL     | true
    SELECT ' {1}'::int[]                       | CONTAINER_LITERAL | true
    SELECT $1 -- '{1}'                         | CONTAINER_LITERAL | false
    DELETE FROM regions                        | SCANS_ROWS        | true
    INSERT INTO regions VALUES (1)             | SCANS_ROWS        | false
    """)
  void derivesFlagsFromTokens(String sql, Effects.Flag flag, boolean expected) {
    assertThat(
            new EffectAnalyzer(analyzeStatement(sql, TestCatalog.CATALOG))
                .findStatementEffects()
                .hasFlag(flag))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    regions | none | UPDATE public.REGIONS SET quantity = 1  | WRITE | true
    regions | none | UPDATE U&"\\0072egions" SET quantity = 1 | WRITE | true
    regions | none | UPDATE buyers SET region = 1            | WRITE | false
    regions | none | TABLE regions                           | READ  | false
    none    | past | INSERT INTO regions DEFAULT VALUES      | WRITE | true
    none    | past | SELECT $1::past                         | READ  | true
    none    | past | TABLE regions                           | READ  | false
    """)
  void sendsStartTimesOnlyIfTimeCheckIsReachable(
      String tableName,
      String typeName,
      String sql,
      ShardStatement.Access access,
      boolean expected) {
    Catalog catalog =
        TestCatalog.CATALOG.withTimeChecks(
            new TimeChecks(
                List.of(tableName), typeName.equals("none") ? List.of() : List.of(typeName)));
    Effects effects = new EffectAnalyzer(analyzeStatement(sql, catalog)).findStatementEffects();
    assertThat(ShardStatement.of(access, sql).withEffects(effects).needsStartTimes(catalog))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2", "02", "0x2", "0O2", "0b1_0", "(0X2)"})
  void sortsByOrdinalInAnyRadix(String ordinal) {
    Block block =
        analyzeStatement(
                "SELECT status, amount FROM orders ORDER BY " + ordinal, TestCatalog.CATALOG)
            .root();
    assertThat(block.findOutputIndex(block.getSortTerms().getFirst())).isOne();
  }

  private static String formatNames(@Nullable List<TableName> tables) {
    return requireNonNull(tables).stream().map(TableName::name).collect(joining(" "));
  }

  private static Analysis analyzeStatement(String sql, Catalog catalog) {
    return Analysis.analyzeStatement(
        sql, Parser.parseStatement(sql), catalog, TestCatalog.SEARCH_PATH);
  }
}
