package io.kiloshard.bench.run;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.kiloshard.bench.check.Audit.Total;
import io.kiloshard.bench.check.AuditResult;
import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The raw results of one load generator process. Those of processes that ran at the same time merge
 * into one report, with exact percentiles and one audit.
 */
public final class RunRecord {
  private static final int FORMAT_VERSION = 1;

  final int formatVersion;
  private final double seconds;
  final Recorder recorder;
  long auditEpochMillis;
  @Nullable AuditResult audit;

  RunRecord(double seconds, Recorder recorder) {
    this(FORMAT_VERSION, seconds, recorder);
  }

  @JsonCreator
  private RunRecord(
      @JsonProperty("format_version") int formatVersion,
      @JsonProperty("seconds") double seconds,
      @JsonProperty("recorder") Recorder recorder) {
    Json.checkFormatVersion("the run record", formatVersion, FORMAT_VERSION);
    this.formatVersion = formatVersion;
    this.seconds = seconds;
    this.recorder = recorder;
  }

  public static RunRecord readFile(Path file) throws IOException {
    return Json.decode(Files.readAllBytes(file), RunRecord.class);
  }

  public void writeFile(Path file) throws IOException {
    Files.write(file, Json.encode(this));
  }

  /** Audits this run against totals that another process has read. */
  public void setTotals(Map<Total, Long> before, Map<Total, Long> after) {
    if (audit == null) {
      throw new IllegalArgumentException("the run record has no sums of its writes");
    }
    audit = new AuditResult(before, after, audit.acknowledged(), audit.uncertain());
  }

  /** Reports this process alone, without the audit, which needs the writes of all processes. */
  public RunReport createPartialReport() {
    return RunReport.create(recorder, seconds);
  }

  /** Merges the records of all processes that wrote during a run with a common start time. */
  public static RunReport mergeRecords(List<RunRecord> records) {

    var total = new Recorder();
    records.forEach(part -> total.addAll(part.recorder));
    records.stream()
        .sorted(Comparator.comparingLong(part -> part.auditEpochMillis))
        .map(part -> part.audit)
        .filter(Objects::nonNull)
        .filter(audit -> !audit.before().isEmpty())
        .reduce(AuditResult::mergeWithLater)
        .ifPresent(audit -> audit.findViolations().forEach(total::recordWrongAnswer));
    return RunReport.create(
        total, records.stream().mapToDouble(part -> part.seconds).max().orElseThrow());
  }
}
