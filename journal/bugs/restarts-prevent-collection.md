# A committer that restarted often never collected garbage

**Found by** the project's own list of limits.

**Symptom.** History and unreachable objects stayed for as long as no committer ran for an hour.

**Cause.** The first automatic collection began an hour after the process had started.

**Fix.** A minute after its start, a committer collects if the log shows that a collection is an hour overdue. Automatic purges had no such gap:
they start with the process, and take their deadlines from the log.

**Rejected, not built.** Collecting at every start would list all objects of a new warehouse for nothing.

**Cost.** A few reads after each start.

**Test.** `AutomaticCollectionTest`.
