# `read_csv` took a row for the header

**Found by.** An independent model-run test of the loaders.

**Symptom.** Below the header `,weight`, the row `c,pending` named the columns, and the rows above it were dropped with a notice.

**Cause.** [The rule for a title in a later cell](title-in-later-cell.md) took words above numbers for proof of a header. No release had it.

**Fix.** That rule is undone, because no value tells `,,Report` above `id,city,charge` from `,,n` above `All,Total,unknown`. Both fail with 22P04, now with `header => 'match'` too, and the message names both remedies.

**Cost.** A file with such a title needs its columns listed.

**Test.** `InferredColumnsTest.takesNoRowBelowUnnamedColumnsForTheHeader`.
