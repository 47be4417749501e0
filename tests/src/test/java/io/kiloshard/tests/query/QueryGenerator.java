package io.kiloshard.tests.query;

import static java.util.stream.Collectors.joining;

import io.kiloshard.tests.query.Relation.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * Generates valid statements whose results are fully determined: every LIMIT follows an ORDER BY of
 * all outputs. Literals are enclosed in {@code «»}, so that the caller can inline or bind them.
 */
final class QueryGenerator {
  private static final int MAX_DEPTH = 2;

  private final Random random;
  private final List<String> orderIds;
  private final boolean composesRollups;
  private final List<Relation> commonTables = new ArrayList<>();
  private int aliasCount;
  private boolean hasExtremum;
  private Relation writtenTable;

  /**
   * Creates a generator.
   *
   * @param composesRollups whether a ROLLUP may be sorted, deduplicated or nested. Before version
   *     18, PostgreSQL's own answer then depends on its plan, which ignores that grouping sets
   *     produce NULLs
   */
  QueryGenerator(long seed, List<String> orderIds, boolean composesRollups) {
    this.composesRollups = composesRollups;
    this.random = new Random(seed);
    this.orderIds = orderIds;
  }

  String generateStatement() {
    aliasCount = 0;
    writtenTable = null;
    hasExtremum = false;
    commonTables.clear();
    var with = new StringJoiner(", ", "WITH ", " ").setEmptyValue("");
    while (drawBoolean(12)) {
      Relation body = generateQuery(1, List.of(), List.of());
      String name = createAlias();
      with.add(name + " AS (" + body.sql() + ")");
      commonTables.add(new Relation(name, body.columns()));
    }
    return with
        + (drawBoolean(6) ? generateModification() : generateQuery(0, List.of(), List.of()).sql());
  }

  /** Returns the table that the last statement writes, or null for a query. */
  Relation getWrittenTable() {
    return writtenTable;
  }

  private String generateModification() {
    // A write to a reference table cannot read a sharded table.
    Relation table =
        chooseElement(
            Relation.TABLES.stream()
                .filter(candidate -> !candidate.equals(Relation.PRODUCTS))
                .toList());
    writtenTable = table;
    List<Value> scope = table.qualifyColumns("target");
    Value column = table.columns().getLast();
    String head =
        drawBoolean(40)
            ? "DELETE FROM " + table.sql() + " target"
            : "UPDATE %s target SET %s = %s"
                .formatted(
                    table.sql(), column.sql(), generateScalar(0, scope, column.domain()).sql());
    return head + " WHERE " + generatePredicate(0, scope) + (drawBoolean(70) ? " RETURNING *" : "");
  }

  /** Generates a query with outputs in {@code domains}, or with any outputs if that is empty. */
  private Relation generateQuery(int depth, List<Value> outer, List<Domain> domains) {
    Relation query = generateSelect(depth, outer, domains);
    var sql = new StringBuilder(query.sql());
    List<Domain> outputDomains = query.columns().stream().map(Value::domain).toList();
    boolean isComplete = query.sql().endsWith(" ");
    while (!isComplete && drawBoolean(10)) {
      sql.append(
          chooseText(" UNION ALL ", " UNION ALL ", " UNION ", " EXCEPT ", " INTERSECT ALL "));
      sql.append('(').append(generateSelect(depth + 1, outer, outputDomains).sql()).append(')');
    }
    if (!isComplete && drawBoolean(depth == 0 ? 40 : 15)) {
      sql.append(generateOrder(List.of(), outputDomains.size()));
    }
    return new Relation(sql.toString(), query.columns());
  }

