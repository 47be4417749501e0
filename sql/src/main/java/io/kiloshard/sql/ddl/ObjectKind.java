package io.kiloshard.sql.ddl;

/** What a schema change creates, alters or drops. */
public enum ObjectKind {
  TABLE,
  INDEX,
  DOMAIN,
  /** Another kind of object, or another command, such as GRANT or TRUNCATE. */
  OTHER
}
