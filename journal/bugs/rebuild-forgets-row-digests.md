# After a rebuild, ADD FILES added the rewrite of an adopted file

**Found by** an independent model-run test of purges and adoption.

**Symptom.** After DROP COLUMN and a `LIKE` rebuild in either order, or a rebuild by `CREATE TABLE AS`, another engine's rewrite doubled the live rows and revived the deleted ones.

**Cause.** A row digest hashes field ids and the dropped columns. A `LIKE` copy inherited the digests, but has other ids and knows no dropped column. Other rebuilds inherited no digest.

**Fix.** `LIKE` records the id under which each column name is hashed (`DigestIds`). Any other successor with written rows takes the row markers, but no path.

**Regression.** The first version found a column's id by its name, so a later RENAME COLUMN changed the digests, as an independent model-run test showed. It now goes by the field id, and by name only for a column that the table lacks.

A further such test found three more:

| Symptom | Cause | Fix |
|---|---|---|
| A rewrite revived deleted rows after the dropped column was added again. | The new field had a new digest id. | ADD COLUMN records the inherited id of its name, unless another field has it. `LIKE` does so for a column that its source had added again. |
| An infinite date in a column that only the source had failed ADD FILES. | Hashing decodes the column. | After a data exception, the file is read again without such columns. Their wrong statistics still fail the statement. |
| A rewrite without the dropped column revives deleted rows. | The copy hashes that column. | [None](open-rewrite-omits-dropped-column.md). |

**Rejected, not built.** Keeping the source's field ids and name mapping: a rebuild is the documented way to reuse a name. Hashing all columns of a file: an invalid value in an ignored column would fail the statement.

**Cost.** Two properties for each column of such a copy, and four digests for each file in the commit of another rebuild.

**Left.** A rebuild without `LIKE` records no ids, so its markers match only if it keeps the field ids of the adopting table. Otherwise only [the live rows](partial-compaction-doubles-rows.md) show a rewrite.

It also misses [a file that was adopted during a rebuild](open-rebuild-misses-later-row-digests.md), and [a replaced column](open-replaced-column-changes-row-digests.md).

**Test.** `RewrittenFilesTest.rewrittenFileRevivesNoRowAfterRebuild`, `renameInLikeCopyKeepsRowDigests`, `likeCopyIgnoresInvalidValueInColumnThatSourceDropped` and `addedColumnSharesNoDigestIdWithRenamedOne`. `add_files_misses_rewrite_after_reordering.py` is expected to fail.
