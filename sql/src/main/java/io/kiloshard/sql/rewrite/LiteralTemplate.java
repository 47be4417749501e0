package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.sql.syntax.Expression.Literal;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose literals are replaced by parameters, so that statements of one shape share a
 * plan here and on the shards. Immutable.
 */
public final class LiteralTemplate {
  private final String sql;
  private final int[] parameterTypes;

  /** The replaced literals of the text that was parsed, by parameter index. */
  private final List<Literal> literals;

  private final Parameters parameters;
  private final boolean hasNestedLiterals;
  private final boolean isQuery;

  /** Null unless a parameter can be in a SET clause. */
  private final @Nullable String modifiedTableName;

  private final List<String> assignedColumnNames;

  LiteralTemplate(
      String sql,
      int[] parameterTypes,
      List<Literal> literals,
      Statement statement,
      boolean hasNestedLiterals) {
    this.hasNestedLiterals = hasNestedLiterals;
    this.sql = sql;
    this.parameterTypes = parameterTypes;
    this.literals = literals;
    parameters = Parameters.ofText(literals.stream().map(Literal::value).toArray(String[]::new));
    isQuery = statement instanceof Query;
    modifiedTableName =
        switch (statement) {
          case Modification modification -> modification.table().names().getLast();
          case Insert insert when hasNestedLiterals -> insert.table().names().getLast();
          default -> null;
        };
    assignedColumnNames =
        statement.getAssignments().stream()
            .flatMap(assignment -> assignment.columns().stream())
            .toList();
  }

  /** Creates the template of a statement that differs from {@code other} only in its values. */
  LiteralTemplate(LiteralTemplate other, Parameters parameters) {
    sql = other.sql;
    parameterTypes = other.parameterTypes;
    literals = other.literals;
    this.parameters = parameters;
    hasNestedLiterals = other.hasNestedLiterals;
    isQuery = other.isQuery;
    modifiedTableName = other.modifiedTableName;
    assignedColumnNames = other.assignedColumnNames;
  }

  public String getSql() {
    return sql;
  }

  public int[] getParameterTypes() {
    return parameterTypes.clone();
  }

  public Parameters getParameters() {
    return parameters;
  }

  /**
   * Whether the template replaces nested literals, as {@link LiteralExtractor} defines them. It can
   * then be invalid although its statement is valid.
   */
  public boolean hasNestedLiterals() {
    return hasNestedLiterals;
  }

  List<Literal> getLiterals() {
    return literals;
  }

  /**
   * Tests whether parameters of {@code inferredTypes} mean the same as the literals. Assigned to an
   * {@code interval day} column or field, the literal '5' is five days, but the parameter is five
   * seconds. A domain checks a parameter even if the statement assigns it to no row.
   */
  public boolean isEquivalent(int[] inferredTypes, Catalog catalog) {
    if (isQuery) {
      return true;
    }
    boolean hasUserType = false;
    for (int type : inferredTypes) {
      if (type == TypeOids.INTERVAL) {
        return false;
      }
      hasUserType |= TypeOids.isUserDefined(type);
    }
    return !(hasUserType && modifiedTableName != null && mayAssignDomain(catalog));
  }

  /** Ignores the schema of the table, and assumes the worst of a view. */
  private boolean mayAssignDomain(Catalog catalog) {
    return catalog.views().stream().anyMatch(view -> view.name().name().equals(modifiedTableName))
        || catalog.tables().stream()
            .filter(table -> table.name().name().equals(modifiedTableName))
            .flatMap(table -> table.columns().stream())
            .anyMatch(
                column ->
                    assignedColumnNames.contains(column.name())
                        && TypeOids.isUserDefined(column.typeOid())
                        && !column.hasPlainUserType());
  }
}
