# A separator hid an interval's number from its qualifier

- **Found by:** an independent model-run test of recent SQL fixes.
- **Symptom:** `INTERVAL '@1' DAY` was zero, and `'1 day 2,' HOUR` one day.
- **Cause:** the SQL parser looked for the number with a pattern of its own, which knew fewer forms than `IntervalParser`. A number that it missed counted seconds, which the qualifier truncated.
- **Fix:** `IntervalParser.applyDefaultUnit` finds the number with the tokens that parse it. Among generated literals that were compared with PostgreSQL, different values fell from 120 to 5. Those have the text `'+4- 21 day'`, which has [a fix of its own](interval-years-without-months.md).
- **Failed attempts:** two patterns, see [the first fix](interval-number-without-unit.md).
  The first `applyDefaultUnit` gave the unit to a number in any position. An independent model-run test found 136 newly accepted literals that PostgreSQL refuses, such as `'1 4 s' MONTH`, and that `'@ -1-2 0' YEAR` was refused.
  Now only the last number takes the unit, an earlier one that does not count days fails with 22007, hours beside a clock time do too, and years may be added to `years-months`, as in PostgreSQL.
- **Cost:** a stored view with such a literal changes its result, or fails if PostgreSQL refuses the literal.
- **Test:** `conversions.sql`, "the last number of an interval takes the unit of its qualifier" and the two cases after it.
- **Later fix:** `'1 2' DAY TO HOUR` was still refused, and `'100 2 mons'` read, because the parser guessed a number's unit by searching ahead for a colon or hours.
  It now splits the text into tokens first and reads them from last to first, so that each token decides the unit of the number before it (`time-syntax.sql`).
  Of 8,000 generated literals, PostgreSQL 18.6 read 2,135, and Wharf read none of the others. In that run Wharf refused 142 that PostgreSQL read: 141 in which a lone `.` counts as zero,
  which stay refused, and `'1.5:' MINUTE TO SECOND`, which was then fixed. For 39 the error was 22007 instead of 22015 or the reverse.
  Three values differ, because PostgreSQL discards the fraction of days that follow a clock time, as in `'1:2 1.5 d'`. Wharf keeps it.
