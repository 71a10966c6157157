# The catalog published unchecked adopted files, and 24:00 that no bound showed

**Found by** an independent model-run test of the fixes to the catalog.

**Symptom.** Other engines misread millisecond timestamps in files that the second release had adopted, and the time 24:00 in nested values or in adopted files without bounds.

**Cause.** An absent `non_iceberg_types` meant both "checked" and "never checked". The check for 24:00 used only the descriptor's bounds, which nested columns lack.

**Fix.** A checked file has `iceberg_types` or `non_iceberg_types`. Maintenance reads the footer of a file with neither, and the catalog refuses the table until then.
An adopted file whose footer does not exclude 24:00 needs OPTIMIZE. For Wharf's own files with nested times, publication reads the footer.

**Rejected.** Treating those files as wholly unverified would have made every query scan them until they had been read in full.

**Cost.** One footer read for each such file. The bounds of nested leaves in adopted files are trusted for this check, although adoption does not verify them.

**Test.** `PublishedValuesTest`.
