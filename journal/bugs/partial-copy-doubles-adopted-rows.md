# ADD FILES doubled rows after a filtered or partial copy

**Found by** an independent model-run test of the fixes to rebuilds.

**Symptom.** After a filtered copy, or one in parts, into a table that was created under the old name or is swapped back, the repeated ADD FILES
doubled the copied rows and revived the omitted ones. So did a copy through a staging table with DROP and CREATE. A purge reported `purged` beside the originals.

**Cause.** Only a copy of as many rows as the source has inherited its locations, and anything else counted as unrelated.

**Fix.** Such a table gets a marker for each location, and the residual copies. ADD FILES refuses a marked file with 55000 until `copied_files` says
`skip` or `add`. A direct copy records the markers in its own commit. For a dropped predecessor, the first ADD FILES into a table that has rows does.

**Failed or rejected attempts.** Inheriting on any copy [skipped files silently](former-names-link-too-much.md). A refusal without an option would
end a nightly job for good. Marking at each first write after a DROP would load a past snapshot for every DROP and CREATE TABLE AS.

**Cost.** A script that drops and creates a table, inserts rows and then adds the same files needs `copied_files = 'add'`. A dropped predecessor is forgotten
when its history expires, and rows that reach a swapped-back table only through a third table are not noticed.

**Test.** `refusesFilesOfPartialCopyUntilOptionDecides`, `refusesFilesOfPartialCopyIntoTableThatIsSwappedBack` and
`partsOfCopyCommitConcurrentlyAndPurgeWaitsForOriginal` in `AdoptedLocationsTest`.

**Superseded.** Marking at the first ADD FILES [proved too late](late-copy-markers.md), and missed copies through a third table.
