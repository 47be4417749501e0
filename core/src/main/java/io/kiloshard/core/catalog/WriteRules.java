package io.kiloshard.core.catalog;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a shard does for a write besides storing its rows. The planner needs this to decide whether
 * it may run the write in several steps.
 *
 * @param partitionRoot the top-level table of a partition
 * @param deferrableKeys the unique indexes that can hold duplicates until they are checked
 * @param keyChecks the CHECK constraints that depend on the shard key or routing ID, if the table
 *     has a global unique key
 */
public record WriteRules(
    @Nullable TableName partitionRoot,
    List<Trigger> triggers,
    List<String> deferrableKeys,
    List<Check> keyChecks) {
  /** The operations that fire triggers. */
  public enum Event {
    INSERT,
    UPDATE,
    DELETE
  }

  /**
   * A row trigger.
   *
   * @param assignedColumns those that it can set in the row to be stored
   * @param readsKey whether it can depend on an inserted row's shard key or routing ID
   * @param isRecomputation whether it has no WHEN condition, and each call overwrites what the
   *     earlier calls for the same group of rows have stored
   * @param deferrableName the name of a deferrable constraint trigger, and otherwise null
   */
  public record Trigger(
      boolean isBefore,
      Set<Event> events,
      TableAccess access,
      List<String> assignedColumns,
      boolean readsKey,
      boolean hasTransitionTable,
      boolean isRecomputation,
      @Nullable String deferrableName) {}

  /** A CHECK constraint, and the columns that its SQL {@code expression} reads. */
  public record Check(String name, String expression, List<String> columns) {}
}
