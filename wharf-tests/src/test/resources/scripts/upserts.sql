-- case: DO UPDATE inserts new keys and updates existing ones
CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 7, s text);
INSERT INTO t VALUES (1, 10, 'a'), (2, 20, 'b') ON CONFLICT (id) DO UPDATE SET n = excluded.n; -- count: 2
INSERT INTO t VALUES (2, 1, 'x'), (3, 30, 'c') ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n; -- count: 2
INSERT INTO t AS o (id, s) VALUES (1, 'z') ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET (n, s) = (excluded.n, o.s || excluded.s); -- count: 1
INSERT INTO t VALUES (3, 0, 'q') ON CONFLICT (id, id) WHERE n > 0 DO UPDATE SET id = excluded.id, n = DEFAULT; -- count: 1
SELECT * FROM t ORDER BY id; -- rows: 1|7|az 2|21|b 3|7|c
INSERT INTO t SELECT id + 1, n, s FROM t ON CONFLICT (id) DO UPDATE SET s = excluded.s; -- count: 3
WITH w AS (SELECT 4 AS id) INSERT INTO t (id) SELECT id FROM w ON CONFLICT (id) DO UPDATE SET n = (SELECT max(n) + excluded.id FROM t), s = (SELECT id::text FROM w); -- count: 1
INSERT INTO t VALUES (1, 5, 'k') ON CONFLICT (id) DO UPDATE SET (n, s) = (SELECT excluded.n, t.s || 'y'); -- count: 1
SELECT * FROM t ORDER BY id; -- rows: 1|5|azy 2|21|az 3|7|b 4|25|4
INSERT INTO t SELECT * FROM t WHERE false ON CONFLICT (id) DO UPDATE SET n = 0; -- count: 0

-- case: WHERE and RETURNING omit the rows that stay unchanged
CREATE TABLE t (id int PRIMARY KEY, version int);
INSERT INTO t VALUES (1, 5), (2, 5), (3, NULL);
INSERT INTO t VALUES (1, 4), (2, 6), (3, 1) ON CONFLICT (id) DO UPDATE SET version = excluded.version WHERE t.version < excluded.version RETURNING *; -- rows: 2|6
INSERT INTO t VALUES (1, 0), (4, 2) ON CONFLICT (id) DO UPDATE SET version = 1 / excluded.version WHERE excluded.version > 0 RETURNING id, 10 / (version - 5); -- rows: 4|-3
INSERT INTO t VALUES (1, 9), (5, 9) ON CONFLICT DO NOTHING RETURNING t.id; -- rows: 5
INSERT INTO t VALUES (1, 9) ON CONFLICT (id) DO NOTHING; -- count: 0
INSERT INTO t VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET version = 9 WHERE false; -- count: 0
INSERT INTO t VALUES (1, 5), (2, 7) ON CONFLICT (id) DO UPDATE SET version = excluded.version WHERE (t.id, t.version) IS DISTINCT FROM (excluded.id, excluded.version); -- count: 1
SELECT * FROM t ORDER BY id; -- rows: 1|5 2|7 3|NULL 4|2 5|9

-- case: DO NOTHING keeps the first row of each key
CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t VALUES (1, 3), (1, 1), (2, 1), (1, 2), (2, 9) ON CONFLICT DO NOTHING; -- count: 2
INSERT INTO t SELECT g % 3 + 2, g FROM generate_series(1, 200000) g ON CONFLICT DO NOTHING; -- count: 2
INSERT INTO t SELECT 5, n FROM t ORDER BY n DESC ON CONFLICT DO NOTHING; -- count: 1
INSERT INTO t SELECT 6, n FROM unnest(ARRAY[8, 2, 9]) n ON CONFLICT DO NOTHING; -- count: 1
WITH w AS (SELECT id FROM t ORDER BY id DESC) INSERT INTO t SELECT 7, id FROM w ON CONFLICT DO NOTHING; -- count: 1
SELECT * FROM t ORDER BY id; -- rows: 1|3 2|1 3|1 4|2 5|3 6|8 7|6
INSERT INTO t SELECT 8, 0 FROM t ON CONFLICT DO NOTHING; -- count: 1

