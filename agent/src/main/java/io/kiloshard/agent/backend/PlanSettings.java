package io.kiloshard.agent.backend;

import io.kiloshard.core.notify.Notification;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardStatement;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the settings under which one backend has built its cached plans. A plan keeps the names,
 * privileges, converted literals and folded calls of that time, also inside a function.
 */
final class PlanSettings {
  private static final ShardStatement DISCARD_PLANS = Command.createStatement("DISCARD PLANS");

  /** These differ between one client's batches and transactions, and change no plan's result. */
  private static final Set<String> NEUTRAL_NAMES =
      Set.of(
          "statement_timeout",
          "lock_timeout",
          "seq_page_cost",
          "random_page_cost",
          "default_transaction_isolation",
          "default_transaction_read_only",
          "default_transaction_deferrable",
          Notification.STATEMENT_SETTING);

  /** Null if the plans may be those of any settings. */
  private @Nullable SessionSettings settings;

  /** {@code settings} apply only once this has succeeded. */
  private @Nullable Command discard;

  private @Nullable SessionSettings firstSettings;
  private boolean hasSeveralSearchPaths;

  /** The session that has recorded {@code firstSettings}. */
  private long firstSessionId;

  private boolean hasSeveralSessions;

  PlanSettings(SessionSettings initial) {
    settings = initial;
  }

  boolean isValidFor(SessionSettings target) {
    return settings != null
        && (discard == null || !discard.getCommandTag().isEmpty())
        && (settings.equals(target) || adoptIfEquivalent(settings, target));
  }

  /** Makes the next comparison with {@code target} cheap. */
  private boolean adoptIfEquivalent(SessionSettings current, SessionSettings target) {
    boolean isEquivalent =
        NEUTRAL_NAMES.containsAll(SettingCommands.findDifferences(current, target));
    settings = isEquivalent ? target : current;
    return isEquivalent;
  }

  /** Appends the command after which the backend builds its plans again, under {@code target}. */
  void appendDiscard(List<Command> commands, SessionSettings target) {
    settings = target;
    discard = new Command(DISCARD_PLANS);
    commands.add(discard);
  }

  void markUnknown() {
    settings = null;
  }

  boolean hasRecordedSearchPath() {
    return firstSettings != null;
  }

  boolean hasSeveralSessions() {
    return hasSeveralSessions;
  }

  boolean hasRecordedOtherSession(long sessionId) {
    return hasSeveralSessions || firstSettings != null && firstSessionId != sessionId;
  }

  void recordSearchPath(SessionSettings target, long sessionId) {
    hasSeveralSessions = hasRecordedOtherSession(sessionId);
    firstSessionId = sessionId;
    hasSeveralSearchPaths = hasUsedOtherSearchPath(target);
    firstSettings = Objects.requireNonNullElse(firstSettings, target);
  }

  /**
   * The role counts too, because it replaces {@code $user} and decides which schemas are usable.
   */
  boolean hasUsedOtherSearchPath(SessionSettings target) {
    return hasSeveralSearchPaths
        || firstSettings != null
            && !(hasEqualValue(firstSettings, target, "search_path")
                && hasEqualValue(firstSettings, target, "role"));
  }

  private static boolean hasEqualValue(SessionSettings left, SessionSettings right, String name) {
    return Objects.equals(left.getValues().get(name), right.getValues().get(name));
  }
}
