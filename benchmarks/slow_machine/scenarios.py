"""Runs the load through a baseline window, a fault window and a recovery window."""

from __future__ import annotations

import argparse
import contextlib
import json
import math
import re
import subprocess
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from threading import Event

from slow_machine.cluster import CPU_STATES, Cluster, Json, LAUNCHER, METRICS, sleep_until
from slow_machine.faults import (
    DEEP_CURSOR_SCRIPT, DUTY_CYCLES, REPEATABLE_READ_SCRIPT, ROTATION_COUNT, ROTATION_SECONDS, PidFinder, add_shard,
    choose_rotating_agents, run_duty_cycle, run_pgbench, run_rotation,
)
from slow_machine.generators import GENERATOR_THREAD_COUNT, Generator, Interval, merge_intervals, stop_process
from slow_machine.results import Result, Statistics

WARM_UP_SECONDS = 7
RECOVERED_SECONDS = 3
# Operations per second of the probe generator of each class.
PROBE_RATES = {
    "get_order": 500, "buyer_page": 200, "place_order": 300,
    "update_status": 200, "merchant_page": 100, "transfer": 100,
}
COMPONENTS = {
    "healthy": "no fault; its ratios are the noise",
    **{name: cycle.describe_fault() for name, cycle in DUTY_CYCLES.items()},
    "aggregates": "--reader-rate merchant_total queries per second",
    "repeatable-read": "--reader-rate REPEATABLE READ transactions per second, of two accounts each",
    "deep-cursors": "--cursor-rate keyset pages per second, deep in the 20 largest listings",
    "hot-buyer": "orders of buyer 1, which then are a third of all operations",
    "overload": "a second generator raises the offered rate to twice the ceiling for 10 s",
    "shard-add": "`shard add`, in a window of at least 30 s",
    "cold-start": "`down` and `up`, then the full rate at once, in a window of at least 30 s",
    "standbys": "a cluster with one standby per shard, and a window of at least 30 s",
    "small-pool": "the main generator has no spare connections",
}
BACKLOG_COMPONENTS = {"overload", "shard-add", "cold-start", "small-pool", "tenth-speed"}


@dataclass(frozen=True)
class Schedule:
    """Seconds from the start of the traffic."""

    baseline: range
    fault: range
    recovery: range


def create_schedule(components: set[str], options: argparse.Namespace) -> Schedule:
    fault_seconds = 10 if "overload" in components else options.fault_seconds
    if components & {"shard-add", "cold-start", "standbys"}:
        fault_seconds = max(30, fault_seconds)
    if "rotating-200" in components:
        fault_seconds = max(ROTATION_COUNT * ROTATION_SECONDS, fault_seconds)
    is_cold = "cold-start" in components
    baseline = range(0) if is_cold else range(WARM_UP_SECONDS, WARM_UP_SECONDS + options.baseline_seconds)
    fault = range(baseline.stop, baseline.stop + fault_seconds)
    recovery_seconds = options.recovery_seconds * (3 if components & BACKLOG_COMPONENTS else 1)
    return Schedule(baseline, fault, range(fault.stop, fault.stop + recovery_seconds))


def compute_statistics(interval: Interval, seconds: range) -> Statistics:
    return Statistics(
        interval.get_percentile_millis(50), interval.get_percentile_millis(90), interval.get_percentile_millis(99),
        interval.error_count, interval.histogram.total() / len(seconds),
    )


def summarize_window(generators: dict[str, Generator], seconds: range) -> dict[str, Statistics]:
    groups = {name: [name] for name in generators if name in PROBE_RATES or name == "main"}
    groups["writes"] = [name for name in ("place_order", "update_status") if name in generators]
    intervals = {
        f"{group}/{scope}": merge_intervals(generators[name].get_interval(seconds, scope) for name in names)
        for group, names in groups.items()
        for scope in ("healthy", "slow")
    }
    intervals["main/all"] = generators["main"].get_interval(seconds)
    return {
        key: compute_statistics(interval, seconds)
        for key, interval in intervals.items()
        if interval.histogram or interval.error_count
    }


