# COPY committed parts of two versions of a file

**Found by.** An independent model-run test of the connectors and stored formats.

**Symptom.** A producer replaced a CSV file during its COPY, which committed 3,000,000 rows with 1,906,502 distinct ids.

**Cause.** Each block was read by name. Parquet COPY and ADD FILES read in the same way.

**Fix.** `SingleVersionReader` compares every read with its first (the ETag on S3; inode, time and size on disk) and with the
listed size, and fails with 55000. Taking the version from the coordinator's listing was rejected, because nodes may hold equal
copies of a local file under different inodes. Retries need no more: the scheduler never mixes two attempts of a task that reads
external input.

**Cost.** Two `stat` calls for each local read of a load; not measured.

**Test.** `ExternalFilesTest.refusesToReadTwoVersionsOfFile`, `S3ObjectStoreTest.refusesToReadTwoVersionsOfObject`.
