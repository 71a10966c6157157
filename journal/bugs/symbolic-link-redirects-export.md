# A symbolic link redirected a running export

**Found by** the project's list of known limits.

**Symptom.** Someone who could write in a granted location replaced one of an export's directories with a link. The nodes then wrote its files outside the grant.

**Cause.** The path was checked once, and resolved again for each file.

**Fix.** `LinkFreeDirectory` opens each component below the granted prefix without following links. Files are created, moved and deleted relative to that descriptor, and a link fails the export with 42501.
For an administrator, only links below the named directory are refused.

**Cost.** One `openat` for each directory level of each file. Not measured.

**Left.** The JDK has neither `mkdirat` nor `linkat`. So a link that appears between two system calls can still misplace an empty directory, and one that appears during the final `link` call can misplace a single-file export.
As for reads, the granted prefix itself is trusted.

**Test.** `ExportLinksTest`.
