package io.kiloshard.core.error;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.slf4j.LoggerFactory;

/**
 * An error or notice with the fields of a PostgreSQL ErrorResponse. It has no stack trace, because
 * it is an expected outcome on the request path.
 */
public class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final LinkedHashMap<Character, String> fields = new LinkedHashMap<>();

  /** Creates an error from ErrorResponse fields, keyed by their one-byte field type. */
  public SqlException(Map<Character, String> fields) {
    super(fields.get('M'), null, false, false);
    this.fields.putAll(fields);
  }

  public SqlException(String sqlState, String message) {
    super(message, null, false, false);
    fields.put('S', "ERROR");
    fields.put('V', "ERROR");
    fields.put('C', sqlState);
    fields.put('M', message);
  }

  /** Creates a 0A000 error. The message names the construct and the hint gives a rewrite. */
  public static SqlException unsupported(String message, String hint) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, message).withHint(hint);
  }

  /** Unwraps the failure of a future. Any other exception is a defect: it is logged as XX000. */
  public static SqlException from(Throwable failure) {
    if (failure instanceof SqlException error) {
      return error;
    }
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return from(cause);
    }
    LoggerFactory.getLogger(SqlException.class).error("Internal error", failure);
    return new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + failure);
  }

  /** Removes a position that refers to rewritten text. Returns this error if it has none. */
  public SqlException withoutPosition() {
    var remaining = new LinkedHashMap<>(getFields());
    return remaining.remove('P') == null ? this : new SqlException(remaining);
  }

  public SqlException withHint(String hint) {
    return withField('H', hint);
  }

  public SqlException withSeverity(String severity) {
    return withField('S', severity).withField('V', severity);
  }

  public SqlException withField(char fieldType, String value) {
    var copy = new LinkedHashMap<>(fields);
    copy.put(fieldType, value);
    return new SqlException(copy);
  }

  @Override
  public String getMessage() {
    return fields.getOrDefault('M', "");
  }

  public String getSqlState() {
    return fields.getOrDefault('C', SqlState.INTERNAL_ERROR);
  }

  public boolean hasSqlState(String sqlState) {
    return getSqlState().equals(sqlState);
  }

  /** Whether PostgreSQL's statement_timeout or lock_timeout raises this SQLSTATE. */
  public boolean hasTimeoutSqlState() {
    return hasSqlState(SqlState.QUERY_CANCELED) || hasSqlState(SqlState.LOCK_NOT_AVAILABLE);
  }

  public boolean isConstraintViolation() {
    return getSqlState().startsWith("23");
  }

  /** Whether a domain's constraint can have raised this error. That of a table names the table. */
  public boolean mayBeDomainViolation() {
    return SqlState.mayBeViolation(getSqlState()) && !getFields().containsKey('t');
  }

  public Map<Character, String> getFields() {
    return Collections.unmodifiableMap(fields);
  }
}
