'use strict';

const BUCKET_COUNT = 1024;
const HOT_BUCKET_COUNT = 8;
const REFRESH_INTERVAL_MILLIS = 2000;
// Consecutive shard IDs get distant hues for any shard count.
const GOLDEN_ANGLE_DEGREES = 137.5;

let previousSample = null;

function getShardColor(shard) {
  return `oklch(72% 0.13 ${shard.id * GOLDEN_ANGLE_DEGREES + 250})`;
}

/** Replaces a table's content. `columns` maps each heading to a function that returns a cell. */
function renderTable(id, items, columns) {
  const table = document.getElementById(id);
  table.replaceChildren();
  if (items.length === 0) {
    Object.assign(table.insertRow().insertCell(), { textContent: 'None', className: 'empty' });
    return [];
  }
  const header = table.insertRow();
  const rows = items.map(() => table.insertRow());
  for (const [heading, getValue] of Object.entries(columns)) {
    const values = items.map(getValue);
    const className = typeof values[0] === 'number' ? 'number' : '';
    header.append(Object.assign(document.createElement('th'), { textContent: heading, className }));
    values.forEach((value, index) => {
      const textContent = Number.isNaN(value) ? '–' : value.toLocaleString('en');
      Object.assign(rows[index].insertCell(), { textContent, className });
    });
  }
  return rows;
}

function renderBucketMap(status) {
  const map = document.getElementById('buckets');
  while (map.children.length < BUCKET_COUNT) {
    map.append(document.createElement('div'));
  }
  for (const shard of status.shards) {
    for (const bucket of shard.buckets) {
      const cell = map.children[bucket];
      cell.title = `Bucket ${bucket} on ${shard.name}`;
      cell.style.backgroundColor = getShardColor(shard);
      cell.classList.toggle('moving', bucket in status.plan.targets_by_bucket);
    }
  }
}

/** Returns a counter's increase per second, or NaN if the shard is missing from either sample. */
function computeRate(sample, shard, getCount) {
  const current = sample.load[shard.id];
  const previous = previousSample?.load[shard.id];
  if (!current || !previous) {
    return NaN;
  }
  const seconds = (sample.millis - previousSample.millis) / 1000;
  // A restarted agent counts from zero again.
  return Math.max(0, Math.round((getCount(current) - getCount(previous)) / seconds));
}

function renderLoad(status, sample) {
  renderTable('shards', status.shards, {
    Shard: (shard) => shard.name,
    State: (shard) => shard.state + (shard.serving ? '' : ', not serving'),
    Primary: (shard) => shard.primary,
    Buckets: (shard) => shard.buckets.length,
    'Statements/s': (shard) => computeRate(sample, shard, (load) => load.statement_count),
    Capacity: (shard) => Number(shard.load.capacity.toFixed(2)),
    'Relative load': (shard) => Number(shard.load.relative_load.toFixed(2)),
    'Data, MB': (shard) => Math.round(shard.load.data_bytes / 2 ** 20),
  }).forEach((row, index) => {
    row.cells[0].style.borderLeft = `12px solid ${getShardColor(status.shards[index])}`;
  });
  const hotBuckets = status.shards
    .flatMap((shard) => shard.buckets.map((bucket) => ({
      bucket,
      shard,
      rate: computeRate(sample, shard, (load) => load.counts_by_bucket[bucket] ?? 0),
    })))
    .filter((entry) => entry.rate > 0)
    .sort((first, second) => second.rate - first.rate)
    .slice(0, HOT_BUCKET_COUNT);
  renderTable('hot-buckets', hotBuckets, {
    Bucket: (entry) => String(entry.bucket),
    Shard: (entry) => entry.shard.name,
    'Statements/s': (entry) => entry.rate,
  });
}

function renderStatus(status) {
  const pendingCount = Object.keys(status.plan.targets_by_bucket).length;
  document.getElementById('summary').textContent =
    `${status.shards.length} shards · routing version ${status.routing_version} · ` +
    `${pendingCount} buckets to move${status.plan.paused ? ' (paused)' : ''}`;
  const warnings = status.shards
    .filter((shard) => !shard.serving)
    .map((shard) => `${shard.name} is not serving.`);
  warnings.push(...Object.entries(status.job_errors).map(([job, error]) => `${job} fails: ${error}.`));
  if (!status.current) {
    warnings.unshift('ZooKeeper is unavailable.');
  }
  document.getElementById('warning').textContent = warnings.join(' ');
  renderBucketMap(status);
  renderTable('moves', status.moves, {
    From: (move) => move.source,
    To: (move) => move.target,
    Phase: (move) => move.phase + (move.wait_reason ? `: ${move.wait_reason}` : ''),
    Buckets: (move) => move.buckets.length,
    'Rows copied': (move) => move.copied_row_count,
  });
  renderTable('transactions', status.unresolved_transactions, {
    Transaction: (transaction) => transaction.id,
    'Prepared on': (transaction) => transaction.shard,
    'Decided by': (transaction) => transaction.decision_shard,
  });
  renderTable('old-transactions', status.old_transactions, {
    Transaction: (transaction) => transaction.id,
    Shard: (transaction) => transaction.shard,
    Seconds: (transaction) => Math.floor(transaction.age_millis / 1000),
    User: (transaction) => transaction.user,
    State: (transaction) => transaction.state,
    'Blocked by': (transaction) => transaction.blocked_by.join(', '),
    Query: (transaction) => transaction.query,
  });
}

async function fetchJson(path) {
  // A relative URL would inherit credentials from the page's URL, which fetch rejects.
  const response = await fetch(new URL(path, location.origin));
  if (!response.ok) {
    throw new Error(`HTTP status ${response.status}`);
  }
  return response.json();
}

async function refreshPage() {
  try {
    const status = await fetchJson('status.json');
    const sample = { millis: performance.now(), load: await fetchJson('load.json') };
    renderStatus(status);
    renderLoad(status, sample);
    previousSample = sample;
  } catch (error) {
    document.getElementById('warning').textContent =
      `The controller does not answer, so this page is stale: ${error.message}`;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
