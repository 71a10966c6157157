# Expression evaluation

**Problem.** An expression is compiled for each task and thread, so compilation must take microseconds. It must raise an
error only for a row that needs the failing operand, and never for the unspecified value under a NULL.

**Design.** Every kernel is a dense loop over plain arrays, which C2 vectorizes.

- Booleans are longs of 0 or 1, and comparisons are subtractions and shifts. The Vector API and selection-aware
  kernels were not built: they would add a second variant of each kernel.
- A conditional operand that can fail runs on a gathered subset of the rows. One that cannot fail runs on all rows.
- Exact arithmetic first proves from column bounds that nothing overflows, measures the batch if that fails, and only
  then uses the checked 128-bit row function. 128-bit columns whose values fit 64 bits take the same path.
- An expression of one column runs once for each dictionary entry or each integer of a narrow range. Entries are
  computed when a row first uses them: evaluating the whole dictionary would fail on an entry of a deleted or filtered row.

**Measurements.** Thread CPU time per row for one cached batch of 2,048 rows, on Zen 5 with JDK 25. Each is the median of
five 60 ms runs in one process, on a shared machine with a load average of 9 to 40.

| Expression | ns |
|---|--:|
| `a < b` on longs; as a filter with its selection vector | 0.22; 1.1 |
| D3's `CASE WHEN CAST(ts AS date) <= d THEN 1 ELSE 0 END` | 1.1 |
| `price * (1 - discount) * (1 + tax)` on `numeric(15,2)`, a 128-bit result | 1.6 |
| MERGE's `CASE WHEN clause = k`, 90% in one branch: long; string | 0.85; 6.5 |
| `date_trunc('month', …)` of a batch with one date; of distinct timestamps | 0.06; 35 |
| Equality with a constant: dictionary; flat strings | 1.1; 9.9 |
| `LIKE '%abc%def%'` on 32 flat bytes; `substr` | 26; 30 |
| `bigint % 7`; decimal division | 8; 20 |
| Text input: bigint; decimal; date; timestamp; 17-digit double | 24; 23; 31; 59; 420 |
| Text output of the same types | 39; 29; 34; 90; 162 |

Compiling D3's CASE takes 6 µs.

**What changed.** `CAST(timestamp AS date)` used `Math.floorDiv`, at 1.18 ns, most of D3's 1.98 ns. A reciprocal
multiplication with a correction of one day vectorizes: 0.24 ns, and 1.06 ns for D3. `StrictMath.exp(1)` differed from
PostgreSQL in the last digit, and `Math.exp` agrees.

**Headroom.** Row functions cost 8 to 35 ns. Integer division and flat-string equality, `LIKE` and `substr` are the first
candidates for loops of their own.
