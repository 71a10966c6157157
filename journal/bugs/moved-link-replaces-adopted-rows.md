# Moving a symbolic link replaced adopted rows

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** After `latest` moved to the next day's directory, scans returned that day's rows in place of the committed ones, and ADD
FILES skipped the new file.

**Cause.** The table stored the path with the link, and recorded the real path only as an alias.

**Fix.** ADD FILES and imports store the real path. A link is recorded only together with its target. ADD FILES also resolves the
stored paths of live files of equal size, since earlier releases stored links.

**Cost.** The real path must be the same on all nodes. A file that an earlier release adopted through a link still depends on that link
until `OPTIMIZE`.

**Test.** `AdoptedLocationsTest.keepsRowsWhenLinkMoves`, `skipsTargetOfLinkInStoredPath`.

**Failed attempt:** recording only the real path. An independent model-run test of the fix moved a linked directory to another disk, and the repeated ADD FILES doubled its rows.
It also added two partitions' links to one file in two statements, and the second was skipped. `LinkHistory` now records a link's size, footer and partition, and both cases raise 22023 (`AdoptedLinksTest`).
