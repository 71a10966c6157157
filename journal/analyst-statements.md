# Arrays, numerics, windows and joins on OR

**Problem.** Statements that a user moving from Trino would send took up to 100 times DuckDB's CPU time. They became the `analyst` suite,
on newly generated data. Its `approx_distinct` compares only orders of magnitude, and `weight` has three decimals, since DuckDB's plain `numeric` keeps three.

**Method.** `bin/wharf bench-sql analyst --scale-factor 5 --peer-url ...` on two workers of 3 threads, at a load average of 20 to 200.
Figures are CPU milliseconds of all nodes. "Before" is one run after one pass, so it includes more compilation than the other columns, which are
medians of three; its `weight` had all digits, and was below 47 instead of 2,000. The builds were not alternated, and statements that no change
touched varied by up to 2x between sessions. Each build has several changes, so a gain is attributed by the operator that a statement uses.

| Statement | Before | Each change, and the time after it | Last run | DuckDB |
|---|--:|---|--:|--:|
| `unnest_split` | 23,660 | Byte-level array parser, the array computed once, dictionaries of arrays split once: 390 | 260 | 200 |
| `round_float_numeric` | 4,650 | Float to decimal without BigDecimal: 530-630. Loops outside the row kernel: 320 | 200 | 110 |
| `charge_per_kg` | 5,740 | That cast, and wide divisors without BigDecimal: 670-840. Loops outside the row kernel: 550 | 480 | 120 |
| `numeric_divide` | 510 | Reciprocal of a repeated divisor, own loop, carry-free sums: 240. Split power of ten: 100 | 100 | 40 |
| `share_of_total` | 1,740 | Join with an aggregate: 550. Reciprocal, `max` once for each batch: 340. Split power of ten: 190 | 190 | 160 |
| `max_by_array_agg` | 10,340 | Array parser, small groups sorted in place: 3,680. First element only: 2,320. Early deferral, bulk string copies: 1,290 | 1,350 | 1,150 |
| `path_string_agg` | 5,430 | Small groups sorted in place, early deferral, bulk string copies | 2,240 | 14,440 |
| `grafana_time_group` | 1,890 | `floor` without BigDecimal, epoch loop: 850. `floor(x / c)` as one 64-bit division: 410 | 450 | 270 |
| `date_functions` (`weblog`) | 720 | Calendar work once for each date: 250 | 220 | 160 |
| `or_join` | 8,410 | Hash keys for OR: 170 | 150 | 5,500 |
| `join_with_or` (`weblog`) | 11,360 | The same: 110 | 70 | 3,990 |
| `running_total` | 3,060 | Prefix sums: 2,450. Frames computed once: 2,720, no measurable gain | 2,090 | 1,110 |
| `string_functions` (`weblog`) | 2,840 | Argument arrays cached for each batch: 3,040, no gain. One-byte needles, case mapping by words: 2,430 | 2,100 | 1,430 |
| `ntile`, `latest_row` | 1,540, 1,840 | Run boundaries found by column: no measurable gain | 1,550, 1,530 | 1,060, 1,030 |
| `dbt_unique_test` | 1,740 | Bulk string copies: no measurable gain | 1,710 | 1,130 |

## Why these designs

- **Float to numeric.** PostgreSQL keeps 15 digits. A product with an exact power of ten is below 2^50, so it can be misrounded only when
  it lands on a tie, and a fused multiply-add gives the error that decides it. Magnitudes outside about 1e-8 to 1e14 still use BigDecimal.
- **`sum() OVER ()`.** The table is scanned twice. Sharing one evaluation would serve joins and aggregates too, but materializes every row; it was not built.
- **Joins on OR.** A union of one join for each equality evaluates both inputs several times. Repeating the rows of an input needs no copy of a plan.
- **Arrays stay text.** A nested vector would remove the parsing, but touches every operator and codec.

## What went wrong

- Deferring an ordered aggregate's input from 1,024 groups lost rows: aggregators of up to 4,096 groups merge pairwise, which ignores
  deferred input. The suite's answer check and `AggregationTest` both failed, but the commit reached main because a script
  looked for errors in filtered output instead of at the exit status. The next commit raised the threshold and added a check.
- Wrong guess: that copying strings one by one slowed grouping by millions of keys. It had 30% of the samples, but a bulk copy gained nothing,
  so those samples are probably cache misses.
- Rewriting `date_trunc` as a function of the date recursed forever, since the rewritten call matched again.

## Open

- `update_all` takes 4,810 against 610, and was not changed. Parquet encoding has 45% of its samples (compression 18%), reading 12%, and the exchange's
  sending side 12%. Writing in the scanning task would save perhaps a quarter. DuckDB rewrites one column of 13; matching it needs files that share unchanged column chunks.
- `delete_by_key` takes 170 against 80, and `merge_changes` 270 against 100. Neither was changed. The delete's profile is flat, with the key filter at 13%.
- A global ordered window runs on one thread, and spilled on a coordinator of 2 GB.
- Division by a different 128-bit divisor in each row, and grouped percentiles, take 2.5 to 4 times DuckDB's time.
