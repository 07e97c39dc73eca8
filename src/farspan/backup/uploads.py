"""Aborts the uploads that killed nodes have left in a bucket, whose parts no listing shows."""

import os
import ssl
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any
from urllib.parse import unquote_plus

from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.session import get_session

from farspan.backup.api import S3

_HASHED_NAME = "[0-9a-f]" * 8 + ".[0-9]*"  # by which OpenSSL finds an authority in a folder


def abort_unfinished(settings: S3, folder: str, timeout_s: float) -> None:
    """All under `bucket/prefix`. It blocks, and like pyarrow it raises OSError."""
    bucket, _, prefix = folder.partition("/")
    try:
        with _authorities() as trusted, closing(_client(settings, trusted, timeout_s)) as client:
            for key, upload in _uploads(client, bucket):
                if key.startswith(f"{prefix}/"):
                    with suppress(client.exceptions.NoSuchUpload):
                        client.abort_multipart_upload(Bucket=bucket, Key=key, UploadId=upload)
    except (BotoCoreError, ClientError) as error:
        raise OSError(str(error)) from error


def _client(settings: S3, trusted: str | None, timeout_s: float) -> Any:
    endpoint = settings.endpoint_override
    if endpoint and "://" not in endpoint:
        endpoint = f"{settings.scheme or 'https'}://{endpoint}"
    return get_session().create_client(
        "s3",
        region_name=settings.region,
        endpoint_url=endpoint,
        aws_access_key_id=settings.access_key,
        aws_secret_access_key=settings.secret_key,
        aws_session_token=settings.session_token,
        verify=trusted,
        config=Config(connect_timeout=timeout_s, read_timeout=timeout_s),
    )


@contextmanager
def _authorities() -> Iterator[str | None]:
    """Those that pyarrow trusts, from a file and a folder, in the one file that botocore takes."""
    paths = ssl.get_default_verify_paths()
    files = [Path(paths.cafile)] if paths.cafile else []
    files += filter(Path.is_file, Path(paths.capath).glob(_HASHED_NAME)) if paths.capath else ()
    with open(os.memfd_create("authorities"), "wb", buffering=0) as bundle:
        bundle.write(b"\n".join(file.read_bytes() for file in files))
        yield f"/proc/self/fd/{bundle.fileno()}" if files else None


def _uploads(client: Any, bucket: str) -> Iterator[tuple[str, str]]:
    """The keys and ids of the whole bucket's. MinIO finds nothing by a prefix but a whole key.

    XML cannot carry every key unless it is encoded, and botocore's paginator would not decode it.
    """
    after: dict[str, str] = {}
    while True:
        page = client.list_multipart_uploads(Bucket=bucket, EncodingType="url", **after)
        decoded = unquote_plus if page.get("EncodingType") == "url" else str
        yield from ((decoded(each["Key"]), each["UploadId"]) for each in page.get("Uploads", []))
        if not page.get("IsTruncated"):
            return
        key, upload = decoded(page["NextKeyMarker"]), page["NextUploadIdMarker"]
        after = {"KeyMarker": key, "UploadIdMarker": upload}
