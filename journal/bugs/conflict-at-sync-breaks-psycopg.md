# A conflict of an autocommit batch broke psycopg's connection

- **Found by:** an independent model-run test of the clients.
- **Symptom:** `executemany` raised "cannot exit pipeline mode while busy" without an SQLSTATE. Its retries raised too, but committed.
- **Cause:** the commit failed in reply to Sync, after the last CommandComplete. psycopg cannot assign such an error to a statement, also with a
  deferred constraint in PostgreSQL.
- **Fix:** `QueryProcessor` holds a CommandComplete of an implicit transaction until the next message. If that is Sync, it commits first, and an error
  replaces the tag.
- **Not fixable:** a client that sends Flush and awaits all results before its Sync, such as pg-cursor. The transaction cannot commit before that
  Sync. Such clients need a transaction block.
- **Cost:** none, since nothing was flushed before that message.
- **Tests:** `SecondRunTest.conflictAtSyncReplacesLastCommandTag`.
