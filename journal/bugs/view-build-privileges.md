# EXPLAIN revealed a hidden column through a view's failure

**Found by:** an independent model-run test of materialized views.

**Symptom.** A role that had lost SELECT read a salary from whether EXPLAIN said that its incremental view covered the table.

**Cause.** Views were built without privileges, and EXPLAIN described every view.

**Fix.** `DeclaredViewPlanner` binds with the owner's privileges, again after each change of access. EXPLAIN omits a view unless the role may read all of its tables. Cost: a view whose owner lost SELECT, or came under a policy, speeds up nobody's queries.

**Test:** `ResponsibleRoleTest`.
