-- case: arrays of every element type are stored
CREATE TABLE t (id int, b bool[], s smallint[], i int[], l bigint[], r real[], d float8[], n numeric[], m numeric(30,2)[], v varchar(3)[], x text[], y bytea[], a date[], c time[], p timestamp(1)[], z timestamptz[], w interval[], u uuid[]);
INSERT INTO t VALUES (1, '{t,f}', '{-32768}', '{1,NULL,3}', '{9223372036854775807}', '{0.1,NaN}', '{-0,1e300,-Infinity}', '{1.5,100}', '{1.005,2}', '{abc,""}', ARRAY['NULL', NULL, 'a "b" \', '{,}', ' é'], ARRAY['\x00ff'::bytea, ''], '{2026-01-02,"0044-03-15 BC"}', '{12:00:00.000001}', '{"2026-01-02 03:04:05.67"}', '{"2026-07-01 12:00+02"}', '{"1 mon -2 days 00:00:00.000003"}', '{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}');
INSERT INTO t (id, i, x) VALUES (2, '{}', '{NULL}'), (3, NULL, ARRAY[]::text[]);
SELECT * FROM t ORDER BY id; -- rows: 1|{t,f}|{-32768}|{1,NULL,3}|{9223372036854775807}|{0.1,NaN}|{-0,1e+300,-Infinity}|{1.5,100}|{1.01,2.00}|{abc,""}|{"NULL",NULL,"a \"b\" \\","{,}"," é"}|{"\\x00ff","\\x"}|{2026-01-02,"0044-03-15 BC"}|{12:00:00.000001}|{"2026-01-02 03:04:05.7"}|{"2026-07-01 10:00:00+00"}|{"1 mon -2 days +00:00:00.000003"}|{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11} 2|NULL|NULL|{}|NULL|NULL|NULL|NULL|NULL|NULL|{NULL}|NULL|NULL|NULL|NULL|NULL|NULL|NULL 3|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|{}|NULL|NULL|NULL|NULL|NULL|NULL|NULL
UPDATE t SET id = id + 10;
MERGE INTO t USING (VALUES (12, ARRAY[7]), (14, ARRAY[8])) s(id, i) ON t.id = s.id WHEN MATCHED THEN UPDATE SET i = t.i || s.i WHEN NOT MATCHED THEN INSERT (id, i) VALUES (s.id, s.i);
SET TIME ZONE 'Asia/Kolkata';
SELECT * FROM t ORDER BY id; -- rows: 11|{t,f}|{-32768}|{1,NULL,3}|{9223372036854775807}|{0.1,NaN}|{-0,1e+300,-Infinity}|{1.5,100}|{1.01,2.00}|{abc,""}|{"NULL",NULL,"a \"b\" \\","{,}"," é"}|{"\\x00ff","\\x"}|{2026-01-02,"0044-03-15 BC"}|{12:00:00.000001}|{"2026-01-02 03:04:05.7"}|{"2026-07-01 15:30:00+05:30"}|{"1 mon -2 days +00:00:00.000003"}|{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11} 12|NULL|NULL|{7}|NULL|NULL|NULL|NULL|NULL|NULL|{NULL}|NULL|NULL|NULL|NULL|NULL|NULL|NULL 13|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|{}|NULL|NULL|NULL|NULL|NULL|NULL|NULL 14|NULL|NULL|{8}|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL
SELECT z::text, array_to_string(z, ','), z::timestamp[], z::date[], b::text[], n::int[], n::text[] FROM t WHERE 3 = ANY (i); -- rows: {"2026-07-01 15:30:00+05:30"}|2026-07-01 15:30:00+05:30|{"2026-07-01 15:30:00"}|{2026-07-01}|{true,false}|{2,100}|{1.5,100}
SELECT id FROM t WHERE i IS NULL; -- rows: 13
SELECT id FROM t WHERE i = '{7}'; -- rows: 12
DELETE FROM t WHERE i = ARRAY[8]; -- count: 1
INSERT INTO t (v) VALUES ('{abcd}'); -- error: 22001
INSERT INTO t (v) VALUES (ARRAY['abcd']); -- error: 22001
INSERT INTO t (s) VALUES (ARRAY[40000]); -- error: 22003
INSERT INTO t (i) VALUES ('{1,a}'); -- error: 22P02

-- case: a query's arrays are stored without its operands' modifiers
CREATE TABLE t (k int, price numeric(4,1));
INSERT INTO t VALUES (1, 1.5), (1, 2.5);
CREATE TABLE a AS SELECT k, array_agg(price ORDER BY price) AS prices, ARRAY[0.5] AS rates FROM t GROUP BY k;
INSERT INTO a VALUES (2, '{12345.678}', '{10.25}');
ALTER TABLE a ADD tags text[];
ALTER TABLE a ALTER tags SET DEFAULT '{new}';
ALTER TABLE a ADD last int;
INSERT INTO a (k, last) VALUES (3, 4);
SELECT * FROM a ORDER BY k; -- rows: 1|{1.5,2.5}|{0.5}|NULL|NULL 2|{12345.678}|{10.25}|NULL|NULL 3|NULL|NULL|{new}|4
CREATE TABLE r (tags text[] NOT NULL, prices numeric(5,2)[], codes varchar(3)[]);
INSERT INTO r VALUES (NULL); -- error: 23502
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'r'::regclass AND attnum > 0 ORDER BY attnum; -- rows: text[] numeric(5,2)[] character varying(3)[]
SELECT data_type, udt_name, numeric_precision, character_maximum_length FROM information_schema.columns WHERE table_name = 'r' ORDER BY ordinal_position; -- rows: ARRAY|_text|NULL|NULL ARRAY|_numeric|NULL|NULL ARRAY|_varchar|NULL|NULL

-- Wharf-only case: arrays survive compaction, and are not keys
CREATE TABLE t (id int, n numeric[]);
INSERT INTO t VALUES (1, '{1.5,NULL}');
INSERT INTO t VALUES (2, '{}'), (3, NULL), (4, '{4}');
DELETE FROM t WHERE id = 4;
OPTIMIZE t;
SELECT * FROM t ORDER BY id; -- rows: 1|{1.5,NULL} 2|{} 3|NULL
INSERT INTO t VALUES (5, '{0.0000000001}'); -- error: 22003
CREATE TABLE k (a int[]) WITH (unique_key = 'a'); -- error: 0A000
CREATE TABLE k (a int[]) WITH (partitioning = 'a'); -- error: 0A000

-- case: arrays compare by their elements
CREATE TABLE t (id int, i int[], f float8[], x text[], w interval[]);
INSERT INTO t VALUES (1, '{10}', '{0}', '{"a b"}', '{"1 day"}'), (2, '{9,1}', '{-0}', '{a,b}', '{24:00}'), (3, '{}', '{NaN}', '{NULL}', '{"1 mon"}'), (4, '{9}', '{-1.5}', '{a}', '{-01:00}'), (5, '{NULL}', '{1e300}', '{""}', NULL), (6, '{-100}', NULL, NULL, '{"30 days"}');
SELECT array_agg(id ORDER BY i), array_agg(id ORDER BY f, id), array_agg(id ORDER BY x DESC), array_agg(id ORDER BY w, id) FROM t; -- rows: {3,6,4,2,1,5}|{4,1,2,5,3,6}|{6,3,1,2,4,5}|{4,1,2,3,6,5}
SELECT i FROM t ORDER BY i DESC LIMIT 3; -- rows: {NULL} {10} {9,1}
SELECT min(i), max(i), count(DISTINCT f), count(DISTINCT w) FROM t; -- rows: {}|{NULL}|4|3
SELECT count(*) FROM t GROUP BY f ORDER BY f; -- rows: 1 2 1 1 1
SELECT rank() OVER (ORDER BY w), count(*) OVER (PARTITION BY f) FROM t ORDER BY id; -- rows: 2|2 2|2 4|1 1|1 6|1 4|1
SELECT count(*) FROM t a JOIN t b USING (w); -- rows: 9
SELECT id FROM t WHERE i BETWEEN '{9}' AND '{10}' ORDER BY 1; -- rows: 1 2 4
SELECT '{1.0}'::numeric[] = '{1.00}', '{0.05}'::numeric[] < '{0.5}', '{-12.5}'::numeric[] < '{-12}', nullif('{0}'::real[], '{-0}'); -- rows: t|t|t|NULL

-- case: array operators and functions
CREATE TABLE t (id int, i int[], n numeric(5,2)[], x text[]);
INSERT INTO t VALUES (1, '{1,2,NULL,2}', '{1.5,2}', '{ab,"c d"}'), (2, '{}', '{}', '{}'), (3, NULL, NULL, NULL), (4, '{4,5}', '{4,NULL}', '{b}');
SELECT i @> '{2,1}', i <@ ARRAY[4, 5, 6], i && '{5,NULL}', i @> '{NULL}', i @> '{}', n @> '{1.500}' FROM t ORDER BY id; -- rows: t|f|f|f|t|t f|t|f|f|t|f NULL|NULL|NULL|NULL|NULL|NULL f|t|t|f|t|f
SELECT i[2:3], i[:1], i[2:], i[-1:0], i[NULL:1], array_ndims(i) FROM t ORDER BY id; -- rows: {2,NULL}|{1}|{2,NULL,2}|{}|NULL|1 {}|{}|{}|{}|NULL|NULL NULL|NULL|NULL|NULL|NULL|NULL {5}|{4}|{5}|{}|NULL|1
SELECT array_position(i, 2), array_position(i, 2, 3), array_position(i, NULL), array_position(x, 'c d'), array_position(n, 2) FROM t ORDER BY id; -- rows: 2|4|3|2|2 NULL|NULL|NULL|NULL|NULL NULL|NULL|NULL|NULL|NULL NULL|NULL|NULL|NULL|NULL
SELECT array_append(i, id), array_prepend('{', x), array_remove(i, 2), array_remove(i, NULL), array_replace(x, 'ab', NULL), array_append(n, 0.125) FROM t ORDER BY id; -- rows: {1,2,NULL,2,1}|{"{",ab,"c d"}|{1,NULL}|{1,2,2}|{NULL,"c d"}|{1.50,2.00,0.125} {2}|{"{"}|{}|{}|{}|{0.125} {3}|{"{"}|NULL|NULL|NULL|{0.125} {4,5,4}|{"{",b}|{4,5}|{4,5}|{b}|{4.00,NULL,0.125}
SELECT array_to_string(i, '-', '?'), array_to_string(i, '-', NULL), array_to_string(i, NULL) FROM t ORDER BY id; -- rows: 1-2-?-2|1-2-2|NULL ||NULL NULL|NULL|NULL 4-5|4-5|NULL
SELECT id = ANY (n), 1.5 = ANY (n), 2.0 = ANY (i), id::float8 <> ALL (i), id < ALL (i), id >= ANY (i), 'abc' LIKE ANY (x || 'a%'::text) FROM t ORDER BY id; -- rows: f|t|t|f|f|t|t f|f|f|t|t|f|t NULL|NULL|NULL|NULL|NULL|NULL|t t|NULL|f|f|f|t|t
SELECT id, e, ordinality FROM t LEFT JOIN LATERAL unnest(x) WITH ORDINALITY e ON true ORDER BY 1, 3; -- rows: 1|ab|1 1|c d|2 2|NULL|NULL 3|NULL|NULL 4|b|1
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY u(a, b, c); -- rows: 1|a|1 2|NULL|2
SELECT array_agg(DISTINCT e) FROM t, unnest(i) e; -- rows: {1,2,4,5,NULL}
SELECT i @> x FROM t; -- error: 42883
SELECT '{a\,b, c\ , NUL\L , null }'::text[]; -- rows: {"a,b","c ","NULL",NULL}
SELECT id, e FROM t, unnest((SELECT array_agg(u.id) FROM t u WHERE u.id < t.id)) e ORDER BY 1, 2; -- rows: 2|1 3|1 3|2 4|1 4|2 4|3
SELECT count(*), sum(e) FROM unnest((SELECT array_agg(g) FROM generate_series(1, 300000) g)) e WHERE e > 3; -- rows: 299997|45000149994
SELECT count(*), sum(e) FROM (SELECT unnest((SELECT array_agg(g) FROM generate_series(1, 300) g)) AS e) s; -- rows: 300|45150

-- case: the first element of array_agg in the total of a ROLLUP
CREATE TABLE t (g int, x text, y int);
INSERT INTO t VALUES (1, 'a', 1), (1, 'b', 2), (2, 'c', 3);
SELECT g, (array_agg(x ORDER BY y DESC))[1] FROM t GROUP BY ROLLUP (g) ORDER BY 1; -- rows: 1|b 2|c NULL|c
SELECT g, (array_agg(x ORDER BY y DESC))[1] FROM t WHERE y > 3 GROUP BY ROLLUP (g); -- rows: NULL|NULL

-- case: elements of a timestamptz[] compare as instants outside UTC
SET TIME ZONE 'Europe/Berlin';
CREATE TABLE t (id int, at timestamptz, slots timestamptz[]);
INSERT INTO t VALUES (1, '2024-01-01 10:00', '{"2024-01-01 10:00","2024-07-02 10:00"}'), (2, '2024-01-03 10:00', '{"2024-01-03 10:00"}'), (3, '2024-01-05 10:00', '{"2024-01-04 10:00"}');
SELECT at = ANY (slots), slots @> ARRAY[at], slots && '{"2024-01-04 10:00"}', slots = ARRAY[at], slots IS DISTINCT FROM ARRAY[at] FROM t ORDER BY id; -- rows: t|t|f|f|t t|t|f|t|f f|f|t|f|t
SELECT array_position(slots, at), array_remove(slots, at), array_to_string(slots, ','), slots::text[], to_jsonb(slots) ->> 0 FROM t WHERE id = 2; -- rows: 1|{}|2024-01-03 10:00:00+01|{"2024-01-03 10:00:00+01"}|2024-01-03T10:00:00+01:00
SELECT id FROM t WHERE slots IN ('{"2024-01-03 10:00"}', '{}'); -- rows: 2
SELECT id FROM t WHERE slots IN (SELECT ARRAY[at] FROM t); -- rows: 2
SELECT id FROM t WHERE (id, slots) IN (SELECT id, ARRAY[at] FROM t); -- rows: 2
SELECT id FROM t WHERE nullif(slots, ARRAY[at]) IS NULL AND CASE slots WHEN ARRAY[at] THEN true END; -- rows: 2
SELECT id FROM t JOIN (SELECT ARRAY[at] AS slots FROM t) u USING (slots); -- rows: 2
SELECT count(*) FROM (SELECT slots FROM t UNION SELECT ARRAY[at] FROM t) u; -- rows: 5
SELECT slots FROM t INTERSECT SELECT ARRAY[at] FROM t; -- rows: {"2024-01-03 10:00:00+01"}
SELECT count(DISTINCT slots), jsonb_array_length(jsonb_agg(DISTINCT slots)) FROM (SELECT slots FROM t UNION ALL SELECT ARRAY[at] FROM t) u; -- rows: 5|5
SELECT count(*) OVER (PARTITION BY slots) FROM (SELECT slots FROM t UNION ALL SELECT ARRAY[at] FROM t) u ORDER BY 1; -- rows: 1 1 1 1 2 2
DELETE FROM t WHERE at <> ALL (slots) RETURNING id; -- rows: 3
