#!/usr/bin/python3
"""A loader turns triggers off with UPDATE pg_settings, which PostgreSQL documents as equal to SET.
The proxy crashes, and the loader inserts a row. Right: the trigger stays off, or the loader gets an
error. The control uses SET."""


from known_pg import CONTROL, crash, ended, need, put, sql, start_postgres, through_proxy, verdict

start_postgres()
sql("ALTER ROLE books SUPERUSER", user="admin")
sql(
    "CREATE TABLE orders (n int)",
    "CREATE TABLE invoices (n int)",
    "CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO invoices VALUES (NEW.n); RETURN NEW; END'",
    "CREATE TRIGGER bill AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION bill()",
)
change = (
    "SET session_replication_role = replica"
    if CONTROL
    else "UPDATE pg_settings SET setting = 'replica' WHERE name = 'session_replication_role'"
)
through_proxy(
    f"""
db.autocommit = True; cursor = db.cursor()
try: cursor.execute({change!r}); cursor.execute("INSERT INTO orders VALUES (1)"); hold(); cursor.execute("INSERT INTO orders VALUES (2)")
except psycopg2.Error as error: print("ready"); print(error.pgcode)
"""
)
need(sql("SELECT count(*) FROM invoices") == "0", "the trigger was never off")
crash("proxy-0")
put("go")
output, billed = ended("job"), sql("SELECT n FROM invoices")
verdict(
    not billed, f"orders that the trigger billed: {billed or 'none'}; errors: {output or 'none'}"
)
