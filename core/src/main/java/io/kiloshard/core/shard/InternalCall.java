package io.kiloshard.core.shard;

/**
 * Builds the statements that may call a privileged function of the schema {@code kiloshard}. Such a
 * function checks that the top-level statement starts with {@link #MARKER}, and the lexer refuses
 * that comment in client SQL. See journal/internal-calls.md.
 */
public final class InternalCall {
  public static final String MARKER = "/* kiloshard internal */";

  private InternalCall() {}

  /**
   * Returns a SELECT that starts with {@code call}, such as {@code "lock_catalog($1)"}. Any other
   * function or operator in {@code call} must be schema-qualified, because the client controls
   * {@code search_path}. Client values must be parameters, and a semicolon is not allowed.
   */
  public static String createSql(String call) {
    return MARKER + " SELECT kiloshard." + call;
  }
}
