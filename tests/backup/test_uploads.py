"""Pruning leaves no part of an unfinished upload in a bucket."""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qsl, urlsplit

from farspan.backup.api import S3, Location
from farspan.backup.repository import Repository
from farspan.errors import Unavailable
from tests.backup.staged import backups
from tests.jobs.stage import on_stage


def test_only_the_site_s_own_uploads_are_aborted_on_every_page(monkeypatch):
    uploads = {"1": "p/eu/files/a", "2": "p/eu/manifests/b", "3": "p/europe/files/c"}

    class Bucket(BaseHTTPRequestHandler):
        def do_GET(self):
            asked = dict(parse_qsl(urlsplit(self.path).query))
            own = [(n, key) for n, key in uploads.items() if key.startswith(asked["prefix"])]
            (number, key), *more = own
            page = (
                f"<ListMultipartUploadsResult><IsTruncated>{str(bool(more)).lower()}</IsTruncated>"
                f"<NextKeyMarker>{key}</NextKeyMarker>"
                f"<NextUploadIdMarker>{number}</NextUploadIdMarker>"
                f"<Upload><Key>{key}</Key><UploadId>{number}</UploadId></Upload>"
                "</ListMultipartUploadsResult>"
            )
            self.send_response(200)
            self.end_headers()
            self.wfile.write(page.encode())

        def do_DELETE(self):
            url = urlsplit(self.path)
            known = url.path == f"/bucket/{uploads.pop(dict(parse_qsl(url.query))['uploadId'])}"
            self.send_response(204 if known else 400)
            self.end_headers()

    for name, value in {"no_proxy": "127.0.0.1", "AWS_EC2_METADATA_DISABLED": "true"}.items():
        monkeypatch.setenv(name, value)
    with HTTPServer(("127.0.0.1", 0), Bucket) as server:
        threading.Thread(target=server.serve_forever).start()
        address = f"127.0.0.1:{server.server_port}"
        own = S3(
            access_key="a", secret_key="s", region="r", endpoint_override=address, scheme="http"
        )
        try:
            Repository(Location(path="bucket/p", s3=own), "eu").abort_uploads()
        finally:
            server.shutdown()
    assert list(uploads) == ["3"]


@on_stage()
async def test_a_backup_says_so_if_it_may_not_abort_them(stage, store, monkeypatch):
    def denied(_repository):
        raise Unavailable("access is denied")

    monkeypatch.setattr(Repository, "abort_uploads", denied)
    (note,) = (await backups(stage, "b").back_up(store)).notes
    assert "unfinished uploads: access is denied" in note
