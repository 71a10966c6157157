# The nearest row

"The rate in force at that time" is a `LATERAL` subquery with `valid_from <= t ORDER BY valid_from DESC LIMIT 1`. Decorrelation joined each
outer row with all earlier rates and ranked the pairs, which exceeded a timeout of 30 s on 6 million rows.

`AsOfRewriter` gives each inner row the interval in which it is among the first n, with `lag` over the equality keys, and joins on that
interval. The range join and the window exist already, so there is no new operator, and spilling and distribution come with them.
`min` and `max` of the bounded column are the case n = 1.

| Outer rows | Before | After |
|---|---|---|
| 222,000 | 3,769 ms | 178 ms |
| 6.4 million | Not run again | 420 ms |

The cluster had one coordinator and three workers on a shared machine. The cost is a sort of the inner rows of all matching keys, even for one outer row.
