# A large GRANT stalled all commits, and ended the coordinators

**Found by:** an independent model-run test of access control.

**Symptom.** GRANT on 400 tables to 500 users stopped commits for 39 s, and ended the follower. A statement of 1.2 KB made a million changes, and the coordinators also ran out of heap at each restart. So did views with names of 4 MB.

**Cause.** Each grantee was a change of its own, which copied the object's whole list. `GRANT role` stored a role once for each pair. `DefinitionLimit` counted neither grants nor names.

**Fix.** One change names all grantees, lists are persistent maps, and duplicates are removed. The limit counts privileges, memberships and names, and a table's or schema's name has at most 1,024 characters, because it outlives a DROP. `LargeEntries` merges the grants of earlier formats while it parses them: an entry of 51 MB with a million grants opened on a heap of 512 MiB. Cost: privileges now count toward the limit on definitions. A warehouse whose stored names exceed the heap opens only with a larger one.

**Test:** `LargeEntryTest` and `LargeEntriesTest`.
