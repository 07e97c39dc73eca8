"""Pruning leaves no part of an unfinished upload in a bucket."""

import shutil
import ssl
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qsl, quote_plus, unquote, urlsplit

import pytest

from farspan.backup.api import S3, Location
from farspan.backup.repository import Repository
from farspan.config import FederationConfig, NodeEntry, SiteEntry
from farspan.errors import BadInput, Forbidden, Unavailable
from farspan.transport.authority import Authority
from tests.backup.staged import backups, wipe
from tests.jobs.stage import on_stage


@pytest.fixture(autouse=True)
def _only_loopback(monkeypatch):
    for name, value in {"no_proxy": "127.0.0.1", "AWS_EC2_METADATA_DISABLED": "true"}.items():
        monkeypatch.setenv(name, value)


@contextmanager
def served(handler, tls=None):
    """The repository of site eu, in a bucket that the handler serves."""
    with HTTPServer(("127.0.0.1", 0), handler) as server:
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        place = {"endpoint_override": f"127.0.0.1:{server.server_port}", "region": "r"}
        own = S3(access_key="a", secret_key="s", scheme="https" if tls else "http", **place)
        try:
            yield Repository(Location(path="bucket/p", s3=own), "eu")
        finally:
            server.shutdown()


def own_authority(folder, monkeypatch, variable):
    """A server's context, whose certificate only the file or folder in `variable` vouches for."""
    nodes = {f"n{n}": NodeEntry(address=f"127.0.0.1:{n + 1}") for n in range(3)}
    authority = Authority(
        FederationConfig(sites={"store": SiteEntry(nodes=nodes)}), folder, "store"
    )
    authority.set_up()
    for name in "AWS_CA_BUNDLE", "REQUESTS_CA_BUNDLE":
        monkeypatch.delenv(name, raising=False)
    (hashed := folder / "hashed").mkdir()
    shutil.copy(authority.ca_file, hashed / "0123abcd.0")
    monkeypatch.setenv(variable, str(hashed if variable == "SSL_CERT_DIR" else authority.ca_file))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(authority.issue_node("n0"))
    return context


@pytest.mark.parametrize("secure", [None, "SSL_CERT_FILE", "SSL_CERT_DIR"])
def test_only_the_site_s_own_uploads_are_aborted_on_every_page(monkeypatch, tmp_path, secure):
    uploads = {"1": "p/eu/files/a", "2": "p/europe/\x01 +c", "3": "p/eu/manifests/b +"}
    listed = {}

    class Bucket(BaseHTTPRequestHandler):
        def do_GET(self):
            asked = dict(parse_qsl(urlsplit(self.path).query))
            assert "prefix" not in asked  # by which MinIO would find nothing
            later = [
                (n, key) for n, key in uploads.items() if n > asked.get("upload-id-marker", "")
            ]
            (number, key), *more = later
            assert asked.get("key-marker") == listed.get(asked.get("upload-id-marker"))
            listed[number], encoding = key, asked.get("encoding-type", "")
            key = quote_plus(key) if encoding == "url" else key.replace("\x01", "&#x1;")
            page = (
                f"<ListMultipartUploadsResult><IsTruncated>{str(bool(more)).lower()}</IsTruncated>"
                f"<EncodingType>{encoding}</EncodingType><NextKeyMarker>{key}</NextKeyMarker>"
                f"<NextUploadIdMarker>{number}</NextUploadIdMarker>"
                f"<Upload><Key>{key}</Key><UploadId>{number}</UploadId></Upload>"
                "</ListMultipartUploadsResult>"
            )
            self.send_response(200)
            self.send_header("Content-Length", str(len(page)))
            self.end_headers()
            self.wfile.write(page.encode())

        def do_DELETE(self):
            url = urlsplit(self.path)
            key = uploads.pop(dict(parse_qsl(url.query))["uploadId"])
            self.send_response(204 if unquote(url.path) == f"/bucket/{key}" else 400)
            self.end_headers()

    with served(Bucket, secure and own_authority(tmp_path, monkeypatch, secure)) as repository:
        repository.abort_uploads()
    assert list(uploads) == ["2"]


@pytest.mark.parametrize(
    ("status", "code", "kind"),
    [
        (403, "SignatureDoesNotMatch", Forbidden),
        (403, "InvalidAccessKeyId", Forbidden),
        (403, "AccessDenied", Forbidden),
        (400, "ExpiredToken", Forbidden),
        (404, "NoSuchBucket", BadInput),
        (403, "InvalidObjectState", Forbidden),
        (400, "AuthorizationHeaderMalformed", Forbidden),
        (400, "NeverSeenBefore", Forbidden),
        (400, "RequestTimeout", Unavailable),
        (429, "NeverSeenBefore", Unavailable),
        (502, "NeverSeenBefore", Unavailable),
    ],
)
def test_a_store_s_lasting_refusal_asks_for_no_retry(status, code, kind):
    class Refusing(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            body = f"<Error><Code>{code}</Code><Message>no</Message></Error>".encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_PUT = do_POST

    with served(Refusing) as repository, pytest.raises(kind, match="cannot write to"):
        repository.write("files", "a", b"rows")


@on_stage()
async def test_a_backup_says_so_if_it_may_not_abort_them(stage, store, monkeypatch):
    def denied(_repository):
        raise Unavailable("access is denied")

    monkeypatch.setattr(Repository, "abort_uploads", denied)
    (note,) = (await backups(stage, "b").back_up(store)).notes
    assert "unfinished uploads: access is denied" in note


@on_stage()
async def test_a_restore_needs_no_key_that_can_write(stage, store, monkeypatch):
    def denied(*_):
        raise Forbidden("access is denied")

    made = await backups(stage, "b").back_up(store)
    await wipe(stage, "b")
    monkeypatch.setattr(Repository, "write", denied)
    report = await backups(stage, "b").restore(store)
    assert report.backup.name == made.backup.name
    assert any("can still add backups: access is denied" in note for note in report.notes)
