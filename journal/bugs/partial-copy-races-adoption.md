# ADD FILES committed after a concurrent partial copy

**Found by** an independent model-run test of the fixes to ADD FILES.

**Symptom.** An open transaction's ADD FILES doubled the rows that another one had meanwhile copied from the replaced table. In commit order it would have failed with 55000.

**Cause.** Copy markers were left out of the conflict check, so that the parts of a table can be copied concurrently.

**Fix.** A location conflicts with its committed marker. Markers still do not conflict with each other.

**Cost.** The ADD FILES fails with 40001.

**Test.** `AdoptedLocationsTest.adoptionConflictsWithPartialCopy`.
