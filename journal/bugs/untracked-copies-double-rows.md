# ADD FILES doubled rows after copies that bypassed the tracking

**Found by** independent model-run tests of [the source markers](late-copy-markers.md).

**Symptom.** ADD FILES doubled rows and revived deleted ones after an export that was loaded into a rotated table or through a staging table, a copy through `array_agg`, a merge of two former
holders of the name, a copy that overlapped a TRUNCATE or a rename, a source that was truncated before its DROP, and a staged copy that an earlier release began.

**Cause.** Markers followed the rows, and none of these copies carried a source id that still led to the locations.

**Fix.** The name is the backstop. If a table's first write has no known adopted source, and adds as many rows as the last holder of its name with adopted files has, it gets that holder's markers.
It gets a dropped holder's residual copies too, unless it copies a table with an erase key. Also, `string_agg` and the array and JSON aggregates count as copies, and the rename of an
empty table to such a name conflicts with concurrent rows. [Truncated sources and past versions](rebuild-forgets-originals.md) have their own entry.

**Regressions of the first version**, found by an independent model-run test that compared random rebuilds on two builds:

| Symptom | Cause | Repair |
|---|---|---|
| A nightly job that inserts other rows, adds files and swaps was refused from its second run on. | Any first write counted. | The row counts must match. |
| After the documented rebuild, purges waited for the original of an unrelated table that had had the staging name. | The same. | The same, and a copy of a table with an erase key takes no originals by name. |
| Rows doubled, and a batch was `purged` beside its original, after an INSERT, a partial copy and an export. | The source id 0 flagged guessed markers, was inherited, and hid the tracked ones. | The id is gone: a write with a tracked source makes no guess. |
| After those repairs, rows doubled in a copy of a renamed, dropped and restored table. | RESTORE no longer recorded the dropped table's id, which alone links the rows to the name. | Recording the id without its markers doubled the rows of later files, so [that change to RESTORE](rebuild-forgets-originals.md) is undone (`copyOfRestoredArchiveKeepsMarkers`). |

**Failed or rejected attempts.** These were rejected by analysis, and not built.

- Applying the rule to every write and rename refuses scripts that must work, such as those of `truncateRemovesMarkersOfStagedCopy`, `tableThatWasCreatedAfterDropAdoptsTheSameFiles`, `copyOfSomeRowsInheritsNoLocation` and `undoneRebuildInheritsNoLocation`.
  For the same reason the rule cannot replace the source ids.
- With all former holders, or with their guessed markers, each rotated table would log the locations of all earlier ones.
- With a live holder's residual copies, the purges of a rotated table would wait for files that its archive needs.
- Without a comparison of column names, tables that share a staging name would wait for each other's originals.
- A list of locations for each name in the snapshot would outlast the history. It would grow with every dated staging table, and keep paths with erased keys.

**Cost.** A table that takes the name and columns of one with adopted files, and first gets as many other rows as that one has, needs `copied_files` to add the same files, and its purges wait for the originals of a dropped one.
That first write logs a digest for each file, and loads a dropped table's last version (not measured).

**Test.** In `AdoptedLocationsTest`: `unusualRebuildKeepsMarkersAndOriginals`, `refusesFilesOfRenamedHolderOfName`, `renameOfEmptyTableConflictsWithCopyIntoIt`, and for the limits
`rotatedTablesAccumulateNoMarkersAndPurgeWithoutOriginalsOfArchives`, `tableThatIsDerivedRepeatedlyInheritsNoMarkersOnceTheAdoptingTableHasExpired` and `tableWithOtherColumnsInheritsNothingThroughStagingName`.
For the regressions: `repeatedRebuildAdoptsTheSameFilesAfterOtherRows`, `documentedRebuildInheritsNoOriginalsThroughStagingName` and `writeBeforeTrackedCopyKeepsMarkersForLaterExport`.

**Open.** `untracked_copy_doubles_adopted_rows.py` is expected to fail in these cases. A rebuild that an earlier release completed has no markers either.

| Case | Why the rule misses it |
|---|---|
| `expired`, `atomic` | No retained version has the locations: the history has expired, or one commit adopted the files and dropped the table. |
| `reexported` | The second of two exports follows the adopting table's expiry. It equals a table that is recreated from unrelated files every night, which [must not inherit for ever](late-copy-markers.md). |
| `renamed`, `reloaded` | The export enters a table that is created after the DROP and renamed, or is not the table's first write, as after a TRUNCATE. Unrelated rows arrive in the same way in the scripts above. |
| `refilled` | The source was truncated after the copy and then adopted other files, so only those are marked. |
| `partial` | The first write has only a part of the export, and the old table was renamed or the part passes through another table. The nightly job above runs the same statements. |
| `covered`, `dropped_earlier` | Two former holders are merged, and the later one has other adopted files or markers. It is taken to have those of its source too. |
| `moved` | The locations are new, and a compacted file has left no size or footer to compare. File names alone repeat in every partition. |
