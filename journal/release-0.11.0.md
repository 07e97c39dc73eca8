# Checking the upgrade to 0.11.0

## Which formats changed

We listed every struct of 0.10.0 and of this release, with its fields, types and defaults, and compared the lists. No struct or field is gone, and each new field has a default.

| format | what changed | version |
| --- | --- | --- |
| Site log | Ten new commands, and traces of old loads among those of receipts. 0.10.0 cannot apply them. | data folder 9 |
| Backup | It holds such tables, and a store has `restores/`. | still 1, since its manifest states the data folder's version, and a restore refuses a later one |
| Block of a private version | Other figures among its spares. Only the solver reads those, and it tells the two forms by their width. | still 2 |
| Border, tile footer, folder of scores, manifest | Raised when they changed. | 8, 2, 2, and 2 where needed |
| Export, pickle | `min_sites` in the model. | see below |

The labels of data folders 8 and 9 differ in one bit. A node takes such a label for damage if the spare label is its own. So if a full disk had kept the spare at 8, release 0.10.0 would have opened the folder. The old spare is now deleted before the new one is written.

## A real upgrade

Two federations of two sites, one `open` and one `private`, ran as `farspan node run` processes from an install of 9d4368b5. Each had 12,000 to 12,600 users and 600 items, with k = 6 and `log1p`. Half of the rows changed each night. Before the upgrade they had three versions, erasures, a readmission, a quarantine, scores, axes, exports, pickles and a backup. We then took the changelog's steps 3 and 6. All figures are single runs against exact PCA.

| variance missed | open | private | private, as stated |
| --- | --- | --- | --- |
| 0.10.0, cold job | 0.008% | 0.05% | 0.06% |
| 0.10.0, two nights | 0.014%, 0.011% | 0.05%, 0.04% | 0.09%, 0.06% |
| first night after the upgrade, warm | 0.008% | 0.27% | 0.56% |
| a night by the loaders of 0.10.0 | 0.009% | 0.41% | 0.61% |
| a night after a restore of the old backup, with its replays | 0.009% | 0.38% | 0.47% |

Every answer passed, and had the right number of rows. But the private nights miss five to nine times as much as before, in one round where the old ones took two or three. The changelog says so.

The first `site restart` took 151 s on four busy cores, nearly all of it to compile kernels. Between the two sites' restarts, `status` said at both that the other runs another release. A node of 0.10.0 refused an upgraded folder.

## The programs of 0.10.0

| check | result |
| --- | --- |
| Commands, options and documented routes of both releases | None is gone. `nightly --unknown-items` has a new default. |
| 83 commands and programs from the old README, manual and `nightly.sh`, at new nodes, by the old and by the new package | Three kinds were refused, as the changelog says: repeated lines, a night named `jan-11`, and under the new loader a night without files. |
| The old Spark example, with the old reader | It works. |
| The old tests of the client and the commands, on the new source | 207 pass. Those of the failures that we read come from `feature_names_in_`, undated nights and `--purged`. |
| Old pickles of a model, an aligned model and an index; old exports and axes | The new release gives the same answers from them. |
| A new export, opened by the old reader | **It failed:** "unknown field `min_sites`". A pickle had the same field. |

Answers leave out an [added field](released-clients.md) until it is set, but exports and pickles did not.

| option | result |
| --- | --- |
| Tell users to upgrade their readers first | Not chosen. They would gain nothing from the break. |
| Give `min_sites` the default `UNSET`, like the powers | Not built. The next added field would break readers again. |
| Write and read those manifests as answers are | Chosen. An export's model so lacks `row_bound` too unless it is set, which no page had promised. |

The old reader still refuses the files of a model that sets `min_sites`, though it reads that model from a site.

## The archives

We searched the new archives' logs for each new command and flag. The notes' `Drop` needed a site that finds its own loss on old disks: a restart, a restore and a declared restore all leave no strays. `Retold` had to be at the site that is not restored afterwards, since a restore replaces the log's entries. Traces of old loads need 100,000 loads, so a test pins their bytes instead.
