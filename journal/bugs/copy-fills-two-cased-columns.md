# Parquet COPY loads one column into two

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** A column `a` of a file was loaded into both `a` and `"A"`. A directory `A=2` likewise stood for both.

**Cause.** Each target column looked for its name alone, and ignored case if it found no exact match.

**Fix.** Target columns whose names differ only in case match exactly, so the other one is missing (22P04).

**Cost.** None.

**Test.** `ImportedNamesTest.copiesColumnOnlyToItsExactNameIfNamesDifferInCase`.
