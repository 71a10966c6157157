# A restored or rebuilt table forgot its adopted files

**Found by.** Independent model-run tests of writes and of the connectors, and a model-run design review.

**Symptom.** After RESTORE or the manual's rebuild, a repeated ADD FILES doubled rows and revived deleted ones, and a purge
reported `purged` beside the original.

**Cause.** Adopted locations and residual copies are stored under the table's id, and only rows were copied.

**Fix.** RESTORE, and a rename to a name that the transaction freed, log `AddAdoptedLocations` and `AddResidualCopies`. Copying
them in `LIKE` was rejected: an empty copy of a table would silently adopt nothing.

**Cost.** A new kind of log change. The commit grows with the number of adopted files; not measured.

**Test.** `AdoptedLocationsTest.keepsAdoptionsOfReplacedTable`.
