"""The figures of a scenario, and their tables."""

from __future__ import annotations

from dataclasses import dataclass


@dataclass(frozen=True)
class Statistics:
    p50_millis: float
    p90_millis: float
    p99_millis: float
    error_count: int
    goodput: float


@dataclass
class Result:
    """baseline and fault are keyed by "OPERATION/SCOPE", where SCOPE is healthy, slow or all."""

    scenario: str
    ceiling: int
    offered_rate: int
    baseline: dict[str, Statistics]
    fault: dict[str, Statistics]
    baseline_counters: dict[str, float]
    fault_counters: dict[str, float]
    recovery_seconds: int | None
    timeline: list[Statistics]
    error_counts: dict[str, int]
    wrong_answer_count: int
    notes: list[str]

    def format_ratio(self, operation: str, percentile: int) -> str:
        """Compares the fault window with the baseline, on the healthy shards. A merchant page needs all shards."""
        key = f"{operation}/{'slow' if operation == 'merchant_page' else 'healthy'}"
        if key not in self.baseline or key not in self.fault:
            return "-"
        before, during = (getattr(window[key], f"p{percentile}_millis") for window in (self.baseline, self.fault))
        return f"{during:.0f}/{before:.0f} = {during / before:.1f}x"

    def compute_goodput_ratio(self) -> float:
        """Compares the fault window with the baseline, for the main generator and the overload generator."""
        goodput = sum(self.fault[key].goodput for key in ("main/all", "overload/all") if key in self.fault)
        return goodput / self.baseline["main/all"].goodput

    def format_recovery(self) -> str:
        return "not seen" if self.recovery_seconds is None else f"{self.recovery_seconds} s"


def format_statistics(values: Statistics | None) -> str:
    if values is None:
        return f"{'-':>40}"
    percentiles = f" {values.p50_millis:7.1f} {values.p90_millis:7.1f} {values.p99_millis:7.1f}"
    return f"{percentiles} {values.error_count:7} {values.goodput:7.0f}"


def print_result(result: Result) -> None:
    share = result.offered_rate / result.ceiling
    print(f"\n== {result.scenario}: {result.offered_rate:,} ops/s offered, {share:.0%} of the ceiling")
    print(f"{'':24}{'baseline':>40}{'fault':>40}")
    print(f"{'operation/shards':24}" + f"{'p50 ms':>8}{'p90 ms':>8}{'p99 ms':>8}{'errors':>8}{'ops/s':>8}" * 2)
    for key in sorted(result.baseline.keys() | result.fault.keys()):
        print(f"{key:24}{format_statistics(result.baseline.get(key))}{format_statistics(result.fault.get(key))}")
    before, during = result.baseline_counters, result.fault_counters
    rates = (f"{name} {before[name]:.1f} -> {during[name]:.1f}" for name in during)
    print("per second, baseline -> fault:", ", ".join(rates))
    print("main p99 ms by second, from the fault's start:", *(f"{second.p99_millis:.0f}" for second in result.timeline))
    shares = (second.goodput / result.baseline["main/all"].goodput for second in result.timeline)
    print("main goodput in % of the baseline, by second:", *(f"{100 * share:.0f}" for share in shares))
    print(f"recovery: {result.format_recovery()}")
    print(f"errors of all generators: {result.error_counts}; wrong answers: {result.wrong_answer_count}")
    for note in result.notes:
        print(" ", note)


def print_summary(results: list[Result]) -> None:
    # Any coupling raises p99 to the duration of one stop, so p90 shows how many writes it affects.
    columns = (("writes", 99), ("get_order", 99), ("writes", 90), ("main", 99), ("merchant_page", 99))
    row_format = "{:28}" + " {:>18}" * len(columns) + " {:>8}" * 4
    print("\nLatency on healthy shards in ms, fault/baseline")
    titles = (f"{operation} p{percentile}" for operation, percentile in columns)
    print(row_format.format("scenario", *titles, "goodput", "cuts/s", "errors", "recovery"))
    for result in results:
        print(row_format.format(
            result.scenario, *(result.format_ratio(*column) for column in columns),
            f"{result.compute_goodput_ratio():.0%}", f"{result.fault_counters['cuts']:.1f}",
            sum(result.error_counts.values()), result.format_recovery(),
        ))
