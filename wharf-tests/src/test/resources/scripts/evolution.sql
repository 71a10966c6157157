-- case: widened columns keep their values and accept larger ones
CREATE TABLE t (s smallint DEFAULT 1, r real, n numeric(4,1), v varchar(2), p timestamp(0));
INSERT INTO t VALUES (-32768, 0.1, -999.9, 'ab', '2026-01-02 03:04:05.4');
ALTER TABLE t ALTER s TYPE bigint USING s::bigint, ALTER COLUMN r SET DATA TYPE double precision, ALTER n TYPE numeric(25,1) USING n, ALTER v TYPE varchar(4), ALTER p TYPE timestamp;
INSERT INTO t VALUES (5000000000, 0.1, 1e20, 'abcd', '2026-01-02 03:04:05.4');
SELECT s * 100000, r, n, v, p::time FROM t ORDER BY s; -- rows: -3276800000|0.10000000149011612|-999.9|ab|03:04:05 500000000000000|0.1|100000000000000000000.0|abcd|03:04:05.4
INSERT INTO t (v) VALUES ('abcde'); -- error: 22001
ALTER TABLE t ALTER missing TYPE bigint; -- error: 42703

-- case: an added column has its default in existing rows
CREATE TABLE t (id int);
INSERT INTO t VALUES (1);
ALTER TABLE t ADD a int NOT NULL DEFAULT 2 + 3, ADD b text DEFAULT NULL, ADD c timestamptz DEFAULT now(), ADD d numeric(3,1) DEFAULT 1.25;
ALTER TABLE t ALTER a SET DEFAULT 6, ALTER d DROP DEFAULT;
INSERT INTO t VALUES (2);
SELECT id, a, b, d FROM t ORDER BY c, id; -- rows: 1|5|NULL|1.3 2|6|NULL|NULL
ALTER TABLE t ADD e int DEFAULT 1 / 0; -- error: 22012
ALTER TABLE t ADD e varchar(1) DEFAULT 'ab'; -- error: 22001
ALTER TABLE t ADD e int NOT NULL; -- error: 23502
ALTER TABLE t DROP a;
ALTER TABLE t ADD a int;
SELECT count(a) FROM t; -- rows: 0

-- case: SET NOT NULL checks only live rows
CREATE TABLE t (id int, v int);
INSERT INTO t VALUES (1, NULL), (2, 0);
ALTER TABLE t ALTER id SET NOT NULL, ALTER v SET NOT NULL; -- error: 23502
INSERT INTO t VALUES (NULL, 1);
DELETE FROM t WHERE id = 1;
ALTER TABLE t ALTER v SET NOT NULL;
UPDATE t SET v = id; -- error: 23502
SELECT v FROM t ORDER BY v; -- rows: 0 1

-- case: a quoted default keeps its value when real is widened
CREATE TABLE t (id int, x real DEFAULT '0.1', y real DEFAULT 0.1);
ALTER TABLE t ALTER x TYPE float8;
ALTER TABLE t ALTER y TYPE float8;
INSERT INTO t (id) VALUES (1);
SELECT x::text, y::text FROM t; -- rows: 0.10000000149011612|0.1
