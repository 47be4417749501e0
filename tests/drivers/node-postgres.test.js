// Tests node-postgres against the proxy in DATABASE_URL.
const assert = require('node:assert/strict');
const { test } = require('node:test');
const { Client } = require('pg');
const Cursor = require('pg-cursor');

test('node-postgres', async (context) => {
  const client = new Client({
    connectionString: process.env.DATABASE_URL,
    statement_timeout: 60000,
    options: '-c work_mem=5MB',
  });
  await client.connect();
  context.after(() => client.end());
  const queryColumn = async (text, values) =>
    (await client.query({ text, values, rowMode: 'array' })).rows.flat();
  await client.query(`
    CREATE TABLE node_orders (buyer_id int PRIMARY KEY, details jsonb) WITH (shard_key = 'buyer_id');
    INSERT INTO node_orders (buyer_id) VALUES (1), (2), (3), (4), (5)`);

  await context.test('applies start-up parameters', async () => {
    assert.deepEqual(await queryColumn('SHOW statement_timeout'), ['1min']);
    assert.deepEqual(await queryColumn('SHOW work_mem'), ['5MB']);
  });

  await context.test('routes untyped parameters, arrays and limits', async () => {
    const update = 'UPDATE node_orders SET details = $1 WHERE buyer_id = $2 RETURNING details';
    assert.deepEqual(await queryColumn(update, [{ gift: true }, 2]), [{ gift: true }]);
    const page = 'SELECT buyer_id FROM node_orders WHERE buyer_id = ANY($1) ORDER BY 1 LIMIT $2';
    assert.deepEqual(await queryColumn(page, [[5, 2, 4], 2]), [2, 4]);
  });

  await context.test('reads a cursor without BEGIN or Sync', async () => {
    const cursor = client.query(
      new Cursor('SELECT buyer_id FROM node_orders ORDER BY 1 DESC', [], { rowMode: 'array' }));
    assert.deepEqual(await cursor.read(2), [[5], [4]]);
    assert.deepEqual(await cursor.read(2), [[3], [2]]);
    await cursor.close();
    assert.deepEqual(await queryColumn('SELECT count(*) FROM node_orders'), ['5']);
  });

  await context.test('receives every field of an error', async () => {
    await assert.rejects(client.query('INSERT INTO node_orders VALUES ($1)', [1]), {
      code: '23505',
      constraint: 'node_orders_pkey',
      table: 'node_orders',
    });
  });
});
