-- case: jsonb is normalized, and json is kept as written
CREATE TABLE t (id int, b jsonb, j json, l jsonb[]);
INSERT INTO t SELECT 1, v::jsonb, v::json, ARRAY[v::jsonb, NULL] FROM (VALUES (' {"bb":1.50, "a" :[1e2,-0.0, 1E-2 ],"\n":"\u00e9\/\ud83d\ude00", "bb": 123456789012345678901234567890123456789012345.10} ')) s(v);
INSERT INTO t VALUES (2, 'null', '"x"', '{}'), (3, NULL, NULL, NULL);
UPDATE t SET id = -id;
SELECT * FROM t ORDER BY id; -- rows: -3|NULL|NULL|NULL -2|null|"x"|{} -1|{"\n": "é/😀", "a": [100, 0.0, 0.01], "bb": 123456789012345678901234567890123456789012345.10}| {"bb":1.50, "a" :[1e2,-0.0, 1E-2 ],"\n":"\u00e9\/\ud83d\ude00", "bb": 123456789012345678901234567890123456789012345.10} |{"{\"\\n\": \"é/😀\", \"a\": [100, 0.0, 0.01], \"bb\": 123456789012345678901234567890123456789012345.10}",NULL}
SELECT j->'a', j->>'bb', j->>E'\n', j#>'{a,-1}', l[1]->'a', j::jsonb = b, json_typeof(j), json_array_length(j->'a') FROM t WHERE id = -1; -- rows: [1e2,-0.0, 1E-2 ]|123456789012345678901234567890123456789012345.10|é/😀|1E-2|[100, 0.0, 0.01]|t|object|3
SELECT '{"a":1,}'::jsonb; -- error: 22P02
SELECT '01'::jsonb; -- error: 22P02
SELECT '[1] 2'::json; -- error: 22P02
SELECT ''::json; -- error: 22P02
SELECT '"\u0000"'::jsonb; -- error: 22P05
SELECT '"\ud83d"'::jsonb; -- error: 22P02
SELECT '1e1000000'::jsonb; -- error: 22003
SELECT repeat('[', 1000000)::jsonb; -- error: 54001
SELECT id, e FROM t LEFT JOIN LATERAL json_array_elements_text(j->'a') e ON true ORDER BY 1, 2; -- rows: -3|NULL -2|NULL -1|-0.0 -1|1E-2 -1|1e2
SELECT id, (SELECT count(*) FROM json_array_elements(j->'a')) FROM t ORDER BY 1; -- rows: -3|0 -2|0 -1|3
SELECT id FROM t WHERE jsonb_typeof(b) = 'object' AND EXISTS (SELECT 1 FROM jsonb_each(b) WHERE key = 'a'); -- rows: -1
SELECT id, k FROM t LEFT JOIN LATERAL jsonb_object_keys(b) k ON k = 'a' WHERE jsonb_typeof(b) = 'object'; -- rows: -1|a
SELECT j = j FROM t; -- error: 42883
SELECT DISTINCT j FROM t; -- error: 42883
SELECT j FROM t ORDER BY 1; -- error: 42883
SELECT max(b) FROM t; -- error: 42883
INSERT INTO t (b) VALUES ('1'::text); -- error: 42804
SELECT NULL - NULL; -- error: 42725

