# A rollback by one version took every site back by four

**Found by** an independent, model-run test of absent sites. A site with versions 1 and 2 was
copying 5. `version rollback` there made 1 the latest everywhere.

**Cause.** The choice went by the site's own latest version, and ignored its backlog.

**Fix.** Before a choice for all sites, the site asks a majority what it has missed, and exits with
75 while it is behind. A site that reaches no majority chooses as before, after 3.5 s.

**Test.** `tests/jobs/test_outages.py`.
