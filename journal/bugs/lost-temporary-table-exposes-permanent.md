# A session lost its temporary table, and changed the permanent one

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** a coordinator restarted with an old list of coordinators. A session on the omitted one then deleted the rows of the permanent table
  that its temporary copy had hidden.
- **Cause:** the leader drops the temporary relations of unlisted coordinators, whose sessions may live on.
- **Fix:** `TemporaryRelations` records what the session has committed. A statement whose snapshot lacks one of those ends the connection with 57P01.
- **Rejected:** keeping the tables of unlisted coordinators, which may hold erased rows for good. An ordinary error would let a retry loop continue.
- **Cost:** a lookup for each temporary relation in each statement. The temporary rows are still lost.
- **Tests:** `LostTemporaryRelationTest`.
