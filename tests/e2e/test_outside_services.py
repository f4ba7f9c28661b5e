"""The page's recipe for calling an outside service, against a carrier that is the test's own."""

import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from conftest import PATIENCE_S, ROOT
from payments import open_accounts
from python_programs import start_python

PAGE = (ROOT / "docs" / "outside-services.md").read_text()


def test_a_booking_whose_answer_is_lost_in_a_crash_is_made_and_paid_once(site):
    keys, has_booked, has_crashed = [], threading.Event(), threading.Event()

    class Carrier(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            keys.append(self.headers["Idempotency-Key"])
            if not has_booked.is_set():
                has_booked.set()
                has_crashed.wait()
                return
            self.send_response(409 if len(keys) == 2 else 200)
            self.end_headers()
            self.wfile.write(b"booking 1")

    (site.work / "book.py").write_text(re.search(r"```python\n(.*?)```", PAGE, re.DOTALL)[1])
    with ThreadingHTTPServer(("127.0.0.1", 0), Carrier) as carrier:
        threading.Thread(target=carrier.serve_forever, daemon=True).start()
        try:
            start_python(open_accounts(site), "book", site.work / "book.py",
                         "--env", f"CARRIER=http://127.0.0.1:{carrier.server_port}/bookings")
            site.run("queue", "enqueue", "orders", "--key", "order-17",
                     json.dumps({"number": "order-17", "cents": 900}))
            assert has_booked.wait(PATIENCE_S)
            site.kill()
            has_crashed.set()
            site.run("up")
            result = site.run("queue", "result", "orders", "order-17", "--wait", f"{PATIENCE_S}s")
        finally:
            has_crashed.set()
            carrier.shutdown()

    assert result.stdout.strip() == "booking 1"
    assert len(keys) > 2 and set(keys) == {"order-17"}
    assert site.run("ledger", "balance", "carrier").stdout == "900\n"
