# ADD FILES skipped rows that the table never had

**Found by.** A model-run review of the documented limits.

**Symptom.** A known path with new content was skipped silently. So was a file that the old table of a `LIKE` rebuild had adopted after
the copy.

**Cause.** The ledger knew a path, but not its version. A rebuilt table took the old one's files as of the swap.

**Fix.** The ledger records each path with its size and its entity tag, or its inode and modification time. If the listing shows
another version, the footer is read, and unknown content gives 55000. `'add'` cannot add it, since caches and deletion vectors identify
a file by its path. A rebuilt table takes only the files that were adopted before its creation, or none if that version has expired.
The others give 55000.

**Cost.** Two more digests for each file. The first ADD FILES after the upgrade reads the footer of each known path once. Refusing
every unknown content failed the upgrade tests, since format 1 left paths without fingerprints. So a path of an earlier release is
compared only if its file is live or a residual copy, and otherwise its present content becomes the record. The swap of a table with
adopted files loads one past version.

**Test.** `ChangedFilesTest`.
