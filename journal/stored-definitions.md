# Stored definitions and type variants

A view was SQL text, bound again at each use. So DROP COLUMN shifted its columns, an added column captured a correlated
name, and a literal was read in the reader's time zone. These options were weighed; only the last was built.

| Option | Outcome |
|---|---|
| Store the bound plan | Binds tables by id, which breaks tools that swap tables, and makes the plan a stored format |
| Expand `*` and qualify each name in the text | Needs a rule for each of NATURAL, USING, alias lists, unnamed subqueries and GROUP BY's preference for input names |
| Record the columns of each FROM entry, and show the binder only those | Chosen: every rule of name resolution then gives its original result |

A column that is gone must keep its name in scope, or a subquery's name would resolve to the outer table. Literals are
replaced in the text by their values, which serves defaults too. Migration during log replay was rejected, because nodes that
start from different checkpoints would disagree.

A plain `numeric` has one scale, so it cannot keep every value. A scale for each value would slow every decimal kernel. A
type instead records whether its precision was declared, derived or absent. The first rule for which values may be rounded
looked for a function call in the assigned expression. That misses a quotient that passes through a subquery, so inexactness
became a variant of the type.

## Underflow

A fixed scale turned `1e-20 / 3` into 0. A larger scale for every quotient was rejected: it takes integer digits from each
later sum, so ordinary queries would overflow. Only a quotient of constants, whose magnitude is known, gets one. Any other
rounded result must keep 6 significant digits or fail. Products and powers need only one, because `sum(power(x - mean, 2))`
normally has tiny terms. `round(x::numeric, 2)` must not fail on a float's noise, so an explicit rounding removes the check.
That happens in the simplifier: in the binder it would change the operand's type before GROUP BY matches it.

## Views as security barriers

The optimizer's `Barrier` already kept failing conditions out of a materialized query, but its notion of failure was meant for
accidents. A user can choose the row that fails with `'a' LIKE CASE ... THEN '\' END`, or a `CASE` that casts a date beyond the range
of timestamps. The second still leaked through three of eight test views after `PredicatePushdown` was fixed, because
`FilterCopier` also copies conditions across a barrier. Redacting `EXPLAIN` was rejected, since the plan's shape depends on
the statistics of hidden rows.
