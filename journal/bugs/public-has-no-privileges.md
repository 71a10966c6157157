# `has_table_privilege('public', ...)` ignored the grants to PUBLIC

**Found by.** An independent model-run test of the loaders.

**Symptom.** It was false after such a grant. The other privilege functions shared the cause. [Streaming the system tables](system-tables-exhaust-the-heap.md) was suspected, but the build before it answers the same.

**Cause.** Those grants were matched to each role, and `public` is not one.

**Fix.** It counts as a member of itself.

**Test.** `AccessTest.reportsPrivilegesOfPublic`.
