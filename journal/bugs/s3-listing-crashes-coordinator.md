# The listing of a large S3 prefix ended the coordinator

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** `read_csv('s3://lake/*.csv')` with one match exhausted 1 GiB on a prefix of 6 million objects.

**Cause.** All keys below the literal prefix were collected before the pattern filtered them.

**Fix.** A listing is filtered page by page, and omits subdirectories that the pattern cannot match. Each match is charged to the
statement's memory, also on a file system. An export stops listing at the first foreign name.

**Cost.** A pattern takes one more request, and another for each directory with a wildcard. A statement whose matches do not fit fails
with 53200.

**Test.** `S3ListingTest`.
