# The replies of unfinished loads filled the heap

**Found by** the review of [the copies of wide files](copies-of-wide-files.md), whose test did not reproduce it.

**Symptom.** 24 loads, each with one finished task of 190 wide files and one slow task, ended a coordinator of 256 MiB.

**Cause.** A statement was charged for its files only once all of its tasks had ended. The earlier test had no slow task, so its replies were charged almost at once.

**Fix.** `ReplyMemory` charges the files, exported files and rejected rows of a reply when it is accepted, to a share of the heap budget. Each statement's first 256 KiB are free.

**Cost.** Concurrent loads whose finished tasks together return more than a quarter of the heap fail with 53200.

**Test.** `task_replies_fill_heap.py`.
