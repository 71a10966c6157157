# S3 errors inside a 200 reply were missed

**Found by.** An independent model-run test of the connectors.

**Symptom.** An empty reply to CopyObject gave an export with `_SUCCESS` that lacked a file. An error in the body got three
attempts, and an error of one key in DeleteObjects got none.

**Cause.** The validator had no case for CopyObject, and the retry strategy looked only at the status.

**Fix.** The validator requires the copy's ETag. Transient error codes and incomplete replies are retried like status 500, and
`S3Deletions` repeats only the failed keys. A dropped connection now counts from the request's last reply, so it does not end the
retries of a throttled request; that part has no test. The simulated store injects all these replies.

**Cost.** A service that always answers incompletely fails after 55 s, not at once.

**Test.** `S3IncompleteResponsesTest`, `StoreServerTest.exportsEveryFileDespiteErrorsInSuccessfulReplies`.
