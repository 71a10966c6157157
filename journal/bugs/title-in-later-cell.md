# `read_csv` refused a title in the third cell

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** `,,Report` above `id,city,charge` gave 22P04. With `header => 'match'`, the title named the columns, and the header became a row.

**Cause.** Since [an earlier fix](missing-value-proves-header.md), that line has the form of a header with unnamed index columns.

**Fix.** It is a title if the next line has only words, and two of them are above typed columns. One suffices after an empty line, or with `header => 'match'`. One word alone could be a row such as `Total`, so that case is still refused.

**Cost.** A first row with words in two numeric columns, below unnamed columns, is taken for the header with a notice. `header => true` keeps it.

**Test.** `InferredColumnsTest.skipsTitleInLaterCell`.
