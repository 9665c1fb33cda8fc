"""Starts SeaweedFS and an HTTP proxy on loopback, and uploads and downloads attachments. WEED selects the program."""

import hashlib
import hmac
import http.client
import json
import os
import shutil
import subprocess
import threading
import time
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from support import BASE_PORT, run_command, wait_until

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
WEED = os.environ.get("WEED") or shutil.which("weed") or Path.home() / ".cache/nomadtree/seaweedfs/bin/weed"
BUCKET = "backups"
LOCATION = f"s3://{BUCKET}/prod"
ACCESS_KEY, SECRET_KEY = "test-key", "test-secret"
SERVICES = ["master", "volume", "filer", "s3"]
PROXY_PORT = BASE_PORT + 390


class S3Server:
    """A server with the bucket BUCKET. Each `index` from 0 to 3 has its own ports."""

    def __init__(self, workspace, index=0):
        directory = workspace.root / f"s3-{index}"
        directory.mkdir()
        first_port = BASE_PORT + 310 + 10 * index
        self.port = first_port + SERVICES.index("s3")
        self.credentials_file = directory / "credentials.json"
        self.credentials_file.write_text(json.dumps({"accessKeyId": ACCESS_KEY, "secretAccessKey": SECRET_KEY}))
        (directory / "identities.json").write_text(
            json.dumps(
                {
                    "identities": [
                        {
                            "name": "test",
                            "actions": ["Admin", "Read", "Write", "List"],
                            "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}],
                        }
                    ]
                }
            )
        )
        port_options = [
            option
            for offset, service in enumerate(SERVICES)
            for option in (f"-{service}.port={first_port + offset}", f"-{service}.port.grpc={first_port + 5 + offset}")
        ]
        workspace.start_process(
            [
                WEED,
                "-logtostderr",
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=64",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.config=identities.json",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0",
                *port_options,
            ],
            cwd=directory,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        if not wait_until(self.try_write, 120):
            raise RuntimeError("SeaweedFS did not store an object within 120 s")

    def try_write(self):
        try:
            self.send_request("PUT", "")
            return self.send_request("PUT", "started", b"yes")[0] == 200
        except OSError:
            return False

    def list_options(self, port=None):
        return ["--s3-endpoint", f"http://127.0.0.1:{port or self.port}", "--s3-credentials", self.credentials_file]

    def send_request(self, method, key, body=b"", **query):
        """Returns the status and the body of a request with an AWS Signature Version 4."""
        path = urllib.parse.quote(f"/{BUCKET}/{key}".rstrip("/"))
        query_string = urllib.parse.urlencode(sorted(query.items()), quote_via=urllib.parse.quote)
        request_time = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {"host": f"127.0.0.1:{self.port}", "x-amz-content-sha256": hashlib.sha256(body).hexdigest(), "x-amz-date": request_time}
        canonical_request = "\n".join(
            [
                method,
                path,
                query_string,
                *(f"{name}:{value}" for name, value in headers.items()),
                "",
                ";".join(headers),
                headers["x-amz-content-sha256"],
            ]
        )
        scope = f"{request_time[:8]}/us-east-1/s3/aws4_request"
        signed_text = f"AWS4-HMAC-SHA256\n{request_time}\n{scope}\n{hashlib.sha256(canonical_request.encode()).hexdigest()}"
        signature = f"AWS4{SECRET_KEY}".encode()
        for part in [*scope.split("/"), signed_text]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{scope}, SignedHeaders={';'.join(headers)}, Signature={signature.hex()}"
        )
        status, _, content = forward_request(self.port, method, f"{path}?{query_string}", headers, body)
        return status, content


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


def wait_for_archive(cluster):
    if not wait_until(lambda: cluster.call_api("/v1/archive/wait", {}).get("archived"), 90):
        raise RuntimeError("the archive did not catch up within 90 s")


def increment_counter(cluster):
    """Returns whether the commit was archived before its reply."""
    return cluster.commit_operations({"op": "add", "node": "/", "field": "count", "delta": 1})["archived"]


def verify_archive(cluster, location, *options, check=False):
    return run_command("restore", location, "--verify-only", "--archive-key", cluster.directory / "archive.key", *options, check=check)


def erase_node(cluster, path):
    """Returns the erasure's ID once no copy but the archive is pending."""
    erasure_id = json.loads(cluster.run_command("erase", path, "--reason", "ticket-1", "--json").stdout)["id"]
    if not wait_until(
        lambda: all(entry["copy"] == "archive" for entry in cluster.call_api("/v1/erasures/report", id=erasure_id)["pending"]), 120
    ):
        raise RuntimeError(f"the erasure of {path} is pending after 120 s")
    return erasure_id


def put_attachment(cluster, name):
    """Inserts the node /`name` with an attachment in its field `contract`."""
    content_file = cluster.workspace.root / f"{name}.txt"
    content_file.write_text(f"contract of {name}\n")
    cluster.commit_operations({"op": "insert", "parent": "/", "name": name, "placement": "spread"})
    cluster.run_command("attachments", "put", f"/{name}", "contract", content_file)
    wait_for_archive(cluster)


def has_attachment(cluster, name):
    output_file = cluster.workspace.root / f"{name}.download"
    output_file.unlink(missing_ok=True)
    result = cluster.run_command("attachments", "get", f"/{name}", "contract", "--output", output_file, check=False)
    print(result.stderr, end="")
    return result.returncode == 0 and output_file.read_text() == f"contract of {name}\n"


def configure_archive(cluster, **settings):
    """Restarts a cluster of one node with `settings` in the object `archive` of node.json."""
    cluster.stop_nodes()
    configuration_file = cluster.directory / "node-1/node.json"
    configuration = json.loads(configuration_file.read_text())
    configuration["archive"].update(settings)
    configuration_file.write_text(json.dumps(configuration))
    cluster.start_nodes()


def describe_result(result):
    return f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()[-600:]}"
