# A successor lost the rows that a domain erased, although it never joined

**Found by** `SequenceTest`, whose seeds 59096 and 76172 failed in a run of 100,000 at 6434a52c.

**Symptom.** One transaction ran `ERASE FROM new LIKE old`, and then made `old` a member of an erase domain. It dropped `old`, or `new` had a name that `old` reserved.
`new` then lacked the rows of a customer whom only that domain had erased.

**Cause.** The commit repeated the erasures from the last definition of `old`, which made `new` a member.

**Fix.** `ERASE ... LIKE` on a table outside a domain is no consent to the domain's erasures. Such a commit fails with 55000, and asks to repeat the statement after the join.
Passing on only the earlier erasures was rejected, because a member's reserved name would then belong to a table outside the domain.

**Cost.** That order of statements is refused.

**Test.** `ErasureSuccessorTest.heirJoinsDomainOnlyByRepeatingErasuresOfMember`, and both seeds' scripts in `sequences/source-joins-*.txt`.
