# Two references to one file read different versions

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** Beside a writer, two `read_csv` calls of one statement disagreed in 57 of 100 runs.

**Cause.** Each reader selected its version at its first read.

**Fix.** If two references share a file, their listings must show one version, and every reader requires that version. Single
references still select theirs at the first read, so that copies of a file on each node keep working.

**Cost.** Such a statement fails with 55000 if the nodes have separate copies of the file.

**Test.** `ChangedFilesTest.twoReferencesAgreeOrFailWhileTheFileIsReplaced`.
