"""The faults and side loads of a scenario."""

from __future__ import annotations

import contextlib
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from threading import Event

from slow_machine.cluster import Cluster, sleep_until

PidFinder = Callable[[], list[int]]

ROTATION_SECONDS = 10
ROTATION_COUNT = 3
REPEATABLE_READ_SCRIPT = r"""\set first random(1, 1000)
\set second random(1, 1000)
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT balance_cents FROM accounts WHERE account_id = :first;
SELECT balance_cents FROM accounts WHERE account_id = :second;
COMMIT;
"""
# The cursor is 5 minutes after the oldest loaded order, so it is beyond a large merchant's cached rows.
DEEP_CURSOR_SCRIPT = r"""\set merchant random(1, 20)
\set micros random(100000, 999999)
SELECT order_id, buyer_id, merchant_id, status, amount_cents, created_at, note FROM orders
 WHERE merchant_id = :merchant AND (created_at, order_id) < ('2025-01-01 00:05:00.:micros+00', 0)
 ORDER BY created_at DESC, order_id DESC LIMIT 20;
"""


@dataclass(frozen=True)
class DutyCycle:
    stopped_millis: int
    period_millis: int
    is_proxy: bool = False
    is_rotating: bool = False

    def describe_fault(self) -> str:
        subject = "the last proxy" if self.is_proxy else "one agent and its PostgreSQL"
        if self.is_rotating:
            subject = f"two machines, which change every {ROTATION_SECONDS} s,"
        return f"{subject} stopped for {self.stopped_millis} ms of every {self.period_millis}"


DUTY_CYCLES = {
    "slow-50": DutyCycle(50, 100),
    "slow-200": DutyCycle(200, 400),
    "slow-600": DutyCycle(600, 1200),  # Longer than a page lease.
    "quarter-speed": DutyCycle(15, 20),
    "tenth-speed": DutyCycle(45, 50),
    "slow-proxy": DutyCycle(200, 400, is_proxy=True),
    "rotating-200": DutyCycle(200, 400, is_rotating=True),
}


def list_process_tree(pid: int) -> list[int]:
    pids = [pid]
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                for child in (task / "children").read_text().split():
                    pids += list_process_tree(int(child))
    return pids


def send_signal(pids: Iterable[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def run_duty_cycle(find_root_pids: PidFinder, cycle: DutyCycle, end_time: float, cancellation: Event) -> str:
    """Stops and continues the processes and their descendants until end_time. Returns the measured duty cycle."""
    start_time = time.time()
    stop_durations: list[float] = []
    pids: list[int] = []
    refresh_time = 0.0
    while time.time() < end_time and not cancellation.is_set():
        if time.time() >= refresh_time:
            pids = [pid for root_pid in find_root_pids() for pid in list_process_tree(root_pid)]
            refresh_time = time.time() + 0.5
        stop_time = time.time()
        try:
            send_signal(pids, signal.SIGSTOP)
            sleep_until(stop_time + cycle.stopped_millis / 1000)
        finally:
            stop_durations.append(time.time() - stop_time)
            send_signal(reversed(pids), signal.SIGCONT)
        sleep_until(stop_time + cycle.period_millis / 1000)
    share = sum(stop_durations) / (time.time() - start_time)
    return f"{len(pids)} processes stopped {share:.0%} of the time, for at most {max(stop_durations) * 1000:.0f} ms"


def choose_rotating_agents(first_agent: str, agent_count: int) -> list[str]:
    """Returns an even number of agents, in the order of their turns. At least half of the cluster stays healthy."""
    first_index = int(first_agent.removeprefix("agent-"))
    count = min(2 * ROTATION_COUNT, agent_count // 4 * 2)
    order = [*range(0, agent_count, 2), *range(1, agent_count, 2)]
    return [f"agent-{(first_index + offset) % agent_count}" for offset in order[:count]]


def run_rotation(
    pids_by_turn: list[PidFinder], cycle: DutyCycle, start_time: float, end_time: float, cancellation: Event
) -> str:
    """Runs cycle from start_time on each entry of pids_by_turn for ROTATION_SECONDS, and then starts again."""
    sleep_until(start_time)
    notes: list[str] = []
    while time.time() < end_time and not cancellation.is_set():
        turn_end_time = min(end_time, start_time + (len(notes) + 1) * ROTATION_SECONDS)
        notes.append(run_duty_cycle(pids_by_turn[len(notes) % len(pids_by_turn)], cycle, turn_end_time, cancellation))
    return "; ".join(notes)


def run_pgbench(url: str, name: str, script: str, rate: int, seconds: int) -> str:
    arguments = ["-n", "-f", "-", "-R", rate, "-c", min(200, 4 * rate), "-T", seconds, url]
    result = subprocess.run(
        ["pgbench", *map(str, arguments)], input=script, capture_output=True, text=True, timeout=seconds + 120
    )
    summary = re.findall(r"^(?:number of (?:transactions actually|failed)|latency average).*", result.stdout, re.M)
    return f"{name}: " + "; ".join(summary + result.stderr.splitlines()[:2])


def add_shard(cluster: Cluster) -> str:
    start_time = time.time()
    cluster.run_command("shard", "add")
    return f"shard add took {time.time() - start_time:.0f} s"
