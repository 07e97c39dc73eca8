"""Backups to S3, by the commands. They need SeaweedFS's `weed`, and run it on loopback."""

import os
import subprocess

import pytest

from farspan.backup.api import S3, Location
from farspan.client.backups import locate
from farspan.errors import BadInput
from tests.backup.support import SITE, site_in
from tests.inputs.test_object_store import KEY, SECRET, environment, needs_weed, port  # noqa: F401
from tests.scenarios.commands import FARSPAN


@pytest.fixture
def no_aws_variables(monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)


@needs_weed
def test_the_command_s_credentials_reach_the_nodes(port, tmp_path, monkeypatch, no_aws_variables):  # noqa: F811
    def run(site, *words, code=0, **changes):
        line = [*FARSPAN, "site", *words, "--profile", site.federation.profile(SITE)]
        done = subprocess.run(
            line, env=environment(port, **changes), capture_output=True, text=True
        )
        assert done.returncode == code, done.stderr
        return done.stdout + done.stderr

    for name, value in environment(port, AWS_SECRET_ACCESS_KEY="of the nodes").items():
        monkeypatch.setenv(name, value)
    url = "s3://night/back ups"
    with site_in(tmp_path / "old") as site:
        site.declare()
        site.load(0)
        refusal = run(site, "backup", url, code=77, AWS_SECRET_ACCESS_KEY="wrong-secret")
        assert f"cannot write to {url}" in refusal and "wrong-secret" not in refusal
        assert "backup 000001-" in run(site, "backup", url)
        site.load(1)
        site.fit()
        in_url = f"s3://{KEY}:{SECRET}@night/back ups?region=us-east-1"
        second = run(site, "backup", in_url, "--keep-days", "0", AWS_SECRET_ACCESS_KEY="unused")
        assert "pruned 000001-" in second
        assert [line[:6] for line in run(site, "backups", url).splitlines()[1:]] == ["000002"]
        logs = [site.federation.log_file(SITE, node) for node in site.federation.nodes(SITE)]
        kept = [*logs, *(tmp_path / "old" / "data").rglob("log.sqlite*")]
        assert not [path for path in kept if SECRET.encode() in path.read_bytes()]
    with site_in(tmp_path / "new", keys_from=tmp_path / "old") as site:
        assert "load-0, load-1" in run(site, "restore", url)
        run(site, "resume", "--reloaded")
        site.check_has([0, 1])


def test_a_url_s_settings_outrank_the_variables(monkeypatch, no_aws_variables, tmp_path):
    for name, value in {"DEFAULT_REGION": "r", "ACCESS_KEY_ID": "a", "SESSION_TOKEN": "t"}.items():
        monkeypatch.setenv(f"AWS_{name}", value)
    monkeypatch.chdir(tmp_path)
    assert locate("s3://b/p/").s3 == S3(region="r", access_key="a", session_token="t")
    assert locate("s3://k:s%2Fx@b/a #1?region=q") == Location(
        path="b/a #1", s3=S3(region="q", access_key="k", secret_key="s/x")
    )
    assert locate("a b") == locate((tmp_path / "a b").as_uri()) == Location(path=f"{tmp_path}/a b")
    for wrong, cause in ("s3://b?regoin=q", "has regoin"), ("s3://", "s3://BUCKET"), ("", "empty"):
        with pytest.raises(BadInput, match=cause):
            locate(wrong)
