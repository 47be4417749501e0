package io.kiloshard.core.error;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** SQLSTATE codes that Kiloshard raises or inspects. Only class 08 means "outcome unknown". */
public final class SqlState {
  public static final String WARNING = "01000";
  public static final String OUTCOME_UNKNOWN = "08007";
  public static final String PROTOCOL_VIOLATION = "08P01";
  public static final String FEATURE_NOT_SUPPORTED = "0A000";
  public static final String NULL_VALUE_NOT_ALLOWED = "22004";
  public static final String INVALID_BYTE_SEQUENCE = "22021";
  public static final String INVALID_ESCAPE_SEQUENCE = "22025";
  public static final String INVALID_PARAMETER_VALUE = "22023";
  public static final String INVALID_TEXT_REPRESENTATION = "22P02";
  public static final String INVALID_BINARY_REPRESENTATION = "22P03";
  public static final String BAD_COPY_FILE_FORMAT = "22P04";
  public static final String NOT_NULL_VIOLATION = "23502";
  public static final String CARDINALITY_VIOLATION = "21000";
  public static final String FOREIGN_KEY_VIOLATION = "23503";
  public static final String UNIQUE_VIOLATION = "23505";
  public static final String CHECK_VIOLATION = "23514";
  public static final String ACTIVE_TRANSACTION = "25001";
  public static final String READ_ONLY_TRANSACTION = "25006";
  public static final String NO_ACTIVE_TRANSACTION = "25P01";
  public static final String IN_FAILED_TRANSACTION = "25P02";
  public static final String IDLE_TRANSACTION_TIMEOUT = "25P03";
  public static final String INVALID_STATEMENT_NAME = "26000";
  public static final String INVALID_AUTHORIZATION = "28000";
  public static final String INVALID_PASSWORD = "28P01";
  public static final String DEPENDENT_OBJECTS_STILL_EXIST = "2BP01";
  public static final String INVALID_CURSOR_NAME = "34000";
  public static final String INVALID_SAVEPOINT = "3B001";
  public static final String INVALID_DATABASE_NAME = "3D000";
  public static final String SERIALIZATION_FAILURE = "40001";
  public static final String DEADLOCK_DETECTED = "40P01";
  public static final String INSUFFICIENT_PRIVILEGE = "42501";
  public static final String SYNTAX_ERROR = "42601";
  public static final String INVALID_NAME = "42602";
  public static final String DUPLICATE_OBJECT = "42710";
  public static final String UNDEFINED_COLUMN = "42703";
  public static final String UNDEFINED_OBJECT = "42704";
  public static final String WRONG_OBJECT_TYPE = "42809";
  public static final String INVALID_COLUMN_REFERENCE = "42P10";
  public static final String UNDEFINED_FUNCTION = "42883";
  public static final String UNDEFINED_TABLE = "42P01";
  public static final String UNDEFINED_PARAMETER = "42P02";
  public static final String DUPLICATE_CURSOR = "42P03";
  public static final String DUPLICATE_PREPARED_STATEMENT = "42P05";
  public static final String DUPLICATE_TABLE = "42P07";
  public static final String INVALID_TABLE_DEFINITION = "42P16";
  public static final String UNAVAILABLE = "53000";
  public static final String OUT_OF_MEMORY = "53200";
  public static final String OVERLOADED = "53300";
  public static final String PROGRAM_LIMIT_EXCEEDED = "54000";
  public static final String STATEMENT_TOO_COMPLEX = "54001";
  public static final String OBJECT_NOT_IN_PREREQUISITE_STATE = "55000";
  public static final String OBJECT_IN_USE = "55006";
  public static final String LOCK_NOT_AVAILABLE = "55P03";
  public static final String QUERY_CANCELED = "57014";
  public static final String ADMIN_SHUTDOWN = "57P01";
  public static final String IDLE_SESSION_TIMEOUT = "57P05";
  public static final String INTERNAL_ERROR = "XX000";

  /** The classes of connections, conflicts, resources and the server. */
  private static final Pattern NON_VIOLATION = Pattern.compile("(08|28|40|53|55|57|58)...");

  private SqlState() {}

  /**
   * Whether {@code sqlState} can come from a constraint that a stored row violates, or whose
   * expression fails on it.
   */
  public static boolean mayBeViolation(@Nullable String sqlState) {
    return sqlState != null && !NON_VIOLATION.matcher(sqlState).matches();
  }
}
