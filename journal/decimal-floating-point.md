# Inexact numerics are computed in decimal floating point

**Problem.** A quotient or a power was rounded to its fixed scale at once, so a later factor magnified the error:
`round(a / b * c, 2)` of 1, 3e10 and 1e15 gave 33333.30. Two classes guessed where that could happen, and
[both missed cases and refused good ones](bugs/magnified-rounding-error.md).

**Decision.** The binder's types are unchanged. The optimizer's first pass, `InexactPlanRewriter`, retypes inexact values as `DECFLOAT`
(34 digits, in an order-preserving 128-bit encoding) and rounds them where they are returned or stored. Sums are exact, in 256 bits with a
BigDecimal for outliers, so they do not depend on row order, and the result caches can subtract rows.

**Options not built.**
- A scale for each value: Parquet and Iceberg need fixed scales.
- The new type in the binder: every overload, common type and stored view would have to know it.
- Sums rounded at each step: they depend on row order, and the mean of equal quotients would differ from the quotient.

**The plain rule needed three amendments.**
- `1 - sum(share)` is about 1e-34, which "six digits or 22003" refuses. `TermSign` exempts values whose terms can cancel.
  Flushing small differences to zero was rejected, because no threshold suits both a sum of z-scores and an exact difference.
- A quotient stored by CREATE TABLE AS would no longer equal its expression, as it does in PostgreSQL. An inexact value is therefore
  rounded when it is compared with an exact one of its own scale. [Other comparisons](#comparisons) followed later.
- The first version returned 5 for `power(2::numeric, 120) % 7`, which is 1 and used to overflow. Results that need unknown integer digits are now refused.

**Cost.** CPU nanoseconds for each of 10,000,000 rows of `numeric(20, 2)`, scan included, on two cores of a busy AMD EPYC machine.
The versions alternated, with three runs each after two for warm-up.

| Expression | Fixed point (c25ce429) | First version | Tuned |
|---|--:|--:|--:|
| `sum(a)` | 8-10 | 9-18 | 7-11 |
| `sum(a / b)` | 59-62 | 101-117 | 91-105 |
| `sum(round(a / b * c, 2))` | 75-89 | 206-237 | 195-218 |
| `a > (SELECT avg(b) ...)` | 31-38 | 31-46 | 37-49 |
| `a / b > 1.5` | 57-61 | 89-96 | 64-75 |
| `sum(round(a / b, 2))` | 60-64 | 273-290 | 56-57 |
| `sum(a / 100)` | 12-15 | 107-108 | 14-16 |
| `sum(round(f::numeric, 2))` of a float | 28-29 | 98-130 | 31-33 |
| `sum(a / b + c)` | 80-87 | 202-229 | 191-195 |
| `sum(a / b)` in 1,000,000 groups | 92-138 | 425-487 | 262-369 |
| `stddev(a / b)` | 140-166 | 303-352 | 295-349 |
| `sum((a / b)::float8)` | 249-273 | 343-395 | 356-423 |

`round(a / b, 2)` was slow because a small quotient ran an underflow check in BigDecimal that its type did not need. `a / 100` is exact,
and keeps its kernel. Long division for divisors of up to nine digits gained only about 15 ns. Single-row states helped the grouped sum.
The plans of the dashboard queries are unchanged.

**Rounding from an estimate.** A result with few digits seldom needs all 34. `EstimatedRounding` computes it in doubles with a bound of the error, and
recomputes only the rows within that bound of a tie. In CPU-ms for 4 million rows, by the method of [many-groups.md](many-groups.md),
`sum(round(a / (b + 1) * c, 2))` fell from 687-703 to 46-50, and `sum(round(a / (b + 1), 2))` from 181-199 to 29-46. Rewriting the first as
`a * c / b` was rejected, because it decides exact ties differently from the unrounded expression.

**A second reading** compared about 730 statements with PostgreSQL, where inexact values are keys, are sorted, spilled, exchanged, cached and stored.
It found only differences in last digits. PostgreSQL's own scale depends on the operands, so it finds fewer equal quotients than Wharf.

## Comparisons

At first, operators compared all 34 digits, and [values that print alike differed](bugs/inexact-values-print-alike.md). Now `ComparisonScale` follows
each value to the operator that compares it, and `RoundedKeys` gives groups, sorts, windows and DISTINCT aggregates the same rounding as `=`.

- Only the comparison sees the rounded value. A group returns the minimum of its unrounded keys, or else `GROUP BY q` would magnify the error of `q * 1e15`.
- Rounding everything to the printed scale was rejected: `1 / n` for ten numbers near 1e9 would be one group, and ten in PostgreSQL. So 16 significant digits
  remain, unless an exact number may be the stored copy. Values can then print alike and differ only where PostgreSQL prints them differently.
- Rounding to about 30 digits would only remove noise. It was rejected, because it equates neither a stored quotient nor `1 - sum(share)` and 0.
- The price is that `1 - exp(-40.0) < 1` is false, and that a difference which prints as zero is zero.
- A plain `numeric` column has [a rule of its own](bugs/quotient-compared-at-nine-digits.md).
- The duplicate elimination of a recursive UNION still compares all digits.
