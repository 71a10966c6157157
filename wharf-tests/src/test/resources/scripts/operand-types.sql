-- case: a jsonb subscript is an integer or text
SELECT ('[10,20]'::jsonb)[1::smallint], ('[10,20]'::jsonb)[-1], ('[10,20]'::jsonb)['0'], ('{"a":1}'::jsonb)['a'::char(2)], ('[1]'::jsonb)[NULL]; -- rows: 20|20|10|1|NULL
SELECT ('[10,20]'::jsonb)[1::numeric]; -- error: 42804
SELECT ('[10,20]'::jsonb)[2 / 2.0]; -- error: 42804
SELECT ('[[10,20]]'::jsonb)[0][1::float8]; -- error: 42804
SELECT ('{"true":1}'::jsonb)[true]; -- error: 42804
SELECT ('{}'::jsonb)[current_date]; -- error: 42804

-- case: a national character literal is a bpchar
CREATE TABLE depots (label varchar(10), note text DEFAULT N'n');
INSERT INTO depots VALUES ('a ', 'a'), (N'b ', DEFAULT);
SELECT length(label), label = N'a', note = n'a ', label IN (N'a', N'c') FROM depots ORDER BY label; -- rows: 2|t|t|f 1|f|f|f
SELECT 'a' || N' ' || 'b', length(N'a '), N'a ' = N'a', concat(N'a ', 'b'), N'12'::int, N'2026-01-02'::date; -- rows: ab|1|t|a b|12|2026-01-02
SELECT current_date > N'2020-01-01'; -- error: 42883
CREATE VIEW matches AS SELECT label FROM depots WHERE label = N'a';
SELECT count(*) FROM matches; -- rows: 1
DELETE FROM depots WHERE label = N'a'; -- count: 1

-- case: an array of char(n) is a bpchar[]
CREATE TABLE depots (code char(3), label varchar(10));
INSERT INTO depots VALUES ('a', 'a '), ('bb', 'c');
SELECT label = ANY (ARRAY(SELECT code FROM depots)), label <> ALL (ARRAY(SELECT code FROM depots)) FROM depots ORDER BY code; -- rows: t|f f|t
SELECT label = ANY (codes), label = codes[1], label::text = ANY (codes), 'a'::text = ANY (codes) FROM depots, (SELECT array_agg(code ORDER BY code) AS codes FROM depots) s ORDER BY code; -- rows: t|t|f|t f|f|f|t
SELECT label = ANY (codes), label > ANY (codes) FROM (SELECT label, ARRAY[code, 'z'] AS codes FROM depots) s ORDER BY label; -- rows: t|f f|t
SELECT ARRAY[code, NULL], ARRAY[code, 'z '], ARRAY[code]::text[], ARRAY[code] || code FROM depots WHERE code = 'a'; -- rows: {"a  ",NULL}|{"a  ","z "}|{a}|{"a  ","a  "}
SELECT array_agg(DISTINCT code), (array_agg(code ORDER BY code))[1] = 'a ', array_agg(code ORDER BY code)::text[], array_agg(code ORDER BY code)::varchar[] FROM depots; -- rows: {"a  ","bb "}|t|{a,bb}|{a,bb}
CREATE VIEW lists AS SELECT ARRAY(SELECT code FROM depots ORDER BY 1) AS codes;
SELECT array_to_string(codes, ','), to_json(codes), codes = '{a,bb}', codes @> '{a}', codes && '{"bb  "}' FROM lists; -- rows: a  ,bb |["a  ","bb "]|t|t|t
SELECT array_position(codes, 'bb'), array_position(codes, 'bb'::char(5)), array_remove(codes, 'a'), array_append(codes, 'c '), codes[2:2] FROM lists; -- rows: 2|2|{"bb "}|{"a  ","bb ","c "}|{"bb "}
SELECT 'c'::char(2) || codes, array_prepend(N'c ', codes), array_replace(codes, N'a', 'c'::char(2)) FROM lists; -- rows: {"c ","a  ","bb "}|{"c ","a  ","bb "}|{"c ","bb "}
SELECT count(*) FROM depots WHERE label = ANY (ARRAY[code]) AND label = ANY (ARRAY[N'a', 'z']); -- rows: 1
SELECT count(*) FROM lists, unnest(codes) c JOIN depots ON label = c; -- rows: 1
SELECT count(DISTINCT codes) FROM (SELECT ARRAY['a'::char(2)] AS codes UNION ALL SELECT ARRAY['a'::char(3)]) s; -- rows: 1
CREATE TABLE copies AS TABLE lists;
INSERT INTO copies TABLE lists;
SELECT count(*) FROM copies WHERE 'a' = ANY (codes); -- rows: 2
DELETE FROM depots WHERE label = ANY (ARRAY(SELECT code FROM depots)); -- count: 1

-- Wharf-only case: bigint subscripts and national literals in defaults remain valid
SELECT ('[10,20]'::jsonb)[1::bigint]; -- rows: 20
CREATE TABLE t (day date DEFAULT N'2026-01-02', label varchar(5) DEFAULT N'a ');
INSERT INTO t DEFAULT VALUES;
SELECT day, length(label) FROM t; -- rows: 2026-01-02|2

-- Wharf-only case: ERASE selects the rows that a national literal matches in a query
CREATE TEMPORARY TABLE customers (name text) WITH (erase_key = 'name');
INSERT INTO customers VALUES ('a'), ('a ');
SELECT length(name) FROM customers WHERE name = N'a '; -- rows: 1
ERASE FROM customers WHERE name = N'a ';
SELECT length(name) FROM customers; -- rows: 2
