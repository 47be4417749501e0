package io.kiloshard.sql.model;

import java.util.List;

/** A parsed SELECT, INSERT, UPDATE or DELETE. The span excludes a trailing semicolon. */
public sealed interface Statement permits Query, Insert, Modification {
  Span span();

  List<CommonTable> with();
}
