# Wide tables exceeded the limit on definitions, and temporary views used it up

**Found by** the tests of access control, with `wide_definitions_crash_coordinators.py` and `temporary_views_block_all_ddl.py`.

**Symptom.** About 1,500 temporary tables of 1,600 columns ended coordinators of 1 GiB. And one user's temporary views made a superuser's CREATE TABLE fail with 54000.

**Cause.** A column counted as 21 bytes, and takes 110. Temporary and permanent objects had one total.

**Fix.** A column counts as 112 bytes and a table as 384, besides their names. Temporary objects, with their owners and privileges, have a limit of their own, whose last quarter is left to sessions that hold little.

**Cost.** A heap holds about a fifth as many columns as the limit admitted before: 2 million at 4 GiB. A user with 16 sessions can still use up the temporary limit.

**Test.** `CatalogLimitsTest`, and both scripts.