  /** The text ends with a space if no set operation or ORDER BY may follow. */
  private Relation generateSelect(int depth, List<Value> outer, List<Domain> requiredDomains) {
    var scope = new ArrayList<Value>();
    String input = generateFrom(depth, scope) + generateWhere(depth, scope, outer);
    List<Domain> domains =
        requiredDomains.isEmpty()
            ? Stream.generate(() -> chooseColumn(scope).domain())
                .limit(random.nextInt(1, 5))
                .toList()
            : requiredDomains;
    boolean isGrouped = drawBoolean(30);
    var items = new StringJoiner(", ");
    var groupKeys = new ArrayList<String>();
    var groupedItems = new HashSet<String>();
    var outputs = new ArrayList<Value>();
    for (Domain domain : domains) {
      String name = "x" + (outputs.size() + 1);
      String item;
      if (isGrouped && drawBoolean(55)) {
        item = generateAggregate(depth, scope, domain);
      } else if (isGrouped) {
        item = generateScalar(MAX_DEPTH, scope, domain).sql().replaceAll("[«»]", "");
        groupedItems.add(item);
        groupKeys.add(chooseText(item, name, Integer.toString(outputs.size() + 1)));
      } else {
        item =
            drawBoolean(5)
                ? generateWindowCall(scope, domain)
                : generateScalar(depth, scope, domain).sql();
      }
      items.add(item + " AS " + name);
      outputs.add(new Value(name, domain));
    }
    if (isGrouped && depth == 0 && requiredDomains.isEmpty() && drawBoolean(50)) {
      String name = "x" + (outputs.size() + 1);
      items.add(generateSummary(scope) + "::text AS " + name);
      outputs.add(new Value(name, Domain.NOTE));
    }
    String distinct = drawBoolean(10) ? "DISTINCT " : "";
    // PostgreSQL sorts two equal items as one, although a ROLLUP gives them different values.
    boolean isRollup =
        groupedItems.size() == groupKeys.size()
            && !groupKeys.isEmpty()
            && drawBoolean(8)
            && (composesRollups || (depth == 0 && distinct.isEmpty()));
    String tail = isGrouped ? generateGrouping(groupKeys, isRollup) : "";
    if (isRollup && !composesRollups) {
      tail += " ";
    }
    if (!isGrouped && distinct.isEmpty() && drawBoolean(depth == 0 ? 35 : 10)) {
      String key = chooseColumn(scope).sql();
      distinct = drawBoolean(20) ? "DISTINCT ON (" + key + ") " : "";
      tail = generateOrder(List.of(key), outputs.size());
    }
    return new Relation("SELECT " + distinct + items + " FROM " + input + tail, outputs);
  }

  private String generateGrouping(List<String> keys, boolean isRollup) {
    String list = String.join(", ", keys);
    String groupBy =
        keys.isEmpty() ? "" : " GROUP BY " + (isRollup ? "ROLLUP (" + list + ")" : list);
    return groupBy + (drawBoolean(25) ? " HAVING count(*) " + chooseText("> 1", "< 4", "> 6") : "");
  }

  private String generateOrder(List<String> leadingKeys, int outputCount) {
    var keys = new ArrayList<String>();
    for (int number = 1; number <= outputCount; number++) {
      keys.add(chooseText("", "x") + number);
    }
    Collections.shuffle(keys, random);
    keys.addAll(0, leadingKeys);
    keys.replaceAll(
        key ->
            key
                + chooseText("", "", " DESC")
                + chooseText("", "", "", " NULLS FIRST", " NULLS LAST"));
    int limit = random.nextInt(25);
    // PostgreSQL 15 and 18 fail with 21000 on WITH TIES over an indexed min or max.
    String ties = leadingKeys.isEmpty() && hasExtremum ? " ROWS ONLY" : " ROWS WITH TIES";
    return " ORDER BY "
        + String.join(", ", keys)
        + (drawBoolean(30) ? " OFFSET «" + random.nextInt(drawBoolean(70) ? 5 : 90) + "»" : "")
        + chooseText(
            "", " LIMIT " + limit, " LIMIT «" + limit + "»", " FETCH FIRST " + limit + ties)
        + " ";
  }

  /** Adds the columns of the generated relations to {@code scope}. */
  private String generateFrom(int depth, List<Value> scope) {
    var from = new StringBuilder();
    int relationCount =
        drawBoolean(depth == 0 ? 45 : 80) ? 1 : random.nextInt(2, depth == 0 ? 4 : 3);
    for (int index = 0; index < relationCount; index++) {
      String alias = createAlias();
      boolean isLateral = index > 0 && depth == 0 && drawBoolean(8);
      Relation relation =
          isLateral ? generateDerivedTable(depth, List.copyOf(scope)) : chooseRelation(depth);
      List<Value> columns = relation.qualifyColumns(alias);
      String entry = relation.sql() + " " + alias;
      if (index == 0) {
        from.append(entry);
      } else if (isLateral) {
        from.append(chooseText(" JOIN", " LEFT JOIN")).append(" LATERAL " + entry + " ON true");
      } else {
        from.append(
            chooseText(
                " JOIN ",
                " JOIN ",
                " JOIN ",
                " LEFT JOIN ",
                " LEFT JOIN ",
                " RIGHT JOIN ",
                " FULL JOIN "));
        from.append(entry).append(" ON ").append(generateEquality(columns, scope));
        if (drawBoolean(25)) {
          from.append(" AND ")
              .append(generatePredicate(MAX_DEPTH, drawBoolean(50) ? columns : scope));
        }
      }
      scope.addAll(columns);
    }
    return from.toString();
  }