-- case: DO UPDATE cannot affect a row twice
CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t VALUES (1, 5);
INSERT INTO t VALUES (1, 1), (1, 2) ON CONFLICT (id) DO UPDATE SET n = excluded.n; -- error: 21000
INSERT INTO t VALUES (2, 1), (2, 1) ON CONFLICT (id) DO UPDATE SET n = excluded.n; -- error: 21000
INSERT INTO t VALUES (2, 1), (2, 1) ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE false; -- error: 21000
INSERT INTO t VALUES (1, 6), (1, 1) ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE t.n < excluded.n; -- error: 21000
INSERT INTO t VALUES (1, 1), (1, 2) ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE t.n < excluded.n; -- count: 0
INSERT INTO t VALUES (1, 1), (1, 2), (1, 6) ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE t.n < excluded.n; -- count: 1
SELECT * FROM t; -- rows: 1|6

-- case: a key with a NULL conflicts with no other
CREATE TABLE t (a int, b text, n int, UNIQUE (a, b));
INSERT INTO t VALUES (1, NULL, 1), (1, NULL, 2), (1, 'x', 3) ON CONFLICT (b, a) DO UPDATE SET n = 0; -- count: 3
INSERT INTO t VALUES (1, NULL, 4), (NULL, NULL, 5), (NULL, NULL, 6), (1, 'x', 7) ON CONFLICT DO NOTHING; -- count: 3
INSERT INTO t VALUES (NULL, 'x', 8) ON CONFLICT (a, b) DO UPDATE SET n = 0 WHERE t.n > 0; -- count: 1
INSERT INTO t DEFAULT VALUES ON CONFLICT DO NOTHING; -- count: 1
SELECT n FROM t ORDER BY n; -- rows: 1 2 3 4 5 6 8 NULL

-- case: keys are compared after their conversion to the column's type
CREATE TABLE t (k numeric(5, 1), c char(3), d float8, v interval, n int, PRIMARY KEY (k, c, d, v));
INSERT INTO t VALUES (1.04, 'a', 0, '1 day', 1), (1.0, 'a  ', '-0', '24 hours', 2), (2, 'a', 'NaN', '0', 3) ON CONFLICT DO NOTHING; -- count: 2
INSERT INTO t VALUES (0.96, 'a ', '-0', '24 hours', 4), (2, 'a', 'NaN', '0', 5) ON CONFLICT (k, c, d, v) DO UPDATE SET n = excluded.n; -- count: 2
SELECT n FROM t ORDER BY n; -- rows: 4 5

-- case: constraints apply to the proposed and the updated row
CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL, s varchar(2));
INSERT INTO t VALUES (1, 1), (2, 2);
INSERT INTO t VALUES (1, NULL) ON CONFLICT DO NOTHING; -- error: 23502
INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 3; -- error: 23502
INSERT INTO t VALUES (NULL, 1) ON CONFLICT DO NOTHING; -- error: 23502
INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = NULL; -- error: 23502
INSERT INTO t VALUES (1, 1, 'abc') ON CONFLICT DO NOTHING; -- error: 22001
INSERT INTO t SELECT id, n, repeat('x', n + 1) FROM t ON CONFLICT DO NOTHING; -- error: 22001
INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET id = 2; -- error: 23505
INSERT INTO t VALUES (3, 3), (1, 1) ON CONFLICT (id) DO UPDATE SET id = 3; -- error: 23505
INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET id = excluded.id + 10; -- count: 1
SELECT id, n FROM t ORDER BY id; -- rows: 2|2 11|1

