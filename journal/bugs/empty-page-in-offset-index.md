# A page without rows is called corrupt

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** COPY refused a file of pyarrow with a list column, a page index and 50-byte pages (XX001).

**Cause.** pyarrow listed a page in which no row starts, and `PageLocations` required first rows to ascend strictly.

**Fix.** Such a chunk of a list counts as one page, which is read from its start. Merging the page with a neighbor would have needed a guess about the row that it continues.

**Cost.** A read of one row fetches the whole chunk, as without a page index.

**Test.** `EmptyPageTest`.
