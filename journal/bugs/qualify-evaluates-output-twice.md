# QUALIFY and ORDER BY read another value than the output that they named

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL.
- **Symptom:** half of the rows of `random() AS draw ... QUALIFY draw < 0.5` had a larger draw. With `random() AS a, random() AS b`, `ORDER BY b` sorted by `a`.
- **Cause:** a name resolved to the output's expression, which was then evaluated again, or matched with the first equal one.
- **Fix:** an output that QUALIFY names is one shared operand if it is volatile or has a subquery that is not repeatable. Equal volatile outputs are distinct expressions.
- **Failed attempts:** a window's projection dropped the operand, so that the select list defined it again. It is now defined below the windows.
- **Cost:** such an output is evaluated before the filter, also for rows that it drops.
- **Test:** `binding.sql`, "QUALIFY and its windows read the value that the query returns" and the next case.
