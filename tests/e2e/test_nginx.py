"""Debian's nginx, whose master talks to its workers over sockets with O_ASYNC."""

import http.client
import re

from conftest import eventually

CONFIGURATION = """daemon off; worker_processes 2; pid /m/pid; error_log stderr; events {}
http {
  access_log off; client_body_temp_path /m/body; proxy_temp_path /tmp/p; fastcgi_temp_path /tmp/f;
  uwsgi_temp_path /tmp/u; scgi_temp_path /tmp/s;
  server { listen 127.0.0.1:8080; root /m/www; dav_methods PUT; create_full_put_path on; }
}"""


def ask(site, method, body=None):
    """Gives the status and the body, or None while nginx is not there."""
    address = re.search(r"127\.0\.0\.1:(\d+)", site.run("ps", "web").stdout)
    if not address:
        return None
    link = http.client.HTTPConnection("127.0.0.1", int(address[1]), timeout=60)
    try:
        link.request(method, "/route", body)
        reply = link.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException):
        return None
    finally:
        link.close()


def test_its_workers_serve_through_a_crash_and_stop_when_it_tells_them(site):
    (site.work / "nginx.conf").write_text(CONFIGURATION)
    site.run("storage", "put", "nginx.conf", "/")
    site.run("run", "--detach", "--name", "web", "--mount", "/m=storage-0", "--publish", "0:8080",
             "--", "/usr/sbin/nginx", "-e", "stderr", "-c", "/m/nginx.conf")
    assert eventually(lambda: ask(site, "PUT", b"north"), "a worker")[0] in (201, 204)

    site.kill()
    site.up()

    assert eventually(lambda: ask(site, "GET"), "a resumed worker") == (200, b"north")
    site.run("kill", "--signal", "QUIT", "web")
    assert site.run("wait", "web").returncode == 0
    assert "FIOASYNC" not in site.run("logs", "web").stdout