  private Relation chooseRelation(int depth) {
    if (!commonTables.isEmpty() && drawBoolean(50)) {
      return chooseElement(commonTables);
    }
    if (depth < MAX_DEPTH && drawBoolean(18)) {
      return generateDerivedTable(depth, List.of());
    }
    return chooseElement(drawBoolean(55) ? Relation.TABLES.subList(0, 3) : Relation.TABLES);
  }

  private Relation generateDerivedTable(int depth, List<Value> outer) {
    Relation query = generateQuery(depth + 1, outer, List.of());
    return new Relation("(" + query.sql() + ")", query.columns());
  }

  /** Prefers the first matching pair, which is often a pair of keys. */
  private String generateEquality(List<Value> left, List<Value> right) {
    var equalities = new ArrayList<String>();
    for (Value column : left) {
      filterByDomain(right, column.domain())
          .forEach(other -> equalities.add(column.sql() + " = " + other.sql()));
    }
    if (equalities.isEmpty()) {
      return left.getFirst().sql() + "::text = " + right.getFirst().sql() + "::text";
    }
    return drawBoolean(60) ? equalities.getFirst() : chooseElement(equalities);
  }

  private String generateWhere(int depth, List<Value> scope, List<Value> outer) {
    var where = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
    if (!outer.isEmpty()) {
      where.add(generateEquality(scope, outer));
    }
    for (int count = 0; count < 2 && drawBoolean(45); count++) {
      where.add(generatePredicate(outer.isEmpty() ? depth : MAX_DEPTH, scope));
    }
    return where.toString();
  }

  private String generatePredicate(int depth, List<Value> scope) {
    Value column = chooseColumn(scope);
    Domain domain = column.domain();
    String name = column.sql();
    return switch (random.nextInt(depth < MAX_DEPTH ? 13 : 9)) {
      case 0, 1 -> name + " = " + generateLiteral(domain);
      case 2 -> generateLiteral(domain) + "::" + domain.getTypeName() + " = " + name;
      case 3 ->
          name + chooseText(" < ", " >= ", " <> ", " IS DISTINCT FROM ") + generateLiteral(domain);
      case 4 -> name + chooseText(" IN (", " IN (", " NOT IN (") + generateLiterals(domain) + ")";
      case 5 ->
          domain == Domain.TAGS
              ? "1 = ANY (" + name + ")"
              : "%s = ANY (ARRAY[%s]::%s[])"
                  .formatted(name, generateLiterals(domain), domain.getTypeName());
      case 6 -> name + chooseText(" IS NULL", " IS NOT NULL");
      case 7 ->
          "("
              + generatePredicate(depth, scope)
              + chooseText(" OR ", " OR ", " AND ")
              + generatePredicate(depth, scope)
              + ")";
      case 8 -> "NOT " + generatePredicate(depth, scope);
      case 9, 10 ->
          name
              + chooseText(" IN (", " IN (", " NOT IN (", " > ALL (")
              + generateSubquery(depth, scope, 15, domain)
              + ")";
      case 11 ->
          chooseText("EXISTS (", "NOT EXISTS (") + generateSubquery(depth, scope, 85, domain) + ")";
      default -> name + chooseText(" = ", " < ") + generateScalarSubquery(depth, scope, domain);
    };
  }

  private String generateSubquery(
      int depth, List<Value> scope, int correlatedPercent, Domain domain) {
    return generateQuery(
            depth + 1, drawBoolean(correlatedPercent) ? scope : List.of(), List.of(domain))
        .sql();
  }

