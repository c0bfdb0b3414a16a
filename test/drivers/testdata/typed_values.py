"""Stores and reads typed values with psycopg2 and asyncpg, or reads a backup of them with plain SQLite."""

import asyncio
import sqlite3
import sys
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from uuid import UUID

import asyncpg
import psycopg2
import psycopg2.extras

SCHEMA = """
CREATE TABLE typed_values (
    id UUID PRIMARY KEY DEFAULT gen_random_uuid(), amount NUMERIC(12, 2) CHECK (amount / 3 > 0), due DATE, created TIMESTAMPTZ,
    cutoff TIME, data BYTEA, is_paid BOOLEAN, note TEXT, tax NUMERIC(12, 2) AS (amount * 0.19));
CREATE INDEX typed_values_by_note ON typed_values (lower(note));
"""
CREATED = datetime(2026, 3, 1, 10, 20, 30, 456789, timezone(timedelta(hours=2)))
VALUES = (Decimal("50.00"), date(2026, 3, 1), CREATED, time(9, 30), b"\x00\xff", True, "a\\b'; c")
QUERY = "SELECT *, created + {} FROM typed_values WHERE id = {} AND created = {}"
EXPECTED = (*VALUES, Decimal("9.50"), CREATED + timedelta(days=30, seconds=1))


def check_psycopg2(url):
    psycopg2.extras.register_uuid()
    with psycopg2.connect(url) as connection, connection.cursor() as cursor:
        cursor.execute(SCHEMA)
        cursor.execute("INSERT INTO typed_values VALUES %s", [(UUID(int=1), *VALUES)])
        cursor.execute(QUERY.replace("{}", "%s"), (timedelta(days=30, seconds=1), UUID(int=1), CREATED))
        actual = tuple(bytes(value) if isinstance(value, memoryview) else value for value in cursor.fetchone())
        assert actual == (UUID(int=1), *EXPECTED), actual


async def check_asyncpg(url):
    async with asyncpg.create_pool(url, min_size=1, max_size=1) as pool:
        await pool.execute("INSERT INTO typed_values VALUES ($1, $2, $3, $4, $5, $6, $7, $8)", UUID(int=2), *VALUES)
        actual = await pool.fetchrow(QUERY.format("$1", "$2", "$3"), timedelta(days=30, seconds=1), UUID(int=2), CREATED)
        assert tuple(actual) == (UUID(int=2), *EXPECTED), actual


def check_backup(path):
    actual = [row[-1] for row in sqlite3.connect(path).execute("SELECT * FROM typed_values")]
    assert actual == [9.5, 9.5], actual


if __name__ == "__main__":
    if sys.argv[1] == "--backup":
        check_backup(sys.argv[2])
    else:
        check_psycopg2(sys.argv[1])
        asyncio.run(check_asyncpg(sys.argv[1]))
