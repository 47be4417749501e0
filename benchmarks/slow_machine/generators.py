"""Load generator processes and their latency histograms."""

from __future__ import annotations

import base64
import json
import math
import os
import statistics
import subprocess
import zlib
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from slow_machine.cluster import CPUS, Cluster, Json, LAUNCHER

# A generator pins its threads only up to a quarter of the CPU count.
GENERATOR_THREAD_COUNT = len(CPUS) // 4 + 1
# Each scenario starts new generators. Without C2, their compilation ends within the warm-up.
# ZGC's start-up time grows with the maximum heap size.
GENERATOR_JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -Xmx3g"
CEILING_SAMPLE_SECONDS = 15


def stop_process(process: subprocess.Popen[str]) -> None:
    process.kill()
    process.wait()


@dataclass
class Interval:
    """The operations that ended in a range of seconds. histogram maps microseconds to counts."""

    histogram: Counter[int] = field(default_factory=Counter)
    error_count: int = 0

    def get_percentile_millis(self, percentile: float) -> float:
        remaining_count = self.histogram.total() * percentile / 100
        for micros in sorted(self.histogram):
            remaining_count -= self.histogram[micros]
            if remaining_count <= 0:
                return micros / 1000
        return math.nan


def decode_histogram(encoded: str) -> Counter[int]:
    """Decodes HdrHistogram's compressed V2 format, for a lowest discernible value of 1."""
    data = zlib.decompress(base64.b64decode(encoded)[8:])
    half_bucket_bits = math.ceil(math.log2(2 * 10 ** int.from_bytes(data[12:16], "big"))) - 1
    histogram: Counter[int] = Counter()
    index = zigzag = shift = 0
    for byte in data[40:]:
        zigzag |= (byte & 0x7F) << shift
        shift += 7
        if byte & 0x80:
            continue
        count = (zigzag >> 1) ^ -(zigzag & 1)
        if count > 0:
            exponent = max(0, (index >> half_bucket_bits) - 1)
            histogram[(index - (exponent << half_bucket_bits)) << exponent] = count
        index += -count if count < 0 else 1  # A negative count is a run of zeros.
        zigzag = shift = 0
    return histogram


def merge_intervals(intervals: Iterable[Interval]) -> Interval:
    total = Interval()
    for interval in intervals:
        total.histogram.update(interval.histogram)
        total.error_count += interval.error_count
    return total


class Generator:
    """One `kiloshard bench run` process."""

    def __init__(self, cluster: Cluster, name: str, urls: list[str], *arguments: object) -> None:
        self.name = name
        self.record_file = cluster.directory / f"{name}.json"
        self.record_file.unlink(missing_ok=True)
        self.timelines: dict[str, list[Interval]] = {}
        command = [
            LAUNCHER, "bench", "run", *cluster.get_dataset_arguments(), "--warm-up", 0, "--json",
            "--skip-report", "--record", self.record_file, *arguments,
        ]
        environment = {**os.environ, "KILOSHARD_URL": ",".join(urls), "KILOSHARD_JAVA_OPTIONS": GENERATOR_JAVA_OPTIONS}
        self.process = subprocess.Popen(
            list(map(str, command)), env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )

    def wait_for_report(self) -> Json:
        output, log = self.process.communicate()
        if not self.record_file.exists():
            raise RuntimeError(f"generator {self.name} exited with {self.process.returncode}: {log[-600:]}")
        recorder = json.loads(self.record_file.read_text())["recorder"]
        for scope, key in (("healthy", "timeline"), ("slow", "affected_timeline")):
            self.timelines[scope] = [
                Interval(decode_histogram(second["latencies"]), second["error_count"]) for second in recorder[key]
            ]
        report: Json = json.loads(output)
        return report

    def get_interval(self, seconds: range, *scopes: str) -> Interval:
        return merge_intervals(
            interval
            for scope in scopes or self.timelines
            for interval in self.timelines[scope][seconds.start:seconds.stop]
        )


def measure_ceiling(cluster: Cluster) -> int:
    """Warms the cluster up in a closed loop, and returns the median rate of its last seconds."""
    options = cluster.options
    generator = Generator(
        cluster, "ceiling", cluster.status["urls"], "--mix", options.mix, "--connections", 1000,
        "--threads", GENERATOR_THREAD_COUNT, "--duration", options.ceiling_seconds,
    )
    try:
        report = generator.wait_for_report()
    finally:
        stop_process(generator.process)
    counts = [second["count"] for second in report["timeline"][: options.ceiling_seconds]][-CEILING_SAMPLE_SECONDS:]
    ceiling = int(statistics.median(counts))
    print(
        f"\nceiling on {len(CPUS)} CPUs: {ceiling:,} ops/s (seconds from {min(counts):,} to {max(counts):,}), "
        f"errors {report['error_counts']}, wrong answers {report['wrong_answer_count']}"
    )
    return ceiling