  private String generateScalarSubquery(int depth, List<Value> outer, Domain domain) {
    var scope = new ArrayList<Value>();
    String input =
        generateFrom(depth + 1, scope)
            + generateWhere(depth + 1, scope, drawBoolean(60) ? outer : List.of());
    return drawBoolean(60)
        ? "(SELECT " + generateAggregate(MAX_DEPTH, scope, domain) + " FROM " + input + ")"
        : "(SELECT "
            + generateScalar(MAX_DEPTH, scope, domain).sql()
            + " FROM "
            + input
            + " ORDER BY 1 LIMIT 1)";
  }

  private Value generateScalar(int depth, List<Value> scope, Domain domain) {
    List<Value> columns = filterByDomain(scope, domain);
    if (depth < MAX_DEPTH && drawBoolean(4)) {
      return new Value(generateScalarSubquery(depth, scope, domain), domain);
    }
    String constant = "CAST(" + generateLiteral(domain) + " AS " + domain.getTypeName() + ")";
    String sql = columns.isEmpty() ? constant : chooseElement(columns).sql();
    return new Value(
        switch (random.nextInt(16)) {
          case 0 -> "coalesce(" + sql + ", " + constant + ")";
          case 1 -> "CASE WHEN " + generatePredicate(MAX_DEPTH, scope) + " THEN " + sql + " END";
          case 2 -> domain.isNumber() ? "(" + sql + " + 1)" : sql;
          default -> sql;
        },
        domain);
  }

  private String generateAggregate(int depth, List<Value> scope, Domain domain) {
    String argument = generateScalar(depth, scope, domain).sql();
    String filter =
        drawBoolean(15) ? " FILTER (WHERE " + generatePredicate(MAX_DEPTH, scope) + ")" : "";
    String distinct = drawBoolean(25) ? "DISTINCT " : "";
    if (domain == Domain.TOKEN) {
      return "mode() WITHIN GROUP (ORDER BY " + argument + ")" + filter;
    }
    if (!domain.isNumber() || drawBoolean(30)) {
      hasExtremum = true;
      return chooseText("min(", "max(") + argument + ")" + filter;
    }
    if (domain == Domain.MONEY
        || domain == Domain.SCORE
        || (domain != Domain.ORDER && drawBoolean(30))) {
      return "sum(" + distinct + argument + ")" + filter;
    }
    return "count(" + chooseText("*", distinct + chooseColumn(scope).sql()) + ")" + filter;
  }

  /** Generates an aggregate whose result lies in no domain. */
  private String generateSummary(List<Value> scope) {
    Value column = chooseElement(scope);
    return column.domain().isNumber()
        ? "avg(" + chooseText("", "", "DISTINCT ") + column.sql() + ")"
        : "jsonb_agg(" + column.sql() + " ORDER BY " + column.sql() + ")";
  }

  private String generateWindowCall(List<Value> scope, Domain domain) {
    String argument = generateScalar(MAX_DEPTH, scope, domain).sql();
    String partition = drawBoolean(75) ? "PARTITION BY " + chooseColumn(scope).sql() : "";
    return "first_value(%s) OVER (%s ORDER BY %s)".formatted(argument, partition, argument);
  }

  private String generateLiterals(Domain domain) {
    return Stream.generate(() -> generateLiteral(domain))
        .limit(random.nextInt(1, 6))
        .collect(joining(", "));
  }

  private String generateLiteral(Domain domain) {
    return "«" + domain.generateLiteral(random, orderIds) + "»";
  }

  /** Prefers the columns that can route. */
  private Value chooseColumn(List<Value> scope) {
    List<Value> keys = filterByDomain(scope, drawBoolean(70) ? Domain.BUYER : Domain.ORDER);
    return chooseElement(!keys.isEmpty() && drawBoolean(35) ? keys : scope);
  }

  private static List<Value> filterByDomain(List<Value> values, Domain domain) {
    return values.stream().filter(value -> value.domain() == domain).toList();
  }

  private String createAlias() {
    aliasCount++;
    return "t" + aliasCount;
  }

  private boolean drawBoolean(int percent) {
    return random.nextInt(100) < percent;
  }

  private String chooseText(String... alternatives) {
    return chooseElement(List.of(alternatives));
  }

  private <T> T chooseElement(List<T> elements) {
    return Domain.chooseElement(random, elements);
  }
}
