"""Starts and stops the compared systems. Each start_* function is a context manager."""

import argparse
import contextlib
import dataclasses
import json
import os
import resource
import secrets
import shutil
import signal
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

BENCHMARKS_DIRECTORY = Path(__file__).resolve().parent
KILOSHARD = BENCHMARKS_DIRECTORY.parent / "bin" / "kiloshard"
HOST = "127.0.0.1"
START_TIMEOUT_SECONDS = 180
CORE_COUNT = len(os.sched_getaffinity(0))
# PostgreSQL refuses to run as root.
POSTGRES_USER = "postgres" if os.geteuid() == 0 else None


@dataclasses.dataclass
class System:
    """A running system, and the arguments with which the load generator drives it."""

    urls: list[str]
    pids_by_role: dict[str, list[int]]
    load_arguments: list[str]
    # The counts that gave the system its best throughput (journal/benchmark-method.md).
    connection_count: int = 64
    thread_count: int = CORE_COUNT


def format_url_arguments(urls):
    return [f"--url={url}" for url in urls]


def run_command(*command, **options):
    """Returns the standard output of a command that must succeed."""
    arguments = [str(argument) for argument in command]
    process = subprocess.run(arguments, check=False, stdout=subprocess.PIPE, text=True, **options)
    if process.returncode:
        # The arguments can contain passwords.
        raise SystemExit(f"error: {arguments[0]} exited with code {process.returncode}")
    return process.stdout


def read_cpu_seconds(pids_by_role: dict[str, list[int]]) -> dict[str, float]:
    """Counts each process for the role of its nearest listed ancestor, with its exited children."""
    role_by_pid = {pid: role for role, pids in pids_by_role.items() for pid in pids}
    fields_by_pid = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            fields_by_pid[int(path.parent.name)] = path.read_text().rpartition(")")[2].split()
    ticks_by_role: Counter[str] = Counter()
    for pid, fields in fields_by_pid.items():
        while pid not in role_by_pid and pid in fields_by_pid:
            pid = int(fields_by_pid[pid][1])
        if pid in role_by_pid:
            ticks_by_role[role_by_pid[pid]] += sum(map(int, fields[11:15]))
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return {"client": children.ru_utime + children.ru_stime} | {
        role: ticks_by_role[role] / os.sysconf("SC_CLK_TCK") for role in pids_by_role}


def select_toolchain():
    """Makes every system use the JDK, Maven and PostgreSQL that bin/kiloshard finds or installs."""
    script = """KILOSHARD_HOME=$PWD; source bin/lib/toolchain.sh
        require_java javac; require_maven; require_postgres
        echo "$JAVA_HOME"; echo "$JAVA_HOME/bin:$PATH" """
    output = run_command("bash", "-c", script, cwd=BENCHMARKS_DIRECTORY.parent)
    os.environ["JAVA_HOME"], os.environ["PATH"] = output.splitlines()


@contextlib.contextmanager
def start_process(command, log_file, stop_signal, **options):
    with open(log_file, "w") as log:
        # Linux divides CPU time among sessions, so a server must not share the generator's.
        process = subprocess.Popen(command, stdout=log, stderr=log, cwd=log_file.parent,
                                   start_new_session=True, **options)
    try:
        yield process
    finally:
        process.send_signal(stop_signal)
        process.wait()


def wait_until_ready(process, log_file, is_ready):
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not is_ready():
        if process.poll() is not None or time.monotonic() > deadline:
            raise RuntimeError(f"{process.args[0]} did not start:\n{log_file.read_text()[-2000:]}")
        time.sleep(0.02)


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex((HOST, port)) == 0


def enable_client_tls(data_directory):
    run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={HOST}",
                "-addext", f"subjectAltName=IP:{HOST}", "-keyout", "host.key", "-out", "host.crt",
                cwd=data_directory, stderr=subprocess.DEVNULL)
    config_file = data_directory / "cluster.yaml"
    config_file.write_text(config_file.read_text().replace(
        "clients: false",
        "clients: true\n  certificate_file: host.crt\n  key_file: host.key\n  ca_file: host.crt"))


