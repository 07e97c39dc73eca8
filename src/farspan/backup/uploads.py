"""Aborts the uploads that killed nodes have left in a bucket, whose parts no listing shows."""

from contextlib import closing, suppress

from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.session import get_session

from farspan.backup.api import S3


def abort_unfinished(settings: S3, folder: str, timeout_s: float) -> None:
    """All under `bucket/prefix`. It blocks, and like pyarrow it raises OSError."""
    bucket, _, prefix = folder.partition("/")
    endpoint = settings.endpoint_override
    if endpoint and "://" not in endpoint:
        endpoint = f"{settings.scheme or 'https'}://{endpoint}"
    try:
        client = get_session().create_client(
            "s3",
            region_name=settings.region,
            endpoint_url=endpoint,
            aws_access_key_id=settings.access_key,
            aws_secret_access_key=settings.secret_key,
            aws_session_token=settings.session_token,
            config=Config(connect_timeout=timeout_s, read_timeout=timeout_s),
        )
        with closing(client):
            listing = client.get_paginator("list_multipart_uploads")
            for page in listing.paginate(Bucket=bucket, Prefix=f"{prefix}/"):
                for upload in page.get("Uploads", []):
                    with suppress(client.exceptions.NoSuchUpload):
                        client.abort_multipart_upload(
                            Bucket=bucket, Key=upload["Key"], UploadId=upload["UploadId"]
                        )
    except (BotoCoreError, ClientError) as error:
        raise OSError(str(error)) from error
