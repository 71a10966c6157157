# Early dates in Spark's legacy calendar shifted

**Found by.** A model-run review against the Parquet specification; an independent model-run test of the connectors and stored formats
reproduced it.

**Symptom.** 1500-03-01 loaded as 1500-03-11, through COPY and ADD FILES.

**Cause.** The reader ignored the footer keys by which Spark marks the hybrid calendar.

**Fix.** `HybridCalendar` refuses the values on which the calendars differ, when a file is loaded. Converting them would need the
writer's zone rules, and other engines read adopted files unconverted.

**Cost.** Such files must be rewritten. Files that were adopted earlier stay readable, with their shifted values.

**Test.** `LoadedValuesTest.refusesOnlyEarlyValuesOfHybridCalendar`, `hybrid_calendar_dates.py`.
