package io.kiloshard.sql.ddl;

/** The command of a schema change, in as much detail as decides what it can affect. */
public enum ChangeKind {
  /** Except for a partition, which counts as {@link #ALTER_TABLE}. */
  CREATE_TABLE,
  /** ALTER TABLE whose every action is an ADD. */
  EXTEND_TABLE,
  /** ALTER TABLE whose every action sets or drops a default. */
  CHANGE_DEFAULT,
  /** ALTER TABLE that only validates constraints, and so blocks no write. */
  VALIDATE_CONSTRAINT,
  ALTER_TABLE,
  DROP_TABLE,
  DROP_TABLE_CASCADE,
  CREATE_INDEX,
  CREATE_UNIQUE_INDEX,
  /** Also DROP INDEX. */
  ALTER_INDEX,
  /** A change of tables or indexes that may also change types, views or functions. */
  OTHER_RELATION_CHANGE,
  TRUNCATE,
  TRUNCATE_CASCADE,
  COMMENT,
  GRANT,
  CREATE_VIEW,
  /** CREATE or DROP of a schema without objects. */
  EMPTY_SCHEMA,
  /**
   * Any other CREATE without OR REPLACE, except that of an extension, or a publication's change.
   */
  CREATE_OBJECT,
  ALTER_SEQUENCE,
  /** Any other change or drop of a view, sequence, statistics object, function or trigger. */
  ALTER_OBJECT,
  /** Also DROP DOMAIN. */
  ALTER_DOMAIN,
  OTHER;

  /** Tests for a command that defines a table or an index. */
  public boolean definesRelation() {
    return switch (this) {
      case CREATE_TABLE,
          VALIDATE_CONSTRAINT,
          EXTEND_TABLE,
          CHANGE_DEFAULT,
          ALTER_TABLE,
          DROP_TABLE,
          DROP_TABLE_CASCADE,
          CREATE_INDEX,
          CREATE_UNIQUE_INDEX,
          ALTER_INDEX,
          OTHER_RELATION_CHANGE ->
          true;
      default -> false;
    };
  }
}
