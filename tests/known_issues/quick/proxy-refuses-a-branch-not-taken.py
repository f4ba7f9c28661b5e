#!/usr/bin/python3
"""A function has a LISTEN in a branch that is not taken. Right: it runs through the proxy.
CONTROL=1 puts a NOTIFY there."""

from known_pg import CONTROL, PG, perdure, psql_through_proxy, sql, start_postgres, verdict

start_postgres()
sql(f"""CREATE FUNCTION greet(waits bool) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
          IF waits THEN {"NOTIFY" if CONTROL else "LISTEN"} news; END IF; RETURN 'hello'; END $$""")
perdure("up", "--proxy", f"postgresql://{PG}", timeout=120)
text = psql_through_proxy("SELECT greet(false)")
verdict("hello" in text, text)
