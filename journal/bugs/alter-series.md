# A series of ALTERs reached the limit on definitions

**Found by:** a model-run review of that limit.

**Symptom.** Each ALTER TABLE of a transaction counted the table's whole definition, so a migration that added many columns one by one could get 54000.

**Cause.** The transaction did hold and log every intermediate definition.

**Fix.** An ALTER replaces the one just before it, unless that lies before a savepoint or they differ in name, options, or the order or types of the earlier columns.

**Test:** `BlockingClientsTest.seriesOfAltersLogsOnlyLastDefinitionAndRespectsSavepoints`.
