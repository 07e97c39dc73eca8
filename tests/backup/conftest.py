import pytest

from farspan.backup.service import BackupService
from farspan.node.credentials import Credentials
from farspan.node.folder import FORMAT_VERSION
from tests.jobs import stage


@pytest.fixture
def store(tmp_path, monkeypatch):
    """A folder for backups. The nodes of a `Stage` then have the services that use it."""
    job_service = stage.JobService

    def with_backups(host, *others):
        jobs = job_service(host, *others)
        jobs.backups = BackupService(jobs.site, "test", FORMAT_VERSION)
        Credentials(host)
        return jobs

    monkeypatch.setattr(stage, "JobService", with_backups)
    return tmp_path / "store"
