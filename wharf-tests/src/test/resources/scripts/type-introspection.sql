-- case: set_config follows other select items
SET app.tenant = 'a';
SELECT current_setting('app.tenant'), 7, set_config('app.tenant', 'b', false); -- rows: a|7|b
SELECT current_setting('app.tenant'); -- rows: b

-- Wharf-only case: no select item reads a setting after set_config has changed it
SELECT set_config('app.tenant', 'b', false), current_setting('app.tenant'); -- error: 0A000
SELECT n, set_config('app.tenant', 'b', false) FROM generate_series(1, 2) n; -- error: 0A000

-- case: the first term of a recursive query filters by an enclosing query
CREATE TABLE hubs (id integer, parent_id integer);
INSERT INTO hubs VALUES (1, NULL), (2, 1), (3, 2), (4, NULL), (5, 4), (NULL, 1);
SELECT id, (WITH RECURSIVE up(id, parent_id, depth) AS (SELECT id, parent_id, 0 FROM hubs WHERE id = h.id UNION ALL SELECT p.id, p.parent_id, depth + 1 FROM hubs p, up WHERE p.id = up.parent_id) SELECT id FROM up ORDER BY depth DESC LIMIT 1) FROM hubs h ORDER BY 1; -- rows: 1|1 2|1 3|1 4|4 5|4 NULL|NULL
SELECT id, (WITH RECURSIVE r(n) AS (SELECT id FROM hubs WHERE id > h.id AND id <> 4 UNION ALL SELECT n - 1 FROM r WHERE n > 1) SELECT count(*) FROM r a JOIN r b USING (n)) FROM hubs h ORDER BY 1; -- rows: 1|24 2|14 3|5 4|5 5|0 NULL|0

-- Wharf-only case: other correlations of a recursive query are refused
CREATE TABLE t (id integer);
SELECT (WITH RECURSIVE r(n) AS (SELECT id FROM t WHERE id > o.id UNION SELECT n - 1 FROM r WHERE n > 1) SELECT count(*) FROM r) FROM t o; -- error: 0A000
SELECT (WITH RECURSIVE r(n) AS (SELECT id FROM t WHERE id = o.id UNION ALL SELECT n - 1 FROM r WHERE n > o.id) SELECT count(*) FROM r) FROM t o; -- error: 0A000

-- case: an array of OIDs behaves as other arrays do
CREATE TABLE t (ids oid[]);
INSERT INTO t VALUES ('{23,4294967295}'), (ARRAY[25::oid]);
SELECT ids, ids[1], 23 = ANY (ids), ids || 7::oid FROM t ORDER BY 1; -- rows: {23,4294967295}|23|t|{23,4294967295,7} {25}|25|f|{25,7}
