# Two repair steps of the changelog did harm or too little

**Found by** an independent model-run test of the operator's tools.

**Symptom.** "Delete those rows, and COPY the files" revived deleted rows and lost corrections. For a renamed column, the COPY failed after the DELETE, and ADD FILES of further files advised that COPY.
"Repeat the erasures" left rows that a restore had returned under an earlier key.

**Cause.** COPY matches only present names, and an ERASE only present keys. A name that an earlier release ignored in a file stays unmapped, since Iceberg has one name mapping for a table.

**Fix.** The first step now updates the column from a staging table, and rebuilds the table to admit the old name. ADD FILES advises that. The second gives the rows an unused key and erases it.

**Repair.** An independent model-run test of these steps found that the COPY failed if the table had gained a column. The step now names the column list.

**Test.** None in CI, which has no earlier release's program. Both steps were carried out on stores of 05041ce6.
