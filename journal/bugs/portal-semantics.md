# Portals differed from those of PostgreSQL

- **Found by:** a model-run review of the protocol specification.
- **Symptom:** a portal returned rows committed after its Bind, returned rolled-back rows after ROLLBACK TO, and counted all of its rows in its last tag.
- **Cause:** a portal started at its first Execute, and savepoints did not know portals.
- **Fix:** a bound query starts before any message that runs another statement or shows the client BindComplete. ROLLBACK TO closes the later portals. The tag counts the last Execute.
- **Failed attempts:** none.
- **Cost:** such a query runs even if it is never fetched. Speed was not measured.
- **Test:** `ExtendedProtocolTest`.
