# Long CSV records exhausted the heap

**Found by.** An independent model-run test of the resource limits.

**Symptom.** Eight loads with a stray quotation mark above 60 MB of lines ended a coordinator of 1 GiB.

**Cause.** The CSV parser's character buffer grew outside the memory pool.

**Fix.** `CsvCharacters` reserves the buffer's next size before the parser grows it, until the input ends.

**Cost.** A field of 1 MiB or more reserves up to 128 MiB, or fails with 53200.

**Test.** `CopyTest.reservesMemoryForLongFieldUntilItsEnd`.
