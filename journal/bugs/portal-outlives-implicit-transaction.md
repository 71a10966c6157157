# A portal returned rolled-back rows

- **Found by:** an independent model-run comparison of random pipelines with PostgreSQL.
- **Symptom:** after a ROLLBACK without BEGIN, and before the next Sync, a suspended portal still returned the rows of its RETURNING clause. PostgreSQL answers 34000, also after COMMIT.
- **Cause:** portals were closed when the transaction status changed to idle, which is also the status inside an implicit transaction.
- **Fix:** every COMMIT and ROLLBACK closes them.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `ExtendedProtocolTest.endOfImplicitTransactionClosesItsPortals`.
