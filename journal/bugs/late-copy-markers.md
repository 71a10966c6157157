# Copy markers were guessed at the first ADD FILES

**Found by** an independent model-run test of the fixes to ADD FILES.

**Symptom.** After TRUNCATE and an INSERT, ADD FILES skipped every file of a table that had `copied_files = 'skip'`. It doubled rows and revived deleted ones after two staged copies,
after a staged copy into a table that was then renamed, and when a refused statement was repeated after the history had expired. A batch was `purged` beside its original.

**Cause.** A [recreated table](partial-copy-doubles-adopted-rows.md) got its markers and residual copies only from a committed first ADD FILES, which guessed them from names and the retained history.

**Fix.** A write that reads a table with adopted locations records that table's id, and the ids that its sources have. The commit that gives a table both the rows and the name of such a source
records the markers and residual copies. So does the first write of a recreated table if it reads no table, because it may load an export. ADD FILES reads no history.

**Failed or rejected attempts.** Copying the markers themselves would log 16 bytes and a path for each adopted file in every CREATE TABLE AS, and delay the purges of every derived table.
Loading the dropped table's last version at each first COPY worked, but made every DROP, CREATE and COPY replay the log. A former name now says whether its table had locations.
Counting markers as such locations passed them from each recreated table to the next for ever, as a second independent test found.
Ignoring all markers lost those of tracked copies, as a third found, so only guessed ones are ignored. Two exports in a row therefore double rows once the adopting table has expired.

**Cost.** 16 bytes for each source of a table, and a checkpoint field. If a table with adopted files is dropped, recreated and filled by COPY or VALUES, its purges wait for the old originals.

**Test.** `indirectCopyKeepsMarkersAfterHistoryExpires`, `recreatedTableInheritsNoMarkersOnceTheAdoptingTableHasExpired` and `truncateRemovesMarkersOfStagedCopy` in `AdoptedLocationsTest`, and `indirect_copy_doubles_adopted_rows.py`.

**Follow-up.** That second test found more copies that the ids miss. [A rule by name](untracked-copies-double-rows.md) covers most of them, and lists the open ones.
