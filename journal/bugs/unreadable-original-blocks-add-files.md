# An emptied original failed every ADD FILES of its directory

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** XX001, even with `copied_files = 'skip'`.

**Cause.** The statement read the footer of each known path with a new version, also where the result could not matter.

**Fix.** An empty file at a known path is ignored. With `'skip'`, the listed version is recorded without a read.

**Cost.** `'skip'` records no fingerprint of that path's present content. Without it, an unreadable file that is not empty still fails,
since it may have new rows.

**Test.** `ChangedFilesTest.skipsKnownPathThatIsNoLongerReadable`.
