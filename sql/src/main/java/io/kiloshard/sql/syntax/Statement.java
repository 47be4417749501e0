package io.kiloshard.sql.syntax;

import java.util.Collections;
import java.util.List;

/** A parsed SELECT, INSERT, UPDATE or DELETE. The span excludes a trailing semicolon. */
public sealed interface Statement permits Query, Insert, Modification {
  Span span();

  List<CommonTable> with();

  /** Returns the SET list of an UPDATE or of ON CONFLICT. */
  default List<Assignment> getAssignments() {
    if (this instanceof Insert insert && insert.onConflict() != null) {
      return insert.onConflict().assignments();
    }
    return this instanceof Modification modification ? modification.assignments() : List.of();
  }

  default boolean assignsAny(List<String> columnNames) {
    return getAssignments().stream()
        .anyMatch(assignment -> !Collections.disjoint(assignment.columns(), columnNames));
  }
}