@contextlib.contextmanager
def start_kiloshard(directory, options, launcher=KILOSHARD, tls=False):
    """Starts a local cluster with the `launcher` of this or another checkout."""
    data_argument = f"--data-dir={directory}/cluster"
    # As root, the shards run as another user, who must reach their directories.
    directory.chmod(0o711)
    try:
        run_command(launcher, "up", data_argument, f"--shards={options.shards}",
                    f"--port={options.port}", *options.up_argument)
        if tls:
            run_command(launcher, "down", data_argument)
            enable_client_tls(directory / "cluster")
            run_command(launcher, "up", data_argument)
        status = json.loads(run_command(launcher, "status", "--json", data_argument))
        pids_by_role = {}
        for node in status["nodes"]:
            role = node["role"] if node["role"] in ("proxy", "agent", "shard") else "other"
            pids_by_role.setdefault(role, []).append(node["pid"])
        yield System(status["urls"], pids_by_role, format_url_arguments(status["urls"]),
                     connection_count=64 * CORE_COUNT, thread_count=max(1, CORE_COUNT // 4))
    finally:
        subprocess.run([launcher, "down", data_argument], check=False)


def find_postgres_program(name):
    directory = os.environ.get("KILOSHARD_POSTGRES_BIN") or run_command("pg_config", "--bindir")
    return Path(directory.strip()) / name


def compute_postgres_settings(server_count):
    """Divides a quarter of the memory and 16 GB of WAL among the servers. Commits are durable."""
    memory_megabytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    return {
        "listen_addresses": HOST,
        "unix_socket_directories": "",
        "timezone": "UTC",
        "max_connections": max(2100 // server_count, 300),
        "max_prepared_transactions": 300,
        "shared_buffers": f"{memory_megabytes // 4 // server_count}MB",
        "maintenance_work_mem": f"{max(2048 // server_count, 64)}MB",
        "max_wal_size": f"{16384 // server_count}MB",
        "checkpoint_timeout": "15min",
        "jit": "off",
        # With the default, the generic plan of a page can sort all orders of the key.
        "random_page_cost": 1.1,
    }


@contextlib.contextmanager
def start_postgresql(directory, options, server_count=1, extra_settings=None):
    """Starts `server_count` independent servers on the ports after options.port. They keep earlier data."""
    as_postgres = {"user": POSTGRES_USER, "cwd": directory}
    if not (directory / "template").exists():
        (directory / "password").write_text(secrets.token_hex(16))
        if POSTGRES_USER:
            shutil.chown(directory, POSTGRES_USER)
        run_command(find_postgres_program("initdb"), "template", "--username=bench", "--no-sync",
                    "--pwfile=password", "--auth=scram-sha-256", "--locale=C", "--encoding=UTF8",
                    **as_postgres)
    password = (directory / "password").read_text()
    settings = compute_postgres_settings(server_count) | (extra_settings or {})
    command = [find_postgres_program("postgres")]
    command += [f"--{name}={value}" for name, value in settings.items()]
    urls, pids = [], []
    with contextlib.ExitStack() as stack:
        for index in range(server_count):
            name, port = f"shard-{index}", options.port + 1 + index
            log_file = directory / f"{name}.log"
            if not (directory / name).exists():
                run_command("cp", "-a", "template", name, **as_postgres)
            server = stack.enter_context(start_process(
                [*command, "-D", name, f"--port={port}"], log_file, signal.SIGQUIT,
                user=POSTGRES_USER))
            wait_until_ready(server, log_file, lambda: "ready to accept" in log_file.read_text())
            urls.append(f"postgresql://bench:{password}@{HOST}:{port}/postgres")
            pids.append(server.pid)
        yield System(urls, {"shard": pids}, format_url_arguments(urls))


@contextlib.contextmanager
def start_pgbouncer(directory: Path, options: argparse.Namespace) -> Iterator[System]:
    """Starts one PostgreSQL behind PgBouncer in session mode, which shows the cost of one hop."""
    with start_postgresql(directory, options) as server:
        password = (directory / "password").read_text()
        (directory / "users.txt").write_text(f'"bench" "{password}"')
        (directory / "pgbouncer.ini").write_text(
            f"[databases]\npostgres = host={HOST} port={options.port + 1}\n"
            f"[pgbouncer]\nlisten_addr = {HOST}\nlisten_port = {options.port}\nunix_socket_dir =\n"
            "auth_type = scram-sha-256\nauth_file = users.txt\ndefault_pool_size = 2000\nmax_client_conn = 2000\n")
        log_file = directory / "pgbouncer.log"
        program = shutil.which("pgbouncer") or "/usr/sbin/pgbouncer"
        with start_process([program, "pgbouncer.ini"], log_file, signal.SIGKILL, user=POSTGRES_USER) as pooler:
            wait_until_ready(pooler, log_file, lambda: is_listening(options.port))
            urls = [f"postgresql://bench:{password}@{HOST}:{options.port}/postgres"]
            yield System(urls, {"proxy": [pooler.pid], **server.pids_by_role}, format_url_arguments(urls))


@contextlib.contextmanager
def start_citus(directory: Path, options: argparse.Namespace) -> Iterator[System]:
    """Starts a coordinator, and a worker for each shard. The extension must be installed."""
    settings = {
        "shared_preload_libraries": "citus",
        "citus.shard_count": options.shards,
        "citus.max_adaptive_executor_pool_size": 1,
        "citus.enable_metadata_sync": "off",
        "citus.node_conninfo": "sslmode=disable",
    }
    with start_postgresql(directory, options, options.shards + 1, settings) as servers:
        coordinator_url = servers.urls[0]
        coordinator_pid, *worker_pids = servers.pids_by_role["shard"]
        password = (directory / "password").read_text()
        psql = [find_postgres_program("psql"), "--no-psqlrc", "--set=ON_ERROR_STOP=1"]
        for url in servers.urls:
            run_command(*psql, url, input=f"""CREATE EXTENSION citus;
                INSERT INTO pg_dist_authinfo VALUES (0, 'bench', 'password={password}')""")
        run_command(*psql, coordinator_url, input=f"""
            SELECT citus_add_node('{HOST}', {options.port + 1} + worker_number)
              FROM generate_series(1, {options.shards}) worker_number""")
        yield System([coordinator_url], {"proxy": [coordinator_pid], "shard": worker_pids},
                     format_url_arguments([coordinator_url]), connection_count=2 * CORE_COUNT)


def create_shardingsphere_server_config(password):
    return {
        "authority": {
            "users": [{"user": "bench@%", "password": password, "admin": True}],
            "privilege": {"type": "ALL_PERMITTED"},
        },
        # The default, LOCAL, does not commit a cross-shard transaction atomically.
        "transaction": {"defaultType": "XA", "providerType": "Atomikos"},
        "props": {
            "proxy-frontend-database-protocol-type": "PostgreSQL",
            "max-connections-size-per-query": 1,
            "kernel-executor-size": CORE_COUNT,
            "proxy-backend-query-fetch-size": 1000,
            "check-table-metadata-enabled": False,
        },
    }


def create_shardingsphere_database_config(password, options):
    shard_keys = {"orders": "buyer_id", "accounts": "account_id"}
    if options.variant in ("checkout", "hot-stock", "marketplace"):
        # Each shard's generated order IDs equal its index modulo the shard count.
        shard_keys |= {"order_items": "order_id", "stock": "product_id"}
    data_sources = {
        f"ds_{index}": {
            "url": f"jdbc:postgresql://{HOST}:{options.port + 1 + index}/postgres?sslmode=disable",
            "username": "bench",
            "password": password,
            "maxPoolSize": 64,
            "minPoolSize": 4,
        }
        for index in range(options.shards)
    }
    rule = {"tables": {}, "shardingAlgorithms": {}}
    for table, column in shard_keys.items():
        rule["tables"][table] = {
            "actualDataNodes": f"ds_${{0..{options.shards - 1}}}.{table}",
            "databaseStrategy": {
                "standard": {"shardingColumn": column, "shardingAlgorithmName": table}},
        }
        rule["shardingAlgorithms"][table] = {
            "type": "INLINE",
            "props": {"algorithm-expression": f"ds_${{{column} % {options.shards}}}"},
        }
    # JSON is valid YAML, but cannot express the rule's tag.
    return (f"databaseName: bench\ndataSources: {json.dumps(data_sources)}\n"
            f"rules:\n- !SHARDING {json.dumps(rule)}\n")


@contextlib.contextmanager
def start_shardingsphere(directory, options):
    """Starts ShardingSphere-Proxy. It has no COPY, so the loader writes to its shards directly."""
    project = BENCHMARKS_DIRECTORY / "shardingsphere"
    run_command("mvn", "--batch-mode", "--quiet", "dependency:copy-dependencies",
                "-DincludeScope=runtime", "-DoutputDirectory=target/lib", cwd=project)
    with start_postgresql(directory, options, options.shards) as shards:
        load_arguments = [*shards.load_arguments, "--modulo-shards", "--replace"]
        # The proxy reads the table definitions when it starts.
        run_command(KILOSHARD, "bench", "load", "--orders=1000", f"--variant={options.variant}",
                    *load_arguments)
        password = (directory / "password").read_text()
        shutil.copy(project / "logback.xml", directory)
        (directory / "global.yaml").write_text(
            json.dumps(create_shardingsphere_server_config(password)))
        (directory / "database-bench.yaml").write_text(
            create_shardingsphere_database_config(password, options))
        command = [
            "java", "-Xms8g", "-Xmx8g", "-Xmn4g", "-XX:+UseParallelGC",
            "-XX:+UseTransparentHugePages", "-Duser.timezone=UTC",
            "-cp", f"{directory}:{project}/target/lib/*",
            "org.apache.shardingsphere.proxy.Bootstrap", str(options.port), directory, HOST]
        log_file = directory / "proxy.log"
        with start_process(command, log_file, signal.SIGKILL) as proxy:
            wait_until_ready(proxy, log_file, lambda: is_listening(options.port))
            yield System([f"postgresql://bench:{password}@{HOST}:{options.port}/bench"],
                         {"proxy": [proxy.pid], **shards.pids_by_role}, load_arguments,
                         connection_count=2 * CORE_COUNT)


@contextlib.contextmanager
def attach_endpoint(url):
    """Uses a server that runs elsewhere and already holds the loaded data."""
    yield System([url], {}, [])
