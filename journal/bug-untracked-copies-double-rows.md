# ADD FILES doubled rows after copies that bypassed the tracking

**Found by** independent model-run tests of [the source markers](bug-late-copy-markers.md).

**Symptom.** ADD FILES doubled rows and revived deleted ones after an export that was loaded into a rotated table or through a staging table, a copy through `array_agg`, a merge of two former
holders of the name, a copy that overlapped a TRUNCATE or a rename, a source that was truncated before its DROP, and a staged copy that an earlier release began.

**Cause.** Markers followed the rows, and none of these copies carried a source id that still led to the locations.

**Fix.** The name is the backstop. If a table's first write copies no former holder of its name, it gets the markers of the last holder with adopted files, renamed or dropped, and a dropped one's residual copies.
The source id 0 records that, so that such markers do not pass to the next table in the same way. Also, `string_agg` and the array and JSON aggregates count as copies, and the rename of an
empty table to such a name conflicts with concurrent rows. [Truncated sources and past versions](bug-rebuild-forgets-originals.md) have their own entry.

**Failed or rejected attempts.** These were rejected by analysis, and not built.

- Applying the rule to every write and rename refuses scripts that must work, such as those of `truncateRemovesMarkersOfStagedCopy`, `tableThatWasCreatedAfterDropAdoptsTheSameFiles`, `copyOfSomeRowsInheritsNoLocation` and `undoneRebuildInheritsNoLocation`.
  For the same reason the rule cannot replace the source ids.
- With all former holders, or with their guessed markers, each rotated table would log the locations of all earlier ones.
- With a live holder's residual copies, the purges of a rotated table would wait for files that its archive needs.
- Without a comparison of column names, tables that share a staging name would wait for each other's originals.
- A list of locations for each name in the snapshot would outlast the history. It would grow with every dated staging table, and keep paths with erased keys.

**Cost.** A table that takes the name and columns of one with adopted files, and gets other rows first, needs `copied_files` to add the same files, and its purges wait for the originals of a dropped one.
That first write logs a digest for each file, and loads a dropped table's last version (not measured).

**Test.** In `AdoptedLocationsTest`: `unusualRebuildKeepsMarkersAndOriginals`, `refusesFilesOfRenamedHolderOfName`, `renameOfEmptyTableConflictsWithCopyIntoIt`, and for the limits
`rotatedTablesAccumulateNoMarkersAndPurgeWithoutOriginalsOfArchives`, `tableThatIsDerivedRepeatedlyInheritsNoMarkersOnceTheAdoptingTableHasExpired` and `tableWithOtherColumnsInheritsNothingThroughStagingName`.

**Open.** `untracked_copy_doubles_adopted_rows.py` is expected to fail in these cases. A rebuild that an earlier release completed has no markers either.

| Case | Why the rule misses it |
|---|---|
| `expired`, `atomic` | No retained version has the locations: the history has expired, or one commit adopted the files and dropped the table. |
| `reexported` | The second of two exports follows the adopting table's expiry. It equals a table that is recreated from unrelated files every night, which [must not inherit for ever](bug-late-copy-markers.md). |
| `renamed`, `reloaded` | The export enters a table that is created after the DROP and renamed, or is not the table's first write, as after a TRUNCATE. Unrelated rows arrive in the same way in the scripts above. |
| `refilled` | The source was truncated after the copy and then adopted other files, so only those are marked. |
| `moved` | The locations are new, and a compacted file has left no size or footer to compare. File names alone repeat in every partition. |
