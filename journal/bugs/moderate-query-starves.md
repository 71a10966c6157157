# A moderate query starved behind its user's heavy ones

**Found by:** the project's own list of known limits; confirmed by an independent model-run test of access control and stress.

**Symptom.** A 4 s query timed out at 61 s beside 8 endless joins.

**Cause.** The holders of the last CPU level kept their slots until they ended, and a statement that reached a full level always stopped.

**Fix.** A statement keeps its lower slot until a stopped statement needs it, and the levels go on eightfold without end. The query took 15.8 s. Cost: under a backlog, a long statement can lose more than 4 s of work, at each level once, and each level adds slots.

**Test:** `LongStatementSlotsTest`.
