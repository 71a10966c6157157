# `row_number() OVER ()` was slow above unnest and UNION ALL

- **Found by:** model-run timings of the queries that [keeping implicit orders](implicit-order-lost.md) changed.
- **Symptom:** numbering 1.9 million rows of a union took 200 ms, against 20 ms for a million rows of a table. Three million unnested elements took 790 ms, against 290 ms without the numbers.
- **Cause:** their order keys begin with a branch index or a file id, which most rows share. `RangePartitioner` then searched its tied splitters row by row, in two thirds of the coordinator's samples.
- **Fix:** 128 adjacent rows share one range if the bounds of their integer keys do, which gave 90 and 430 ms. `BranchNumbering` removes the sort of branches without an order of their own, which gave 60 ms.
  These are warm runs on one busy machine, with a worker of one core.
- **Cost:** a pass over the keys of tied rows that are in no order. It was not measured.
- **Limits:** unnested rows are still sorted on the coordinator, and keys with NULLs or strings are still searched row by row.
- **Tests:** `SortTest.sortsClusteredRowsByRange` and `implicit-order.sql` check the order. No test checks the speed.
