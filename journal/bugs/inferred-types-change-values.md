# `read_csv` inferred types that changed values

**Found by.** An independent model-run test of the connectors.

**Symptom.** Timestamps with 7 or 9 fractional digits and 17-digit numbers were rounded. After the sample, `N` became false and `0x1F`
became 31. Partition directories of `read_parquet` were rounded alike.

**Cause.** The inference accepted any fraction and 17 digits. Later values were checked against a list of bad forms, although a type's
parser accepts many more.

**Fix.** A value must have a form from which its type is inferred, in the sample and after it. A double must print as an equal number.
A column of only `T` or only `F` is text. The types come from the first file that has a row, since a header alone made every column
text.

**Cost.** Such columns are now text, or fail with 22P02. Each value's form is checked: 2 million rows of seven columns took 2.8 to 3.0
s of a warm worker's CPU time instead of 2.3 to 2.7 s (three runs each, not alternated, on a loaded machine).

**Test.** `InferredColumnsTest`.