def compute_counter_rates(first: Counter[str], last: Counter[str], seconds: range) -> dict[str, float]:
    tick_count = max(1, last["all"] - first["all"])
    return {
        **{label: (last[label] - first[label]) / max(1, len(seconds)) for label in METRICS},
        **{f"{state}_percent": 100 * (last[state] - first[state]) / tick_count for state in CPU_STATES},
    }


def find_recovery_seconds(timeline: list[Statistics], baseline: Statistics) -> int | None:
    """Returns the first index from which RECOVERED_SECONDS entries have no error and a p99 near the baseline's."""
    limit_millis = max(2 * baseline.p99_millis, baseline.p99_millis + 25)
    is_normal = [second.error_count == 0 and second.p99_millis <= limit_millis for second in timeline]
    starts = range(len(timeline) - RECOVERED_SECONDS + 1)
    return next((start for start in starts if all(is_normal[start:start + RECOVERED_SECONDS])), None)


class ScenarioRun:
    """Runs the load through a baseline window, a fault window and a recovery window."""

    def __init__(self, cluster: Cluster, scenario: str) -> None:
        self.cluster = cluster
        self.options = cluster.options
        self.scenario = scenario
        self.components = set(scenario.split("+"))
        self.schedule = create_schedule(self.components, self.options)
        self.offered_rate: int = self.options.rate or int(cluster.ceiling * self.options.share)
        self.slow_agents = [cluster.choose_slow_agent()]
        if "rotating-200" in self.components:
            self.slow_agents = choose_rotating_agents(self.slow_agents[0], self.options.shards)
        # The shards of a machine count as slow also between its turns.
        self.slow_nodes = {name for agent in self.slow_agents for name in cluster.find_machine_nodes(agent)}
        self.generators: dict[str, Generator] = {}
        self.resources = contextlib.ExitStack()
        self.start_time = 0

    def start_generator(
        self, name: str, urls: list[str], mix: str, rate: int, connection_count: int, spare_count: int, seconds: range
    ) -> None:
        buckets = ",".join(map(str, self.cluster.find_buckets(self.slow_nodes)))
        generator = Generator(
            self.cluster, name, urls, "--mix", mix, "--rate", rate, "--affected-buckets", buckets,
            "--connections", connection_count, "--spare-connections", spare_count,
            "--threads", GENERATOR_THREAD_COUNT if rate > 2000 else 1,
            "--start-at", self.start_time + seconds.start, "--duration", len(seconds),
            *([] if re.search("place_|update_|transfer", mix) else ["--skip-audit"]),
        )
        self.resources.callback(stop_process, generator.process)
        self.generators[name] = generator

    def start_generators(self) -> None:
        options, urls, fault = self.options, self.cluster.status["urls"], self.schedule.fault
        spare_count = 0 if "small-pool" in self.components else options.spare_connections
        setup_seconds = options.setup_seconds * (2 if "cold-start" in self.components else 1)
        self.start_time = math.ceil(time.time()) + setup_seconds
        all_seconds = range(self.schedule.recovery.stop)
        probe_rates = {name: rate for name, rate in PROBE_RATES.items() if f",{name}=" in f",{options.mix}"}
        main_rate = self.offered_rate - sum(probe_rates.values())
        self.start_generator("main", urls, options.mix, main_rate, options.connections, spare_count, all_seconds)
        for name, rate in probe_rates.items():
            # The probes avoid the last proxy, which slow-proxy stops.
            self.start_generator(name, urls[:-1], f"{name}=1", rate, 16, max(150, rate), all_seconds)
        if "aggregates" in self.components:
            self.start_generator("aggregates", urls, "merchant_total=1", options.reader_rate, 12, 0, fault)
        if "hot-buyer" in self.components:
            self.start_generator("hot-buyer", urls, "place_hot_order=1", self.offered_rate // 2, 256, 2000, fault)
        if "overload" in self.components:
            extra_rate = 2 * self.cluster.ceiling - self.offered_rate
            self.start_generator("overload", urls, options.mix, extra_rate, 256, options.spare_connections, fault)

    def start_fault_tasks(self) -> list[Future[str]]:
        """Starts the components that are not generators. Each future yields a note for the report."""
        cluster, options, fault = self.cluster, self.options, self.schedule.fault
        executor = self.resources.enter_context(ThreadPoolExecutor(len(COMPONENTS)))
        cancellation = Event()
        self.resources.callback(cancellation.set)
        tasks = []
        for cycle in (DUTY_CYCLES[name] for name in self.components & DUTY_CYCLES.keys()):
            start_time, end_time = time.time(), self.start_time + fault.stop
            if cycle.is_rotating:
                machines: list[PidFinder] = [
                    partial(cluster.find_pids, cluster.find_machine_nodes(agent)) for agent in self.slow_agents
                ]
                # The two machines stop together for half of each stop.
                for index, offset_seconds in enumerate((0, cycle.stopped_millis / 2000)):
                    tasks.append(executor.submit(
                        run_rotation, machines[index::2], cycle, start_time + offset_seconds, end_time, cancellation
                    ))
            else:
                names = {cluster.get_nodes("proxy")[-1]["name"]} if cycle.is_proxy else self.slow_nodes
                find_pids = partial(cluster.find_pids, names)
                tasks.append(executor.submit(run_duty_cycle, find_pids, cycle, end_time, cancellation))
        for name, script, rate in (
            ("repeatable-read", REPEATABLE_READ_SCRIPT, options.reader_rate),
            ("deep-cursors", DEEP_CURSOR_SCRIPT, options.cursor_rate),
        ):
            if name in self.components:
                tasks.append(executor.submit(run_pgbench, cluster.status["urls"][-1], name, script, rate, len(fault)))
        if "shard-add" in self.components:
            tasks.append(executor.submit(add_shard, cluster))
        return tasks

    def read_counters_at(self, second: int) -> Counter[str]:
        sleep_until(self.start_time + second)
        return self.cluster.read_counters()

    def audit_writes(self) -> Json:
        """Returns the merged report of all generators, which includes the audit of the table totals."""
        record_files = [str(generator.record_file) for generator in self.generators.values()]
        merge = subprocess.run([LAUNCHER, "bench", "merge", "--json", *record_files], capture_output=True, text=True)
        report: Json = json.loads(merge.stdout)
        return report

    def measure_scenario(self, previous: Result | None) -> Result:
        """previous supplies the baseline of cold-start, which has none of its own."""
        cluster, schedule = self.cluster, self.schedule
        if "cold-start" in self.components:
            cluster.restart_nodes()
        cluster.refresh_status()
        initial_roles = cluster.get_replica_roles()
        with self.resources:
            self.start_generators()
            first_counters = self.read_counters_at(schedule.baseline.start)
            middle_counters = self.read_counters_at(schedule.fault.start)
            tasks = self.start_fault_tasks()
            last_counters = self.read_counters_at(schedule.fault.stop)
            for generator in self.generators.values():
                generator.wait_for_report()
            notes = [task.result() for task in tasks]
        audit = self.audit_writes()
        if "standbys" in self.components:
            cluster.refresh_status()
            roles = cluster.get_replica_roles()
            changes = {name: roles[name] for name in roles if roles[name] != initial_roles.get(name)}
            notes.append(f"changed primaries or promotable standbys: {changes or 'none'}")
        notes += cluster.list_role_changes(self.start_time + schedule.fault.start)
        fault = summarize_window(self.generators, schedule.fault)
        for name in self.components & self.generators.keys():
            seconds = range(len(schedule.fault))  # These generators start with the fault window.
            fault[f"{name}/all"] = compute_statistics(self.generators[name].get_interval(seconds), seconds)
        baseline = summarize_window(self.generators, schedule.baseline)
        if not schedule.baseline and previous:
            baseline = previous.baseline
        timeline = [
            compute_statistics(self.generators["main"].get_interval(range(second, second + 1)), range(1))
            for second in range(schedule.fault.start, schedule.recovery.stop)
        ]
        return Result(
            self.scenario, cluster.ceiling, self.offered_rate, baseline, fault,
            compute_counter_rates(first_counters, middle_counters, schedule.baseline),
            compute_counter_rates(middle_counters, last_counters, schedule.fault),
            find_recovery_seconds(timeline[len(schedule.fault):], baseline["main/all"]),
            timeline, audit["error_counts"], audit["wrong_answer_count"], notes + audit["failure_samples"][:3],
        )
