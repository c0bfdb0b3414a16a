"""Runs one iteration of the freight transactions with psycopg for each input line."""

import sys
from datetime import datetime, timedelta, timezone
from decimal import Decimal

import psycopg

SET_KEY = "SELECT set_config('quorate.idempotency_key', %s, true)"


def check_types(connection):
    created = datetime(2026, 3, 1, 10, 20, 30, 456789, timezone(timedelta(hours=2)))
    expected = (2**62, 0.1, "Köln", b"\x00\xff", True, created, Decimal("12.25"))
    for placeholder, is_binary in (("%t", False), ("%b", True)):
        connection.execute(f"REPLACE INTO samples VALUES ({', '.join([placeholder] * len(expected))})", expected)
        cursor = connection.execute("SELECT * FROM samples WHERE id = %s AND created = %s", (expected[0], created), binary=is_binary)
        assert (actual := cursor.fetchone()) == expected, actual


def run_iteration(connection, client_id, number):
    with connection.pipeline():
        connection.execute(SET_KEY, (f"track-{client_id}-{number}",))
        connection.execute("UPDATE shipments SET status = status + 1, updated_at = %s WHERE id = %s", (number, client_id))
        connection.execute(
            "INSERT INTO shipment_events (shipment_id, status, location, created_at) VALUES (%s, %s, %s, %s)",
            (client_id, number, "Hamburg", number),
        )
    with connection.transaction():
        connection.execute(SET_KEY, (f"bill-{client_id}-{number}",))
        connection.execute(
            "INSERT INTO invoices (account_id, shipment_id, amount_cents, created_at) VALUES (%s, %s, 100, %s)",
            (client_id, client_id, number),
        )
        with connection.transaction():
            connection.execute("UPDATE accounts SET balance_cents = balance_cents + %s WHERE id = %s", (100, client_id))

    shipment = connection.execute("SELECT * FROM shipments WHERE id = %s", (client_id,)).fetchone()
    events = connection.execute("SELECT * FROM shipment_events WHERE shipment_id = %s ORDER BY id DESC LIMIT %s", (client_id, 10)).fetchall()
    (balance,) = connection.execute("SELECT balance_cents FROM accounts WHERE id = %s", (client_id,)).fetchone()
    assert len(events) == min(number, 10), events
    return shipment[2], events[0][2], balance


def main():
    connection = None
    for line in sys.stdin:
        try:
            connection = connection or psycopg.connect(sys.argv[1], autocommit=True)
            check_types(connection)
            print(*run_iteration(connection, *map(int, line.split())), flush=True)
        except psycopg.OperationalError as error:
            print("error", error.sqlstate or "", repr(error), flush=True)
            if connection:
                connection.close()
            connection = None


if __name__ == "__main__":
    main()
