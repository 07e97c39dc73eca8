"""A store that fails part-way. It is a small stand-in for S3, on loopback."""

import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import scipy.sparse as sp
from deltalake import DeltaTable, write_deltalake

from farspan.errors import BadInput, Unavailable
from tests.inputs.support import read
from tests.inputs.test_object_store import environment

LINES = pa.table({"user": ["u"], "item": ["a"], "rating": [5]})
STAMP = "<LastModified>2027-01-05T00:00:00.000Z</LastModified>"


class Bucket(BaseHTTPRequestHandler):
    def do_GET(self):
        url = urlsplit(self.path)
        key, query = unquote(url.path).removeprefix("/b").lstrip("/"), dict(parse_qsl(url.query))
        status, body, headers = 200, self.server.objects.get(key), {}
        if fault := self.server.fault(self.command, key or query.get("prefix", "")):
            status, body = fault, self.server.error
        elif not key:
            body = self.listing(query).encode()
        elif body is None:
            status, body = 404, b""
        elif span := self.headers["Range"]:
            first, last = span.removeprefix("bytes=").split("-")
            start = int(first) if first else len(body) - int(last)
            size, status, body = (
                len(body),
                206,
                body[start : int(last) + 1 if first and last else None],
            )
            headers["Content-Range"] = f"bytes {start}-{start + len(body) - 1}/{size}"
        if status == "hang up":
            return
        self.send_response(status)
        for header in [*headers.items(), ("Content-Length", len(body)), ("ETag", '"1"')]:
            self.send_header(*header)
        self.send_header("Last-Modified", self.date_time_string(0))
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    do_HEAD = do_GET

    def listing(self, query):
        prefix, found = query.get("prefix", ""), {}
        if self.server.starts_empty and "continuation-token" not in query:
            more = "<IsTruncated>true</IsTruncated><NextContinuationToken>2</NextContinuationToken>"
            return f"<ListBucketResult><KeyCount>0</KeyCount>{more}</ListBucketResult>"
        for key, body in sorted(self.server.objects.items()):
            if key.startswith(prefix) and key > query.get("start-after", ""):
                if "delimiter" in query and (end := key.find("/", len(prefix)) + 1):
                    found[f"<CommonPrefixes><Prefix>{key[:end]}</Prefix></CommonPrefixes>"] = 1
                else:
                    found[
                        f"<Contents><Key>{key}</Key><Size>{len(body)}</Size>{STAMP}</Contents>"
                    ] = 1
        entries = f"<KeyCount>{len(found)}</KeyCount>{''.join(found)}"
        return f"<ListBucketResult>{entries}</ListBucketResult>"

    def log_message(self, *_):
        pass


def objects_in(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): path.read_bytes() for path in files}


@pytest.fixture
def store(tmp_path, monkeypatch):
    (tmp_path / "plain").mkdir()
    pq.write_table(LINES, tmp_path / "plain/a.parquet")
    sp.save_npz(tmp_path / "a.npz", sp.csr_array([[5]]))
    write_deltalake(tmp_path / "delta", LINES)
    with ThreadingHTTPServer(("127.0.0.1", 0), Bucket) as server:
        server.objects = objects_in(tmp_path)
        server.fault = lambda verb, key: None
        server.error, server.starts_empty = b"", False
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        for setting in environment(server.server_port).items():
            monkeypatch.setenv(*setting)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize(
    ("path", "verb", "part", "fault"),
    [
        ("plain/a.parquet", "HEAD", "_delta_log", 502),
        ("a.npz", "GET", ".npz", "hang up"),
        ("delta", "GET", ".json", 503),
        ("delta", "GET", ".parquet", "hang up"),
    ],
)
def test_an_outage_asks_for_a_retry(store, path, verb, part, fault):
    assert len(read(f"s3://b/{path}")) == 1
    store.fault = lambda *request: request[0] == verb and part in request[1] and fault
    with pytest.raises(Unavailable, match=f"the store of s3://b/{path}"):
        read(f"s3://b/{path}")


def test_a_denial_counts_only_for_what_is_to_be_read(store):
    store.fault = lambda verb, key: not key.endswith(".parquet") and 403
    assert read("s3://b/plain/a.parquet") == {"u": {"a": 5}}
    with pytest.raises(BadInput, match="ACCESS_DENIED"):
        read("s3://b/plain")


def test_a_partition_whose_table_cannot_be_seen_may_hold_deleted_rows(store):
    store.objects["t/region=eu/a.parquet"] = store.objects["plain/a.parquet"]
    store.fault = lambda verb, key: "_delta_log" in key and 403
    with pytest.raises(BadInput, match="may be a partition of a Delta table"):
        read("s3://b/t/region=eu")
    assert read("s3://b/t/region=eu/a.parquet") == {"u": {"a": 5}}
    store.objects["t/region=eu/_SUCCESS"] = b""
    assert read("s3://b/t/region=eu") == {"u": {"a": 5}}


def test_another_denial_does_not_hide_a_log(store):
    store.fault = lambda verb, key: ".hoodie" in key and 403
    with pytest.raises(BadInput, match="part of the Delta table s3://b/delta"):
        read("s3://b/" + next(key for key in store.objects if key.startswith("delta/part")))


def test_an_empty_object_may_mark_a_folder(store):
    store.objects |= {"plain": b"", "delta/_delta_log": b""}
    assert read("s3://b/plain/") == {"u": {"a": 5}}
    with pytest.raises(BadInput, match="part of the Delta table s3://b/delta"):
        read("s3://b/" + next(key for key in store.objects if key.startswith("delta/part")))


def test_an_empty_first_page_hides_no_folder(store, tmp_path):
    lines = pa.table({"uid": ["u", "v"], "item": ["a", "a"], "shop": ["x", "x"]})
    write_deltalake(tmp_path / "parted", lines, partition_by=["shop"])
    DeltaTable(tmp_path / "parted").delete("uid = 'v'")
    store.objects, store.starts_empty = objects_in(tmp_path), True
    assert read("s3://b/parted/shop=x", value_column="none") == {"u": {"a": 1}}
    assert read("s3://b/plain") == {"u": {"a": 5}}


def test_an_object_that_may_not_be_read_is_no_outage(store):
    store.objects["a.csv"] = b"user,item\n" + b"u,a\n" * 100
    store.error = b"<Error><Code>InvalidObjectState</Code></Error>"
    store.fault = lambda verb, key: verb == "GET" and key == "a.csv" and 403
    with pytest.raises(BadInput, match="GetObject"):
        read("s3://b/a.csv")
