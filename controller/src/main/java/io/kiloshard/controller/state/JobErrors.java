package io.kiloshard.controller.state;

import io.kiloshard.core.json.Json;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The last failure of each of the leader's jobs, stored so that any controller can report it. */
public record JobErrors(int formatVersion, Map<String, String> messagesByJob) {
  private static final int FORMAT_VERSION = 1;

  static final JobErrors EMPTY = new JobErrors(FORMAT_VERSION, Map.of());

  public JobErrors {
    Json.checkFormatVersion("the job errors", formatVersion, FORMAT_VERSION);
  }

  /** A null {@code message} removes the job's entry. */
  JobErrors withMessage(String jobName, @Nullable String message) {
    var messages = new TreeMap<>(messagesByJob);
    messages.compute(jobName, (_, _) -> message);
    return new JobErrors(formatVersion, messages);
  }
}
