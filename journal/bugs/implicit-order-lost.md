# VALUES, arrays, files and UNION ALL lost their order

- **Found by:** independent model-run comparisons of SQL results and of drivers' writes with PostgreSQL's.
- **Symptom:** `(SELECT x FROM (VALUES (a), (b)) v(x) LIMIT 1)` returned `b` for some rows of a large table. A lookup permuted an array, a fallback branch of
  UNION ALL came first, DO NOTHING stored a later row of a list or a CSV file, and RETURNING ignored the order of the inserted rows.
- **Cause:** only a Sort recorded an order. Every other order was the order of arrival, which decorrelation, a join's build side, an exchange and parallel parsing all change.
- **Invariant:** a consumer relies on the order of arrival only if one thread streams its rows from their source.
- **Fix:** `OrderKeys` turns the order into columns: an ordinal for VALUES, the value of a series, a branch index, a position in the files, and the iteration of a recursion.
  `OrderEnforcer` gives them to each LIMIT, order-sensitive aggregate, window without an ordering, result and RETURNING clause, before decorrelation.
  An upsert no longer numbers all its rows on one task, but ranks them within each key.
- **Rejected:** `row_number() OVER ()` above the source. It gathers all rows on the coordinator, and the first attempt with it still permuted a recursion's rows,
  because several threads read the exchange. Sorting `FROM t, unnest(a)` by the element's index alone interleaves the arrays of one group, so the row's file and position precede it.
- **Found in the first version,** by a second independent test:
  - `TieBreaker` ran first for a repeated subquery, and sorted by value. It now starts from the keys.
  - A shared WITH entry lost a file's order, and a lateral subquery its own after a left input without unique keys. Both now get keys.
  - Each branch of a union had its own key columns, so 500 sorted branches gave 54001. The branches now share them.
  - A global `string_agg` held its keys in memory, and failed with 53200 at 6 million rows. It now reads a sort, which spills.
- **Not ordered:** a result that streams a table's rows, and an uncorrelated LIMIT over a join, a file or a table's arrays. A sort would read all rows where the first few suffice.
- **Cost:** sort keys for these consumers. One thread parses each CSV file whose order is observed. Ordered RETURNING rows pass through the coordinator's sort. Not measured.
  A LIMIT over a series that a subquery filters, or that has several input rows, now produces the whole series: over 5 s for 2 billion values, where an arbitrary row took under 0.4 s.
- **Tests:** `implicit-order.sql`, whose cases also run on PostgreSQL, and `FileRowOrderTest`.
