# `read_csv` read a version number as a date

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** A column of `2024.1.5` and `2024.10.15` became dates, and lost its spelling.

**Cause.** The inference accepted dots and single digits in a date that starts with its year.

**Fix.** With dots and without a time, such a date needs two digits for the month and the day.

**Cost.** Dates in that spelling are text unless their column is listed. Versions that all have the form `2024.10.15` are still dates, since nothing distinguishes them.

**Test.** `InferredColumnsTest.infersTextForValueThatAnotherTypeWouldChange` and `refusesLaterValueInAnotherForm`.