-- case: the conflict target must be the unique key
CREATE TABLE t (id int, n int);
INSERT INTO t VALUES (1, 1), (1, 1) ON CONFLICT DO NOTHING; -- count: 2
INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO NOTHING; -- error: 42P10
TRUNCATE t;
CREATE UNIQUE INDEX i ON t (id);
INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO NOTHING; -- count: 1
INSERT INTO t VALUES (1, 1) ON CONFLICT (id, n) DO NOTHING; -- error: 42P10
INSERT INTO t VALUES (1, 1) ON CONFLICT (abs(id)) DO NOTHING; -- error: 42P10
INSERT INTO t VALUES (1, 1) ON CONFLICT (missing) DO NOTHING; -- error: 42703
INSERT INTO t VALUES (1, 1) ON CONFLICT ON CONSTRAINT i DO NOTHING; -- error: 42704
INSERT INTO t VALUES (1, 1) ON CONFLICT DO UPDATE SET n = 1; -- error: 42601
INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = n + 1; -- error: 42702
INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = 1, n = 2; -- error: 42601
INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = max(t.n); -- error: 42803
INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING excluded.n; -- error: 42P01
INSERT INTO t AS a VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = t.n; -- error: 42P01
INSERT INTO t SELECT s.id, 2 FROM t s ON CONFLICT (id) DO UPDATE SET n = s.n; -- error: 42P01
INSERT INTO t SELECT a.id, 2 FROM t a JOIN t b ON a.id = b.id ON CONFLICT (id) DO UPDATE SET n = excluded.n; -- count: 1
SELECT * FROM t; -- rows: 1|2

-- case: an upsert sees its transaction, and works when prepared
CREATE TEMPORARY TABLE t (id int PRIMARY KEY, n int);
PREPARE p AS INSERT INTO t VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = t.n + $2;
BEGIN;
EXECUTE p(1, 2);
EXECUTE p(1, 3);
SAVEPOINT s;
EXECUTE p(1, 100);
ROLLBACK TO s;
COMMIT;
SELECT * FROM t; -- rows: 1|5

-- case: a volatile key is evaluated once
CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t SELECT floor(random() * 5), 0 FROM generate_series(1, 500) ON CONFLICT DO NOTHING; -- count: 5
INSERT INTO t VALUES (floor(random() * 5), 0) ON CONFLICT (id) DO UPDATE SET n = t.n + 1; -- count: 1
INSERT INTO t VALUES (floor(random() * 5), 0) ON CONFLICT (id) DO UPDATE SET n = t.n + 1; -- count: 1
INSERT INTO t VALUES (floor(random() * 5), 0) ON CONFLICT (id) DO UPDATE SET n = t.n + 1; -- count: 1
SELECT count(*), sum(n) FROM t; -- rows: 5|3

-- Wharf-only case: an upsert keeps erased keys out
CREATE TABLE t (id int PRIMARY KEY, customer int) WITH (erase_key = 'customer', partitioning = 'customer');
INSERT INTO t VALUES (1, 7), (2, 8);
ERASE FROM t WHERE customer = 7;
INSERT INTO t VALUES (1, 7), (3, 9) ON CONFLICT (id) DO UPDATE SET customer = excluded.customer RETURNING id; -- rows: 3
INSERT INTO t VALUES (1, 7) ON CONFLICT DO NOTHING; -- count: 0
INSERT INTO t VALUES (2, 7) ON CONFLICT (id) DO UPDATE SET customer = excluded.customer; -- error: 23514
INSERT INTO t VALUES (2, 9) ON CONFLICT (id) DO UPDATE SET customer = excluded.customer; -- count: 1
SELECT * FROM t ORDER BY id; -- rows: 2|9 3|9
INSERT INTO t VALUES (4, 7), (4, 8), (4, 9), (5, 7), (5, 7) ON CONFLICT DO NOTHING RETURNING *; -- rows: 4|8
INSERT INTO t SELECT 6, g FROM t, generate_series(7, 8) g ON CONFLICT DO NOTHING RETURNING *; -- rows: 6|8
CREATE VIEW v AS SELECT * FROM t;
INSERT INTO v VALUES (2, 9) ON CONFLICT DO NOTHING; -- error: 42809
