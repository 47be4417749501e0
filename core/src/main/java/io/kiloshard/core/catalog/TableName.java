package io.kiloshard.core.catalog;

/** A schema-qualified table name, without quotes. */
public record TableName(String schema, String name) {
  public String toSql() {
    return SqlText.quoteIdentifier(schema) + "." + SqlText.quoteIdentifier(name);
  }

  @Override
  public String toString() {
    return schema + "." + name;
  }
}
