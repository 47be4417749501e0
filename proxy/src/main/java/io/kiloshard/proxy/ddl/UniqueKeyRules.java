package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.plan.KeySql;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the global form of the unique indexes that one shard cannot enforce. */
final class UniqueKeyRules {
  private UniqueKeyRules() {}

  static GlobalUniqueKey defineKey(
      Relation relation, ShardSchema schema, Relation.UniqueKey key, TableName claims) {
    Iterator<String> expressions = splitExpressions(key.expressions()).iterator();
    var parts = new ArrayList<GlobalUniqueKey.Part>();
    for (Relation.KeyPart part : key.parts()) {
      if (!part.deterministic() || !KeySql.supportsType(part.operandType().name())) {
        throw createError(
            relation,
            key,
            "has a nondeterministic collation or a value of type " + part.typeName());
      }
      String column = part.column();
      parts.add(
          new GlobalUniqueKey.Part(
              column,
              column == null ? expressions.next() : SqlText.quoteIdentifier(column),
              part.typeName(),
              part.operandType()));
    }
    List<String> texts =
        Stream.concat(
                parts.stream().map(GlobalUniqueKey.Part::expression),
                Stream.ofNullable(key.predicate()))
            .toList();
    boolean readsWholeRow = texts.stream().anyMatch(sql -> !KeySql.listRowTokens(sql).isEmpty());
    List<String> columns =
        texts.stream()
            .flatMap(sql -> KeySql.listNameTokens(sql).stream())
            .map(Token::value)
            .filter(name -> relation.findAttribute(name).isPresent())
            .distinct()
            .toList();
    var defined =
        new GlobalUniqueKey(
            key.name(),
            claims,
            parts,
            key.predicate(),
            columns,
            key.nullsDistinct(),
            readsWholeRow
                || columns.stream()
                    .anyMatch(
                        name ->
                            relation.isComputed(name)
                                || RoutineRules.isAssignedByTrigger(relation, schema, name)),
            /* lacksClaims= */ false);
    checkKey(relation, key, defined);
    return defined;
  }

  /** Defines the key of a partition, which shares the claims of an equal key of {@code root}. */
  static GlobalUniqueKey definePartitionKey(
      Relation relation, ShardSchema schema, Relation.UniqueKey key, Table root) {
    GlobalUniqueKey rootKey =
        schema.findRelation(relation.rootOid()).orElseThrow().uniqueKeys().stream()
            .filter(key::hasSameDefinition)
            .flatMap(
                equal ->
                    root.globalUniqueKeys().stream()
                        .filter(global -> global.name().equals(equal.name())))
            .findFirst()
            .orElseThrow(
                () ->
                    createError(
                        relation, key, "is not defined on the top-level table " + root.name()));
    GlobalUniqueKey defined = defineKey(relation, schema, key, rootKey.claims());
    if (defined.isAssignedImplicitly() && !rootKey.isAssignedImplicitly()) {
      throw createError(relation, key, "can be set by a trigger that " + root.name() + " lacks");
    }
    return defined.withLacksClaims(rootKey.lacksClaims());
  }

  /** Tests whether the claims of {@code previous} are exactly those that {@code key} needs. */
  static boolean keepsClaims(Relation.UniqueKey previous, Relation.UniqueKey key) {
    return previous.fileNode() == key.fileNode()
        && IntStream.range(0, key.parts().size())
            .allMatch(
                index ->
                    key.parts()
                        .get(index)
                        .enumLabels()
                        .containsAll(previous.parts().get(index).enumLabels()));
  }

  private static void checkKey(Relation relation, Relation.UniqueKey key, GlobalUniqueKey defined) {
    if (!key.isImmediate()) {
      throw createError(relation, key, "is deferrable");
    }

    // SET NULL only removes a key of plain columns.
    boolean ignoresNulls =
        key.nullsDistinct() && key.expressions() == null && key.predicate() == null;
    for (ForeignKey foreignKey : relation.foreignKeys()) {
      if ((foreignKey.cascadesUpdates()
              || foreignKey.assignsDefaults()
              || foreignKey.assignsColumns() && (!ignoresNulls || defined.isAssignedImplicitly()))
          && (defined.isAssignedImplicitly()
              || !Collections.disjoint(foreignKey.columns(), defined.columns()))) {
        throw createError(
            relation,
            key,
            "can be changed by an action of foreign key \"" + foreignKey.name() + '"');
      }
    }
  }

  private static List<String> splitExpressions(@Nullable String list) {
    var expressions = new ArrayList<String>();
    var cursor = new TokenCursor(Objects.requireNonNullElse(list, ""));
    while (!cursor.isAtEnd()) {
      int start = cursor.peek().start();
      while (!cursor.isAtEnd() && !cursor.isAt(",")) {
        cursor.skipBalanced();
      }
      expressions.add(cursor.getSql().substring(start, cursor.getPreviousEnd()));
      cursor.acceptTokens(",");
    }
    return expressions;
  }

  private static SqlException createError(
      Relation relation, Relation.UniqueKey key, String reason) {
    return SqlException.unsupported(
        "unique constraint \"%s\" of table %s needs the shard key, because it %s"
            .formatted(key.name(), relation.name(), reason),
        "Add the shard key to the constraint.");
  }
}
