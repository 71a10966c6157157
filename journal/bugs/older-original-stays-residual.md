# An older original stayed listed although it was deleted as the manual says

**Found by** two regression scripts of the second release, which stopped at the state `residual`.

**Cause.** [A deletion needs proof](unmounted-original-counts-as-deleted.md) that Wharf has seen the original's directory. For a file that an earlier release had adopted, only VACUUM recorded that.
So `OPTIMIZE ... PURGE`, the deletion and then VACUUM needed `FORGET FILES`.

**Fix.** The rewrite of a purge records the directories too.

**Failed attempts.** None. **Cost.** The rewrite reads both ends of each local original. It was not timed.

**Test.** `PurgeProofTest.unrecordedOriginalCanBeDeletedAfterTheRewrite`.
