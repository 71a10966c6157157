# A LIKE rebuild loses the row digests of files adopted after its CREATE

**Found by** a script for a lead of an independent model-run test. It is open, and older than [the fix for other rebuilds](rebuild-forgets-row-digests.md).

**Symptom.** A table adopts a file between the `CREATE TABLE ... LIKE` and the INSERT of its rebuild, and most of that file's rows are deleted. After the swap, ADD FILES adds another engine's rewrite of the file, and the rows return.

**Cause**, by reading. `AdoptionTransfers.planRebuilds` withholds all later digests, because the copy may have missed those files.

**No fix was tried.** Passing on their row markers may suffice. A column that is added to both tables after the CREATE would still have two digest ids.

**Leads of the same test, seen once and without a script.**

- A `LIKE` copy from before digest ids, which has adopted nothing since, has no name mapping. DROP COLUMN and a second rebuild then lose its digests.
- `LIKE` sets `unknown_former_names = false`, so a later file fills a column by its name although the rebuild's INSERT moved its values to another column.

**Test.** `add_files_misses_rewrite_of_file_adopted_in_rebuild.py` is expected to fail.
