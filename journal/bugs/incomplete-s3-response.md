# An incomplete S3 response counted as success

**Found by.** An independent model-run test of the connectors and stored formats.

**Symptom.** With a response cut within its headers, COPY loaded 1,000 of 1,200 files, a purge left an erased row, and OPTIMIZE
committed a file whose multipart upload had failed.

**Cause.** The HTTP client reads such a response as a 200 without a body, and the SDK parses that as a result without fields. A
whole-object read and the check for bucket versioning had the same fault.

**Fix.** `S3ResponseValidator` checks every response inside the SDK's retry loop. A success needs a `Content-Length` or chunks,
and listings and uploads need their required fields. Fields alone would not do: an empty object and an unversioned bucket have
none.

**Cost.** A server that ends bodies only by closing the connection no longer works. Speed was not measured.

**Test.** `S3IncompleteResponsesTest`.
