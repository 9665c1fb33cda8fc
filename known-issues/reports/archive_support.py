"""Starts SeaweedFS and an HTTP proxy on loopback, and uploads and downloads attachments. WEED selects the program."""

import http.client
import os
import shutil
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from support import BASE_PORT

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
WEED = os.environ.get("WEED") or shutil.which("weed") or Path.home() / ".cache/nomadtree/seaweedfs/bin/weed"
BUCKET = "backups"
LOCATION = f"s3://{BUCKET}/prod"
ACCESS_KEY, SECRET_KEY = "test-key", "test-secret"
SERVICES = ["master", "volume", "filer", "s3"]
PROXY_PORT = BASE_PORT + 390


def forward_request(port, method, target, headers, body):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    try:
        connection.request(method, target, body, headers)
        response = connection.getresponse()
        return response.status, response.getheaders(), response.read()
    finally:
        connection.close()


def start_proxy(server, handle_request):
    """Serves PROXY_PORT. `handle_request(method, target, forward)` returns (status, headers, body), or None to disconnect."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def serve_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            reply = handle_request(
                self.command, self.path, lambda: forward_request(server.port, self.command, self.path, dict(self.headers), body)
            )
            if reply is None:
                self.close_connection = True
                return
            status, headers, content = reply
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_PUT = do_DELETE = serve_request

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

        def handle_error(self, *_):
            """A client that exits resets its connections."""

    threading.Thread(target=Server(("127.0.0.1", PROXY_PORT), Handler).serve_forever, daemon=True).start()


def describe_result(result):
    return f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()[-600:]}"
