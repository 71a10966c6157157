# An error revealed the bounds of hidden rows

**Found by:** an independent model-run test of row policies.

**Symptom.** In `u JOIN t ON id = 1 / k WHERE s = 'guess'`, the division by zero was evaluated only if the guess lay within the bounds of a file of `t`, hidden rows included.

**Cause.** The estimates pruned files by the user's condition, and so chose the join's build side.

**Fix.** For a table under a policy, estimates use neither pruning nor the statistics of filtered columns. Scans still prune. Cost: such joins are planned with default selectivities, which was not measured.

**Later, for views.** The same holds for the tables that a view reads and its user may not, unless the view only selects columns and so hides no row. That blinds the view's own conditions too, but only for such users.

**Not fixed.** A query's time still depends on hidden rows, and a slow join still ends once a scan proves empty.

**Test:** `ResponsibleRoleTest`.
