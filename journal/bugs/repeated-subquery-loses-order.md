# A repeated subquery lost its order

**Found by** an independent model-run comparison of SQL results with PostgreSQL's.

**Symptom.** Inside NULLIF, BETWEEN or CASE, a subquery with a division gave another value than alone, and a DELETE removed another row. So did a correlated WITH query with two references.
Its window, LIMIT or `string_agg` saw the rows sorted by their values instead of in the order of a sorted subquery, a WITH query or a recursion.

**Cause.** `TieBreaker` makes the copies of such a subquery agree by sorting on all columns. In four places, those columns replaced an order instead of following its keys.

**Fix.**

- A window without an ordering starts from the keys of its sorted input, and a LIMIT above a LIMIT counts as sorted.
- Every caller first turns streamed orders into keys.
- An operand that depends on the order of a WITH query becomes a WITH query itself, because the binder does not have that order's keys. The optimizer then breaks its ties.

That comparison's generator then still found two causes in `OrderKeys`, which are fixed too. An array lost its order after rows without unique keys, such as a recursion's, so those rows are now numbered.
And the consumer of a window could order the ties of a sort differently from the window, so the window now numbers its rows.

**Regression.** The first version computed every operand that read an ordered WITH query ahead of its expression. A second test then got 22012 for a division that a CASE guarded, and still did once that was limited to operands which depend on the order.

**Cost.** The two row numbers were not measured.

**Test.** The cases of repeated subqueries and arrays of `implicit-order.sql`, which also run on PostgreSQL.