-- case: jsonb operators
CREATE TABLE t (id int, b jsonb);
INSERT INTO t VALUES (1, '{"a": {"b": [10, "x", null]}, "n": 1.50, "t": true, "z": null}'), (2, '["a", 1, [2, 3], {"k": "v"}]'), (3, '"a"'), (4, NULL), (5, '{}');
SELECT b->'a', b->>'z', b->'z', b->0, b->>-1, b#>'{a,b,1}', b#>>'{a,b,1}', b#>>'{}', b['a']['b'][0], b[2], jsonb_extract_path_text(b, '3', 'k'), jsonb_typeof(b) FROM t ORDER BY id; -- rows: {"b": [10, "x", null]}|NULL|null|NULL|NULL|"x"|x|{"a": {"b": [10, "x", null]}, "n": 1.50, "t": true, "z": null}|10|NULL|NULL|object NULL|NULL|NULL|"a"|{"k": "v"}|NULL|NULL|["a", 1, [2, 3], {"k": "v"}]|NULL|[2, 3]|v|array NULL|NULL|NULL|"a"|a|NULL|NULL|a|NULL|NULL|NULL|string NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL NULL|NULL|NULL|NULL|NULL|NULL|NULL|{}|NULL|NULL|NULL|object
SELECT b @> '{"n": 1.5}', b @> '"a"', b @> '[[3], 1.0]', b @> '[2]', b @> '{}', '{"a": {"b": ["x"]}}' <@ b, b @> '{"a": {"b": "x"}}' FROM t ORDER BY id; -- rows: t|f|f|f|t|t|f f|t|t|f|f|f|f f|t|f|f|f|f|f NULL|NULL|NULL|NULL|NULL|NULL|NULL f|f|f|f|t|f|f
SELECT jsonb_exists(b, 'a'), jsonb_exists_any(b, '{q,z}'), jsonb_exists_all(b, '{a,n,NULL}'), b ? 'n', b ?| '{}', b ?& '{}' FROM t ORDER BY id; -- rows: t|t|t|t|f|t t|f|f|f|f|t t|f|f|f|f|t NULL|NULL|NULL|NULL|NULL|NULL f|f|f|f|f|t
SELECT b || '{"a": 0, "0": 1}', b || '[1]', b - 'a', b - '{n,t}'::text[], b || 'x'::text FROM t WHERE id IN (1, 2, 5) ORDER BY id; -- rows: {"0": 1, "a": 0, "n": 1.50, "t": true, "z": null}|[{"a": {"b": [10, "x", null]}, "n": 1.50, "t": true, "z": null}, 1]|{"n": 1.50, "t": true, "z": null}|{"a": {"b": [10, "x", null]}, "z": null}|{"a": {"b": [10, "x", null]}, "n": 1.50, "t": true, "z": null}x ["a", 1, [2, 3], {"k": "v"}, {"0": 1, "a": 0}]|["a", 1, [2, 3], {"k": "v"}, 1]|[1, [2, 3], {"k": "v"}]|["a", 1, [2, 3], {"k": "v"}]|["a", 1, [2, 3], {"k": "v"}]x {"0": 1, "a": 0}|[{}, 1]|{}|{}|{}x
SELECT b #- '{a,b,-1}', jsonb_set(b, '{a,b,9}', '0'), jsonb_set(b, '{q}', '0', false), jsonb_set(b, '{q,r}', '0'), jsonb_set(b, '{b}', '[]'), jsonb_insert(b, '{a,b,0}', '5', true), jsonb_strip_nulls(b) FROM t WHERE id = 1; -- rows: {"a": {"b": [10, "x"]}, "n": 1.50, "t": true, "z": null}|{"a": {"b": [10, "x", null, 0]}, "n": 1.50, "t": true, "z": null}|{"a": {"b": [10, "x", null]}, "n": 1.50, "t": true, "z": null}|{"a": {"b": [10, "x", null]}, "n": 1.50, "t": true, "z": null}|{"a": {"b": [10, "x", null]}, "b": [], "n": 1.50, "t": true, "z": null}|{"a": {"b": [10, 5, "x", null]}, "n": 1.50, "t": true, "z": null}|{"a": {"b": [10, "x", null]}, "n": 1.50, "t": true}
SELECT (b->'n')::int, (b->'n')::numeric(4,1), (b->'n')::float8, (b->'t')::bool, (b->>'n')::numeric + 1 = 2.5, replace(jsonb_pretty(b || '{"e": []}'), E'\n', '~') FROM t WHERE id = 1; -- rows: 2|1.5|1.5|t|t|{~    "a": {~        "b": [~            10,~            "x",~            null~        ]~    },~    "e": [~    ],~    "n": 1.50,~    "t": true,~    "z": null~}
SELECT b::int FROM t WHERE id = 3; -- error: 22023
SELECT b - 'a' FROM t WHERE id = 3; -- error: 22023
SELECT b - 0 FROM t WHERE id = 1; -- error: 22023
SELECT jsonb_set(b, '{k}', '0') FROM t WHERE id = 2; -- error: 22P02
SELECT jsonb_insert(b, '{a}', '0') FROM t WHERE id = 1; -- error: 22023
SELECT jsonb_array_length(b) FROM t WHERE id = 1; -- error: 22023
SELECT id, e, e->>'k', e.value FROM t, jsonb_array_elements(b) e WHERE jsonb_typeof(b) = 'array' ORDER BY 2; -- rows: 2|"a"|NULL|"a" 2|1|NULL|1 2|[2, 3]|NULL|[2, 3] 2|{"k": "v"}|v|{"k": "v"}
SELECT e.* FROM t, jsonb_array_elements_text(b#>'{a,b}') WITH ORDINALITY e ORDER BY 2; -- rows: 10|1 x|2 NULL|3
SELECT key, value FROM t, jsonb_each_text(b) WHERE id IN (1, 4, 5) ORDER BY 1; -- rows: a|{"b": [10, "x", null]} n|1.50 t|true z|NULL
SELECT jsonb_object_keys(b) FROM t WHERE id = 1 ORDER BY 1; -- rows: a n t z
SELECT * FROM json_each(' {"\u0061": [ 1 ], "a": null}'); -- rows: a|[ 1 ] a|null

-- case: jsonb compares by value
CREATE TABLE t AS SELECT ordinality AS id, value AS b FROM jsonb_array_elements('[1.0, 1.00, 10, 9, -2, "a", "", null, true, false, [], [[]], [0, 0], [2], {}, {"b": 1}, {"aa": 1}, {"b": 1.0}]') WITH ORDINALITY;
SELECT id FROM t ORDER BY b, id; -- rows: 11 8 7 6 5 1 2 4 3 10 9 14 12 13 15 17 16 18
SELECT count(DISTINCT b), count(*) FILTER (WHERE b = '1'), count(*) FILTER (WHERE b IN ('1', '{"b": 1}')), count(*) FILTER (WHERE b > '9') FROM t; -- rows: 16|2|4|10
SELECT min(id) FROM t GROUP BY ROLLUP (b) HAVING count(*) > 1 ORDER BY b; -- rows: 1 16 1
SELECT count(*) FROM (SELECT b FROM t INTERSECT SELECT '1.000'::jsonb) s; -- rows: 1
SELECT count(*) FROM (SELECT b FROM t EXCEPT ALL SELECT '1.000'::jsonb) s; -- rows: 17
SELECT count(*) FROM (SELECT DISTINCT ON (b) id FROM t ORDER BY b, id) s; -- rows: 16
SELECT jsonb_array_length(jsonb_agg(DISTINCT b)), cardinality(array_agg(DISTINCT b ORDER BY b DESC)) FROM t; -- rows: 16|16
SELECT jsonb_array_length(jsonb_agg(DISTINCT b)) FROM t; -- rows: 16
SELECT array_agg(DISTINCT floor(random() * 2)), jsonb_agg(DISTINCT floor(random() * 2)) FROM generate_series(1, 500); -- rows: {0,1}|[0, 1]
SELECT count(*) FROM t a JOIN t c USING (b); -- rows: 22
SELECT (SELECT count(*) FROM t c WHERE length(c.b::text) < length(t.b::text)) FROM t WHERE id < 3 ORDER BY id; -- rows: 6 9

-- case: JSON is built from values and rows
CREATE TABLE t (id int, name text, at timestamptz, tags text[], rate float8);
INSERT INTO t VALUES (1, 'a"b', '2026-01-02 03:04:05.6+00', '{x,NULL}', 1e21), (2, NULL, NULL, '{}', 'NaN');
SET TIME ZONE 'Europe/Berlin';
SELECT row_to_json(t), to_jsonb(t.*), to_json(tags), to_jsonb(name), row_to_json(ROW(id, rate)) FROM t ORDER BY id; -- rows: {"id":1,"name":"a\"b","at":"2026-01-02T04:04:05.6+01:00","tags":["x",null],"rate":1e+21}|{"at": "2026-01-02T04:04:05.6+01:00", "id": 1, "name": "a\"b", "rate": 1000000000000000000000, "tags": ["x", null]}|["x",null]|"a\"b"|{"f1":1,"f2":1e+21} {"id":2,"name":null,"at":null,"tags":[],"rate":"NaN"}|{"at": null, "id": 2, "name": null, "rate": "NaN", "tags": []}|[]|NULL|{"f1":2,"f2":"NaN"}
SELECT json_build_object('b', id, 1, name, 'a', '{"x":1}'::json), jsonb_build_object('b', id, 'a', tags), json_build_array(id, NULL, true, 1.50, DATE '2026-01-02'), jsonb_build_array(), json_build_object() FROM t ORDER BY id; -- rows: {"b" : 1, "1" : "a\"b", "a" : {"x":1}}|{"a": ["x", null], "b": 1}|[1, null, true, 1.50, "2026-01-02"]|[]|{} {"b" : 2, "1" : null, "a" : {"x":1}}|{"a": [], "b": 2}|[2, null, true, 1.50, "2026-01-02"]|[]|{}
SELECT json_agg(name ORDER BY id), jsonb_agg(t ORDER BY id DESC), replace(json_agg(tags ORDER BY id)::text, E'\n', '~'), json_object_agg(id, name ORDER BY id), jsonb_object_agg(name, id) FILTER (WHERE name IS NOT NULL), jsonb_agg(DISTINCT id / 5), jsonb_agg(id) FILTER (WHERE false) FROM t; -- rows: ["a\"b", null]|[{"at": null, "id": 2, "name": null, "rate": "NaN", "tags": []}, {"at": "2026-01-02T04:04:05.6+01:00", "id": 1, "name": "a\"b", "rate": 1000000000000000000000, "tags": ["x", null]}]|[["x",null], ~ []]|{ "1" : "a\"b", "2" : null }|{"a\"b": 1}|[0]|NULL
SELECT jsonb_agg(o ORDER BY t.id) FROM t LEFT JOIN (SELECT 1 AS id) o ON o.id = t.id; -- rows: [{"id": 1}, null]
SELECT jsonb_build_object('a'); -- error: 22023
SELECT json_build_object(name, 1) FROM t; -- error: 22004

-- Wharf-only case: rows, maps and lists convert their members to the declared types
CREATE TABLE t (id int, address row(zip int, "City" text, seen timestamptz, codes int[]), counts map(int, numeric(4,1)), items row(sku text, n bigint)[], grid array(int[]));
SET TIME ZONE 'Europe/Berlin';
INSERT INTO t VALUES (1, '{"zip": "7", "seen": "2026-01-01 01:00", "codes": [1, null]}', '{"010": 1, "9": null}', '[{"sku": "a", "n": 9007199254740993}, null]', '[[1], [], null]');
INSERT INTO t VALUES (2, jsonb_build_object('City', 'Bern'), '{}', '[]', NULL);
UPDATE t SET address = address || '{"City": "Kiel"}' WHERE id = 1 RETURNING address; -- rows: {"zip": 7, "City": "Kiel", "seen": "2026-01-01T00:00:00+00:00", "codes": [1, null]}
OPTIMIZE t;
CREATE TABLE copy AS SELECT * FROM t;
SELECT (address).zip + 1, (address)."City", (address).seen, (address).codes, counts, items, grid FROM copy ORDER BY id; -- rows: 8|Kiel|2026-01-01 01:00:00+01|{1,NULL}|{"9": null, "10": 1.0}|[{"n": 9007199254740993, "sku": "a"}, null]|[[1], [], null] NULL|Bern|NULL|NULL|{}|[]|NULL
SELECT sum((item).n), count(item), count(*) FROM t, unnest(items) item; -- rows: 9007199254740993|1|2
SELECT address.zip, t.address."City" FROM t WHERE id = 1; -- rows: 7|Kiel
SELECT unnest(grid) FROM t; -- rows: {1} {} NULL
UPDATE t SET address = '{"zap": 1}'; -- error: 22023
UPDATE t SET address = '{"zip": 1.5}'; -- error: 22P02
UPDATE t SET items = '{}'; -- error: 22023
UPDATE t SET counts = 'null'; -- error: 22023
SELECT (address).zap FROM t; -- error: 42703
CREATE TABLE bad (a row(x int, x int)); -- error: 42701
CREATE TABLE bad (a map(int[], int)); -- error: 0A000
CREATE TABLE bad (a row(x jsonb)); -- error: 0A000

-- case: short and long lists expand across batches
CREATE TABLE t AS SELECT n, ARRAY(SELECT nullif(g, 3) FROM generate_series(1, CASE n WHEN 2500 THEN 9000 ELSE n % 7 END) g ORDER BY g) AS i, ARRAY[n || ' ,', NULL, '', CASE n WHEN 100 THEN '\"' ELSE 'null' END] AS x FROM generate_series(1, 5000) n;
SELECT count(*), count(e), sum(e * ordinality + n) FROM t, unnest(i) WITH ORDINALITY e; -- rows: 23996|21139|243093468236
SELECT count(*), count(e), sum(e::int) FROM t, jsonb_array_elements_text(to_jsonb(i)) e; -- rows: 23996|21139|40535916
SELECT count(e), count(DISTINCT e), sum(length(e)) FROM t, unnest(x) e; -- rows: 15000|5003|48891
SELECT count(e), count(DISTINCT e), sum(length(e)) FROM t, jsonb_array_elements_text(to_jsonb(x)) e; -- rows: 15000|5003|48891
SELECT sum(cardinality(i)), sum(cardinality(x)), sum(i[2]), sum(i[7 - n % 9]), count(x[2]) FROM t; -- rows: 23996|20000|7144|3491|0

-- Wharf-only case: fields of rows that scans read as columns follow changes
CREATE TABLE t (id int, part int) WITH (partitioning = 'part');
INSERT INTO t VALUES (0, 0);
ALTER TABLE t ADD r row(a row(n int), b row(n int), name text);
INSERT INTO t SELECT g, g % 2, CASE WHEN g % 10 > 0 THEN jsonb_build_object('a', CASE WHEN g % 10 > 1 THEN '{"n": 1}'::jsonb END, 'b', jsonb_build_object('n', g), 'name', 'x') END FROM generate_series(1, 20000) g;
SELECT r.name, count(*), count(r.a.n), sum(r.b.n) FROM t GROUP BY 1 ORDER BY 1; -- rows: x|18000|16000|180000000 NULL|2001|0|NULL
SELECT r.name, count(*), count(r.a.n), sum(r.b.n) FROM t GROUP BY 1 ORDER BY 1; -- rows: x|18000|16000|180000000 NULL|2001|0|NULL
SELECT r.name, count(*), count(r.a.n), sum(r.b.n) FROM t GROUP BY 1 ORDER BY 1; -- rows: x|18000|16000|180000000 NULL|2001|0|NULL
DELETE FROM t WHERE r.b.n = 2; -- count: 1
UPDATE t SET r = r || '{"name": "y"}' WHERE r.b.n IN (1, 3); -- count: 2
SELECT r.name, count(*), count(r.a.n), sum(r.b.n) FROM t GROUP BY 1 ORDER BY 1; -- rows: x|17997|15998|179999994 y|2|1|4 NULL|2001|0|NULL
SELECT count(*), min(r.b.n) FROM t WHERE r.a.n IS NULL; -- rows: 4001|1
SELECT r.b.n FROM t WHERE r ->> 'name' = 'x' ORDER BY 1 DESC LIMIT 2; -- rows: 19999 19998
SELECT count(*) FROM (SELECT r.b.n FROM t) s JOIN (SELECT id FROM t WHERE id < 12) k ON k.id = s.n; -- rows: 9

-- case: an outer join distinguishes a row of NULLs from an absent row
CREATE TABLE l (id int);
CREATE TABLE r (v int);
INSERT INTO l VALUES (1), (2);
INSERT INTO r VALUES (NULL);
SELECT jsonb_agg(r ORDER BY id) FROM l LEFT JOIN r ON id = 1; -- rows: [{"v": null}, null]
SELECT jsonb_agg(r.* ORDER BY id) FROM r RIGHT JOIN l ON id = 2; -- rows: [null, {"v": null}]
SELECT jsonb_agg(l ORDER BY id), jsonb_agg(r ORDER BY id) FROM l FULL JOIN r ON id = v; -- rows: [{"id": 1}, {"id": 2}, null]|[null, null, {"v": null}]
SELECT jsonb_agg(r ORDER BY a.id) FROM l a LEFT JOIN (l b LEFT JOIN r ON true) ON a.id = b.id + 1; -- rows: [null, {"v": null}]
SELECT jsonb_agg(s ORDER BY id) FROM l LEFT JOIN LATERAL (SELECT v FROM r WHERE id = 1 LIMIT 1) s ON true; -- rows: [{"v": null}, null]
SELECT jsonb_agg(s ORDER BY id) FROM l LEFT JOIN LATERAL (SELECT max(v) FROM r WHERE v = id) s ON id = 1; -- rows: [{"max": null}, null]
SELECT id FROM l LEFT JOIN r ON id = 1 WHERE (SELECT to_jsonb(r)) IS NULL; -- rows: 2
SELECT to_jsonb(r) FROM l LEFT JOIN r ON id = 1 GROUP BY v; -- error: 42803
SELECT count(*) FROM l LEFT JOIN r ON id = 1 GROUP BY to_jsonb(r); -- rows: 1 1
CREATE VIEW joined AS SELECT id, to_jsonb(r) AS j FROM l LEFT JOIN r ON id = 1;
CREATE TABLE copied AS SELECT * FROM joined;
SELECT id FROM copied WHERE j IS NOT NULL; -- rows: 1
PREPARE find_row AS SELECT jsonb_agg(r ORDER BY id) FROM l LEFT JOIN r ON id = $1;
EXECUTE find_row(2); -- rows: [null, {"v": null}]

-- case: the source row of a MERGE is NULL where the source has no match
CREATE TABLE t (id int);
INSERT INTO t VALUES (1), (2);
MERGE INTO t USING (VALUES (1)) s (k) ON id = k WHEN NOT MATCHED BY SOURCE THEN DELETE RETURNING id, to_json(s); -- rows: 2|NULL
MERGE INTO t USING (VALUES (1)) s (k) ON id = k WHEN MATCHED THEN DELETE WHEN NOT MATCHED BY SOURCE THEN DELETE RETURNING id, to_json(s); -- rows: 1|{"k":1}

-- case: the name of a scalar function in FROM stands for its value
SELECT jsonb_agg(s ORDER BY s) FROM generate_series(1, 1) s (v); -- rows: [1]
SELECT s, to_json(s) FROM abs(-2) s (v); -- rows: 2|2

-- Wharf-only case: field selections can be chained
CREATE TABLE t (a row(b row(c int), d array(row(e int))));
INSERT INTO t VALUES ('{"b": {"c": 5}, "d": [{"e": 6}]}');
SELECT (a).b.c FROM t; -- rows: 5
SELECT (a).d[1].e FROM t; -- error: 0A000
