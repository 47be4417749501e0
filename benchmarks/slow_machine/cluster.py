"""A local cluster in which each agent is one machine."""

from __future__ import annotations

import argparse
import base64
import json
import os
import re
import subprocess
import time
import urllib.parse
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]

LAUNCHER = "bin/kiloshard"
CPUS = os.sched_getaffinity(0)
BUSIEST_CACHE = "busiest-cache"
METRICS = {
    "cuts": "kiloshard_proxy_statement_cuts_total",
    "page_fallbacks": "kiloshard_proxy_page_fallbacks_total",
    "cache_shard_queries": "kiloshard_shared_page_shard_queries_total",
    "cache_change_batches": "kiloshard_shared_page_change_batches_total",
    "lease_confirmations": "kiloshard_shared_page_confirmations_total",
    "lease_revocations": "kiloshard_shared_page_revocations_total",
    "isolated_statements": "kiloshard_agent_isolated_statements_total",
    "rejected_statements": "kiloshard_agent_rejected_statements_total",
}
CPU_STATES = ("idle", "iowait", "steal")


def run_kiloshard(*arguments: object) -> str:
    result = subprocess.run([LAUNCHER, *map(str, arguments)], capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"kiloshard {arguments[0]} exited with {result.returncode}: {result.stderr[-600:]}")
    return result.stdout


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0.0, unix_seconds - time.time()))


class Cluster:
    """A local cluster in which each agent, with the PostgreSQL servers that it serves, is one machine."""

    def __init__(self, directory: Path, options: argparse.Namespace) -> None:
        self.directory = directory
        self.options = options
        self.ceiling = 0
        self.status: Json = {}

    def run_command(self, *arguments: object) -> str:
        return run_kiloshard(*arguments, "--data-dir", self.directory / "cluster")

    def refresh_status(self) -> None:
        self.status = json.loads(self.run_command("status", "--json"))

    def create_and_load(self, standby_count: int) -> None:
        options = self.options
        # One host has more busy event loops than CPUs, and pinning starves those that get none.
        settings = {"pin_busy_event_loops": "false"} | dict(setting.split("=", 1) for setting in options.settings)
        self.run_command(
            "up", "--shards", options.shards, "--agents", options.shards, "--proxies", options.proxies,
            "--standbys", standby_count, *(["--port", options.port] if options.port else []),
            *(f"--set={key}={value}" for key, value in settings.items()),
        )
        self.refresh_status()
        run_kiloshard("bench", "load", "--url", self.status["urls"][0], *self.get_dataset_arguments())

    def restart_nodes(self) -> None:
        self.run_command("down")
        self.run_command("up")

    def get_dataset_arguments(self) -> list[object]:
        merchants = ["--merchants", self.options.merchants] if self.options.merchants else []
        return ["--orders", self.options.orders, "--variant", self.options.variant, *merchants]

    def get_nodes(self, *roles: str) -> list[Json]:
        return [node for node in self.status["nodes"] if node["role"] in roles]

    def find_machine_nodes(self, agent_name: str) -> set[str]:
        """Returns agent_name and the names of the shard nodes that it serves."""
        entries = (self.directory / "cluster" / "cluster.yaml").read_text().split("- name: ")
        served = [entry for entry in entries if f'agent: "{agent_name}"' in entry]
        return {agent_name, *(entry.split('"')[1] for entry in served)}

    def find_pids(self, node_names: set[str]) -> list[int]:
        """Reads the pid files, since a switchover restarts a node. A node that is starting has none."""
        texts = [(self.directory / "cluster" / ".run" / f"{name}.pid").read_text() for name in node_names]
        return [int(text.split()[0]) for text in texts if text.strip()]

    def find_buckets(self, node_names: set[str]) -> list[int]:
        """Returns the buckets of the shards whose primary or synchronous standby is in node_names."""
        shards = [shard for shard in self.status["shards"] if node_names & set(shard["nodes"])]
        return [bucket for shard in shards for bucket in shard["buckets"]]

    def get_replica_roles(self) -> dict[str, tuple[str, list[str]]]:
        return {shard["name"]: (shard["primary"], shard["promotable_standbys"]) for shard in self.status["shards"]}

    def list_role_changes(self, start_time: float) -> list[str]:
        """Returns the controllers' decisions about slow machines and replicas, with the seconds since start_time."""
        pattern = r"^(\S+) .*?((?:The machine of|Switching from|Elected|The commits of|The promotable) .*)$"
        logs = "".join(path.read_text() for path in (self.directory / "cluster" / "logs").glob("controller-*.log"))
        changes = [
            (datetime.fromisoformat(timestamp.replace("Z", "+00:00")).timestamp() - start_time, text)
            for timestamp, text in re.findall(pattern, logs, re.MULTILINE)
        ]
        return [f"{seconds:.1f} s: {text}" for seconds, text in sorted(changes) if seconds >= 0]

    def fetch_metrics(self, node: Json) -> str:
        url = urllib.parse.urlparse(self.status["urls"][0])
        credentials = base64.b64encode(f"{url.username}:{url.password}".encode()).decode()
        request = urllib.request.Request(
            f"http://{node['host']}:{node['http_port']}/metrics", headers={"Authorization": f"Basic {credentials}"}
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
            return str(response.read().decode())

    def read_node_metrics(self, node: Json) -> Counter[str]:
        values: Counter[str] = Counter()
        for name, value in re.findall(r"^(\w+)(?:\{.*\})? (\S+)$", self.fetch_metrics(node), re.MULTILINE):
            values[name] += int(float(value)) if name.endswith("_total") else 0
        return values

    def choose_slow_agent(self) -> str:
        """Resolves BUSIEST_CACHE to the agent that has answered the most merchant pages so far."""
        if self.options.slow_agent != BUSIEST_CACHE:
            return str(self.options.slow_agent)
        metric = "kiloshard_shared_page_requested_shards_total"
        return str(max(self.get_nodes("agent"), key=lambda node: self.read_node_metrics(node)[metric])["name"])

    def read_counters(self) -> Counter[str]:
        """Returns the sums of METRICS over all nodes, and the clock ticks of CPUS by state."""
        counters: Counter[str] = Counter()
        for line in Path("/proc/stat").read_text().splitlines():
            name, *columns = line.split()
            if name[3:].isdigit() and int(name[3:]) in CPUS:
                ticks = [int(column) for column in columns[:8]]
                counters.update(all=sum(ticks), idle=ticks[3], iowait=ticks[4], steal=ticks[7])
        with ThreadPoolExecutor() as executor:
            for values in executor.map(self.read_node_metrics, self.get_nodes("proxy", "agent")):
                counters.update({label: values[name] for label, name in METRICS.items()})
        return counters
