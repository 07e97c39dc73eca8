# One load stopped a half-upgraded site

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Between the installation and `site restart`, one node restarted with the new release. A load through that node logged a command that the
others could not read. They stopped serving, and `site restart` could not list the nodes to finish the upgrade.

**Cause.** A node with another arithmetic than its site got no work, but it served clients and wrote to the log.

**Fix.** Such a node answers only the operator's rescue paths, and logs nothing but its own registration. Nor does a node log anything while most keepers run an earlier release: an independent, model-run test
of the fix stopped a site of four, whose two new nodes won the tie. Breaking the tie the other way would not do, since the old nodes break it by their own rule. If the log has stopped all the same, `site restart` takes the nodes from the profile.

**Cost.** Clients of that node move to another. A site with most nodes upgraded, but not most keepers, runs no jobs until the upgrade is finished.

**Tests.** `test_a_node_of_another_release_serves_no_client_and_logs_nothing`, and `test_an_upgrade_that_has_stopped_the_log_is_finished`.
