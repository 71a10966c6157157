-- case: to_char writes only the significant digits of a float
SELECT to_char(0.1::float8, 'S0.99999999999999999999'), to_char(123456.789::float4, 'S999999.999'), to_char(1234.56::float4, 'FM9999.0000'); -- rows: +0.10000000000000|+123457|1234.56
SELECT to_char('NaN'::float8, 'FM9999.99'), to_char('-Infinity'::float8, '999.9'); -- rows: NaN|-###.#

-- case: to_char reads quoted text, a final point and an ordinal year
SELECT to_char(-15, '"FM"99'), to_char(5, 'FM99.'), to_char(DATE '2021-01-05', 'Y,YYYth'); -- rows: FM-15|5|2,021st

-- case: to_timestamp checks and applies each field of an offset
SET TIME ZONE 'America/Lima';
SELECT to_timestamp('2020-01-05 10 +99', 'YYYY-MM-DD HH24 TZH'); -- error: 22009
SELECT to_timestamp('2020-01-05 10 +01:75', 'YYYY-MM-DD HH24 TZH:TZM'); -- error: 22009
SELECT to_timestamp('2020-01-05 10 30', 'YYYY-MM-DD HH24 TZM')::time; -- rows: 04:30:00
SELECT extract(year FROM to_date('BC', 'BC')); -- rows: -1

-- case: SIMILAR TO reads a leading bracket as a member, and an escaped quote as a separator
SELECT '%' SIMILAR TO '[]%]', '.' SIMILAR TO '[]%]', '_' SIMILAR TO '[^]_]', 'ab' SIMILAR TO '[^^]%', 'ab' SIMILAR TO '[[:alpha:]]%'; -- rows: t|f|f|t|t
SELECT 'ab' SIMILAR TO 'a\"b\"'; -- rows: t

-- case: a negated bracket expression does not match a newline with the flag n
SELECT regexp_count(E'a\nb', '[^x]+', 1, 'n'), regexp_count(E'a\nb-c', '[^x-]+', 1, 'n'), regexp_count(E'a\nb', '[^x]+'); -- rows: 2|3|1

-- Wharf-only case: collating elements and equivalence classes are refused
SELECT 'a' ~ '[[.a.]]'; -- error: 2201B
SELECT 'a' ~ '[[=a=]]'; -- error: 2201B

-- case: only ASCII digits continue a word of initcap
SELECT initcap('a٣b3c'); -- rows: A٣B3c

-- case: width_bucket compares decimal bounds exactly
SELECT width_bucket(1.00000000000000000001, 1.0, 1.00000000000000000002, 2); -- rows: 2

-- case: the mean of a regression keeps an infinite input
SELECT regr_avgx(y, x), regr_avgy(y, x) FROM (VALUES ('Infinity'::float8, 1::float8), (1, '-Infinity'), (2, 2)) v (x, y); -- rows: Infinity|-Infinity

-- case: only a quantifier outside brackets and escapes makes a pattern lazy
SELECT regexp_replace('ab', '[*?]|a|ab', '-'), regexp_replace('a\\b', '\\+?', '-'); -- rows: -|a-\b
