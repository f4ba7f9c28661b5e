#!/usr/bin/python3
"""A session seeds random() with set_config('seed'), and draws two numbers. The proxy crashes
between them. Right: the seed is refused, as `setseed` and SET seed are, or both numbers are those
of a direct connection. The control has no crash."""


from known_pg import CONTROL, crash, ended, put, sql, start_postgres, through_proxy, verdict

start_postgres()
seed = "SELECT set_config('seed', '0.5', false)"
expected = " | ".join(sql(seed, "SELECT random()", "SELECT random()").split()[1:])
through_proxy(
    f"""
db.autocommit = True; cursor = db.cursor()
def draw(): cursor.execute("SELECT random()::text"); print(*cursor.fetchone())
try: cursor.execute({seed!r}); draw(); hold(); draw()
except psycopg2.Error as error: print("ready"); print("refused")
"""
)
if not CONTROL:
    crash("proxy-0")
put("go")
output = ended("job")
verdict(
    output == expected or output.endswith("refused"),
    f"directly: {expected}; through the proxy: {output}",
)
