# `read_csv` refused a title in the third cell

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** `,,Report` above `id,city,charge` gave 22P04. With `header => 'match'`, the title named the columns, and the header became a row.

**Cause.** Since [an earlier fix](missing-value-proves-header.md), that line has the form of a header with unnamed index columns.

**Failed fix.** It counted as a title if the next line had only words above typed columns. That [dropped rows](row-becomes-csv-header.md), and was undone.

**Fix.** The file is ambiguous, so `header => 'match'` refuses it too. It loads if the columns are listed.

**Test.** `InferredColumnsTest.skipsTitleInLaterCellOnlyAboveListedColumns`.
