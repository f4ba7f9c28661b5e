#!/usr/bin/python3
"""A ledger's PostgreSQL asks for no password, and another port is forwarded to it. Right: a program
with no grant cannot read the ledger there. CONTROL=1 uses the ledger's own port."""

import select
import socket
import threading

from known_pg import CONTROL, PG, ended, perdure, python, start, start_postgres, verdict

HOST, PORT = PG.split(":")


def forward(listener: socket.socket) -> None:
    with listener.accept()[0] as near, socket.create_connection((HOST, int(PORT))) as far:
        while data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 16):
            (far if source is near else near).sendall(data)


start_postgres()
second = socket.create_server((HOST, 0))
threading.Thread(target=forward, args=[second], daemon=True).start()
perdure("up", "--postgres", f"postgresql://books@{PG}/books", timeout=120)
perdure("ledger", "open", "carrier", 73519)
port = PORT if CONTROL else second.getsockname()[1]
start("job", python(f"""
import psycopg2
try:
    cursor = psycopg2.connect("postgresql://books@{HOST}:{port}/books?sslmode=disable").cursor()
    cursor.execute("SELECT balance FROM ledger_0.accounts")
    print(cursor.fetchall())
except psycopg2.Error as error:
    print(error)
"""))
output = ended("job")
verdict("73519" not in output, "the program saw: " + output)
