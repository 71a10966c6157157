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
