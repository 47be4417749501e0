package io.kiloshard.core.placement;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * The record of the requested placement changes, which the controller runs in this order. Finished
 * jobs stay for a while, so that their statements can read the outcome.
 */
public record PlacementJobs(int formatVersion, List<PlacementJob> jobs) {
  public static final String RECORD_PATH = "placement-jobs";

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_JOB_COUNT = 100;

  public static final PlacementJobs EMPTY = new PlacementJobs(FORMAT_VERSION, List.of());

  public PlacementJobs {
    Json.checkFormatVersion("the placement jobs", formatVersion, FORMAT_VERSION);
    jobs = List.copyOf(jobs);
  }

  public List<PlacementJob> listUnfinished() {
    return jobs.stream().filter(job -> !job.isFinished()).toList();
  }

  public Optional<PlacementJob> findJob(UUID id) {
    return jobs.stream().filter(job -> job.id().equals(id)).findAny();
  }

  /** Returns the job that does the work of {@code request}, unless that is being stopped. */
  public Optional<PlacementJob> findEquivalent(PlacementJob request) {
    return findJob(request.id())
        .or(
            () ->
                listUnfinished().stream()
                    .filter(job -> job.errorFields() == null && job.table().equals(request.table()))
                    .filter(job -> job.options().equals(request.options()))
                    .findAny());
  }

  public boolean delaysMoves() {
    return jobs.stream().anyMatch(PlacementJob::delaysMoves);
  }

  /** Adds {@code request} unless it has an equivalent job. */
  public PlacementJobs withRequest(PlacementJob request) {
    if (findEquivalent(request).isPresent()) {
      return this;
    }
    var newJobs = new ArrayList<>(jobs);
    if (newJobs.size() >= MAX_JOB_COUNT) {
      newJobs.remove(
          jobs.stream()
              .filter(PlacementJob::isFinished)
              .findFirst()
              .orElseThrow(
                  () ->
                      new SqlException(
                          SqlState.PROGRAM_LIMIT_EXCEEDED,
                          MAX_JOB_COUNT + " placement changes are already waiting")));
    }
    newJobs.add(request);
    return new PlacementJobs(formatVersion, newJobs);
  }

  public PlacementJobs changeJob(UUID id, UnaryOperator<PlacementJob> change) {
    return new PlacementJobs(
        formatVersion,
        jobs.stream().map(job -> job.id().equals(id) ? change.apply(job) : job).toList());
  }
}
