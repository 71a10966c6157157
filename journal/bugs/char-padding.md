# `char(n)` lost its padding and its comparison rules

- **Found by:** independent model-run tests of SQL results and of distributed execution.
- **Symptom:** `concat(coalesce(code, ''), '|')` lacked the spaces, and mixed IN lists and `= ANY (varchar[])` differed from PostgreSQL.
- **Cause:** values are held without padding, and the common type of a CASE has no length. An IN list took one type for all elements.
- **Fix:** IN follows PostgreSQL's rule for `char(n)` and floats, and ANY trims the elements. A NULL branch keeps the length. Values of mixed lengths have the type `MIXED_CHARACTER`, which holds their spaces until they are compared, converted or stored. A first attempt padded the branches of a CASE at its consumer, which failed behind a sort, a grouping, a subquery or a UNION.
- **Failed attempt:** the type at first denied that its equal values can differ. A correlated subquery then saw no rows for one of two paddings, so a DELETE removed a wrong row, and `mode`, `min`, `max`, `least` and `greatest` compared the spaces. An independent model-run test of the fix found that. `hasUnequalEquivalents` now includes the type, and those functions compare without the spaces.
- **Cost:** not measured.
- **Test:** `conversions.sql`, "IN and ANY choose types as PostgreSQL does" and the two cases on the padding of `char(n)`, and "equal char(n) values of different lengths are one value in every operator".
