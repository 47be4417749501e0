"""Tests psycopg and asyncpg against the proxy in DATABASE_URL."""

import asyncio
import os
import unittest

import asyncpg
import psycopg

URL = os.environ["DATABASE_URL"]
BUYER_IDS = [1, 70_000, 5_000_000_000]  # psycopg sends these as int2, int4 and int8.


def setUpModule():
    with psycopg.connect(URL) as connection:
        connection.execute("""
            CREATE TYPE python_status AS ENUM ('new', 'paid');
            CREATE TABLE python_orders (
              buyer_id bigint PRIMARY KEY, status python_status DEFAULT 'new'
            ) WITH (shard_key = 'buyer_id')""")


class PsycopgTest(unittest.TestCase):
    def setUp(self):
        self.connection = psycopg.connect(URL)
        self.addCleanup(self.connection.close)
        self.connection.cursor().executemany(
            "INSERT INTO python_orders VALUES (%s)", [[buyer_id] for buyer_id in BUYER_IDS])

    def query_column(self, sql, parameters=None):
        return [row[0] for row in self.connection.execute(sql, parameters)]

    def test_routes_integers_of_every_width(self):
        for buyer_id in BUYER_IDS * 7:  # psycopg prepares a statement on its sixth execution.
            sql = "SELECT buyer_id FROM python_orders WHERE buyer_id = %b"
            self.assertEqual(self.query_column(sql, [buyer_id]), [buyer_id])
        sql = "SELECT buyer_id FROM python_orders WHERE buyer_id = any(%s) ORDER BY 1"
        self.assertEqual(self.query_column(sql, [BUYER_IDS]), BUYER_IDS)
        self.connection.rollback()
        self.assertEqual(self.query_column(sql, [BUYER_IDS]), [])

    def test_recovers_from_an_error_in_a_nested_transaction(self):
        with self.assertRaises(psycopg.errors.UniqueViolation), self.connection.transaction():
            self.connection.execute("INSERT INTO python_orders VALUES (2), (3), (1)")
        self.assertEqual(self.query_column("SELECT count(*) FROM python_orders"), [3])

    def test_reads_a_named_cursor(self):
        with self.connection.cursor("page") as cursor:
            cursor.execute("SELECT buyer_id FROM python_orders WHERE buyer_id > %s ORDER BY 1", [0])
            cursor.scroll(1)
            self.assertEqual([row[0] for row in cursor], BUYER_IDS[1:])

    def test_copies_rows(self):
        with self.connection.cursor().copy("COPY python_orders FROM STDIN") as copy:
            for buyer_id in range(100, 200):
                copy.write_row([buyer_id, "paid"])
        sql = "SELECT count(*) FROM python_orders WHERE status = %s"
        self.assertEqual(self.query_column(sql, ["paid"]), [100])


class AsyncpgTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.pool = await asyncpg.create_pool(URL, min_size=1, max_size=1)

    async def asyncTearDown(self):
        await self.pool.execute("DELETE FROM python_orders")
        await self.pool.close()

    async def test_sends_binary_records_arrays_and_enums(self):
        records = [(buyer_id, "new") for buyer_id in BUYER_IDS]
        await self.pool.copy_records_to_table("python_orders", records=records)
        sql = "UPDATE python_orders SET status = $1 WHERE buyer_id = any($2) RETURNING status"
        self.assertEqual(await self.pool.fetchval(sql, "paid", BUYER_IDS), "paid")
        sql = "SELECT count(*) FROM python_orders WHERE status = $1"
        self.assertEqual(await self.pool.fetchval(sql, "paid"), 3)

    async def test_keeps_the_connection_after_a_timeout(self):
        with self.assertRaises(asyncio.TimeoutError):
            await self.pool.fetchval("SELECT pg_sleep(600)", timeout=1)
        self.assertEqual(await self.pool.fetchval("SELECT 1"), 1)


if __name__ == "__main__":
    unittest.main()
