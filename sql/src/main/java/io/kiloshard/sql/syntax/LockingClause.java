package io.kiloshard.sql.syntax;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One FOR UPDATE or FOR SHARE clause.
 *
 * @param relationNames empty if it applies to every entry of FROM
 */
public record LockingClause(Strength strength, List<String> relationNames, WaitPolicy waitPolicy) {
  /** In ascending order. */
  public enum Strength {
    KEY_SHARE,
    SHARE,
    NO_KEY_UPDATE,
    UPDATE;

    /** The two weaker modes conflict neither with themselves nor with each other. */
    public boolean isExclusive() {
      return compareTo(SHARE) > 0;
    }
  }

  /** Of several clauses for one table, the last of these wins. */
  public enum WaitPolicy {
    WAIT,
    SKIP_LOCKED,
    NOWAIT
  }

  /** Returns the combined clause for the entry of FROM that is called {@code name}, or null. */
  public static @Nullable LockingClause findClause(String clauses, String name) {
    List<LockingClause> matches =
        parseClauses(new TokenCursor(clauses)).stream()
            .filter(clause -> clause.relationNames.isEmpty() || clause.relationNames.contains(name))
            .toList();
    return matches.isEmpty()
        ? null
        : new LockingClause(
            Collections.max(matches.stream().map(LockingClause::strength).toList()),
            List.of(),
            Collections.max(matches.stream().map(LockingClause::waitPolicy).toList()));
  }

  /** Returns the clause as SQL, for the relation {@code qualifier}. */
  public String formatFor(String qualifier) {
    return formatClause(" OF " + qualifier);
  }

  /** Returns the clause as SQL, for every entry of FROM. */
  public String formatForAll() {
    return formatClause("");
  }

  private String formatClause(String relations) {
    return "FOR "
        + strength.name().replace('_', ' ')
        + relations
        + (waitPolicy == WaitPolicy.WAIT ? "" : " " + waitPolicy.name().replace('_', ' '));
  }

  private static List<LockingClause> parseClauses(TokenCursor cursor) {
    var clauses = new ArrayList<LockingClause>();
    while (cursor.acceptTokens("for") && !cursor.isAt("read")) {
      Strength strength =
          cursor.acceptTokens("no", "key")
              ? Strength.NO_KEY_UPDATE
              : cursor.acceptTokens("key")
                  ? Strength.KEY_SHARE
                  : cursor.isAt("share") ? Strength.SHARE : Strength.UPDATE;
      cursor.next();
      var names = new ArrayList<String>();
      while (cursor.acceptAny("of", ",")) {
        names.add(cursor.expectQualifiedName().getLast());
      }
      clauses.add(
          new LockingClause(
              strength,
              names,
              cursor.acceptTokens("nowait")
                  ? WaitPolicy.NOWAIT
                  : cursor.acceptTokens("skip", "locked")
                      ? WaitPolicy.SKIP_LOCKED
                      : WaitPolicy.WAIT));
    }
    return clauses;
  }
}
