"""Uses the session features of three Python drivers in the PostgreSQL database at the URL in argv[1]."""
import asyncio
import datetime
import decimal
import io
import sys

import asyncpg
import psycopg
import psycopg2

URL = sys.argv[1]
ROW_COUNT = 5000
AMOUNT = decimal.Decimal("12.50")


def check_equal(actual, expected):
    assert actual == expected, f"{actual!r}, expected {expected!r}"


def use_psycopg():
    with psycopg.connect(URL, autocommit=True) as connection:
        connection.execute("CREATE TABLE items (id integer PRIMARY KEY, amount numeric(10, 2), note text)")
        with connection.cursor().copy("COPY items FROM STDIN") as copy:
            for index in range(ROW_COUNT):
                copy.write_row((index, AMOUNT, "tab\tand\nline"))
        with connection.transaction(), connection.cursor("named") as cursor:
            cursor.execute("SELECT id, amount FROM items WHERE id >= %s ORDER BY id", [10])
            check_equal(cursor.fetchone(), (10, AMOUNT))
            connection.execute("UPDATE items SET amount = 0 WHERE id = 11")
            check_equal(cursor.fetchmany(2), [(11, AMOUNT), (12, AMOUNT)])
            check_equal(sum(1 for _ in cursor), ROW_COUNT - 13)
            try:
                with connection.transaction():
                    connection.execute("INSERT INTO items VALUES (%s)", [1])
                raise AssertionError("the duplicate key was accepted")
            except psycopg.errors.UniqueViolation:
                pass
        with connection.pipeline():
            connection.cursor().executemany("UPDATE items SET note = %s WHERE id = %s", [("a", 1), ("b", 2)])
        check_equal(connection.execute("SELECT note, amount FROM items WHERE id = %s", [2], binary=True).fetchone(), ("b", AMOUNT))
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        instant = datetime.datetime(2026, 3, 1, tzinfo=datetime.timezone.utc)
        received = connection.execute("SELECT %s", [instant]).fetchone()[0]
        check_equal((received, received.hour), (instant, 9))
        try:
            connection.execute("SELECT 'ä';\n SELECT missing")
            raise AssertionError("the unknown column was accepted")
        except psycopg.errors.UndefinedColumn as error:
            check_equal(error.diag.statement_position, "21")


def use_psycopg2():
    connection = psycopg2.connect(URL)
    connection.set_session(isolation_level="SERIALIZABLE", autocommit=True)
    cursor = connection.cursor("held", withhold=True)
    cursor.execute("SELECT id FROM items ORDER BY id")
    connection.cursor().execute("DELETE FROM items WHERE id >= 100")
    check_equal(sum(1 for _ in cursor), ROW_COUNT)
    cursor.close()
    output = io.StringIO()
    connection.cursor().copy_expert("COPY (SELECT * FROM items WHERE id = 3) TO STDOUT CSV", output)
    check_equal(output.getvalue(), '3,12.50,"tab\tand\nline"\n')
    connection.close()


async def use_asyncpg():
    connection = await asyncpg.connect(URL)
    await connection.copy_records_to_table("items", records=[(200, AMOUNT, None)])
    async with connection.transaction():
        check_equal(await connection.fetchval("SELECT amount FROM items WHERE id = $1", 200), AMOUNT)
        check_equal(await connection.fetchval("DELETE FROM items WHERE id >= $1 RETURNING 1", 50), 1)
        check_equal(len([row async for row in connection.cursor("SELECT * FROM items", prefetch=7)]), 50)
    await connection.close()


use_psycopg()
use_psycopg2()
asyncio.run(use_asyncpg())
