"""Runs transactions on the pool of docs/drivers.md. See replacement_test.go."""
import os
import random
import socket
import threading
import time

import psycopg
from psycopg_pool import ConnectionPool

HOSTS = os.environ["HOSTS"].split(",")


class TimedConnection(psycopg.Connection):
    """Closes the socket of an operation that exceeds the response timeout of 10 s."""

    def wait(self, *arguments, **options):
        with socket.socket(fileno=os.dup(self.fileno())) as duplicate:
            timer = threading.Timer(10, duplicate.shutdown, [socket.SHUT_RDWR])
            timer.start()
            try:
                return super().wait(*arguments, **options)
            finally:
                timer.cancel()


class SpreadConnection(TimedConnection):
    """From libpq 16, load_balance_hosts="random" replaces this class."""

    @classmethod
    def connect(cls, conninfo, **options):
        return super().connect(conninfo, host=",".join(random.sample(HOSTS, len(HOSTS))), **options)


class CheckedPool(ConnectionPool):
    """From psycopg_pool 3.2, check=ConnectionPool.check_connection replaces this class."""

    def getconn(self, timeout=None):
        while True:
            connection = super().getconn(timeout)
            try:
                connection.execute("")
                return connection
            except psycopg.OperationalError:
                connection.close()
                self.putconn(connection)


pool = CheckedPool(connection_class=SpreadConnection, max_lifetime=300, kwargs=dict(
    port=4003, dbname="quorate", user="quorate", password=os.environ["PASSWORD"], autocommit=True,
    sslmode="verify-full", sslrootcert=os.environ["CA_FILE"],
    connect_timeout=2, tcp_user_timeout=10000, keepalives_idle=5, keepalives_interval=1))


def run_worker(worker):
    name = f"psycopg{worker}"
    while True:
        outcome = "ok"
        try:
            with pool.connection() as connection, connection.transaction():
                for _ in range(2):
                    connection.execute("INSERT INTO entries VALUES (%s)", [name])
                    time.sleep(0.05)
            with pool.connection() as connection:
                connection.execute("SELECT count(*) FROM entries WHERE worker = %s", [name])
        except psycopg.Error as error:
            outcome = repr(error)
        os.write(1, f"{worker} {outcome}\n".encode())
        time.sleep(0.02)


for index in range(int(os.environ["WORKER_COUNT"])):
    threading.Thread(target=run_worker, args=[index]).start()
