-- case: FETCH and MOVE go forward across batches
DECLARE c CURSOR FOR SELECT 1; -- error: 25P01
BEGIN;
DECLARE c NO SCROLL CURSOR FOR SELECT i, 'n' || i FROM generate_series(1, 10000) i ORDER BY i;
FETCH 0 FROM c; -- rows:
FETCH c; -- rows: 1|n1
FETCH FORWARD 2 IN c; -- rows: 2|n2 3|n3
MOVE 2044 c; -- count: 2044
MOVE 0 c; -- count: 1
FETCH 2 c; -- rows: 2048|n2048 2049|n2049
FETCH RELATIVE 3000 c; -- rows: 5049|n5049
FETCH ABSOLUTE 9998 c; -- rows: 9998|n9998
FETCH ALL c; -- rows: 9999|n9999 10000|n10000
FETCH NEXT c; -- rows:
FETCH BACKWARD 1 c; -- error: 55000
FETCH c; -- error: 25P02
ROLLBACK;
FETCH c; -- error: 34000

-- case: a cursor keeps its snapshot, and outlives the commit only WITH HOLD
CREATE TABLE t AS SELECT 1 AS id;
BEGIN;
INSERT INTO t VALUES (2);
DECLARE held CURSOR WITH HOLD FOR TABLE t ORDER BY id;
DECLARE plain CURSOR FOR TABLE t ORDER BY id;
DELETE FROM t;
FETCH plain; -- rows: 1
COMMIT;
SELECT name, is_holdable FROM pg_cursors WHERE name <> ''; -- rows: held|t
DECLARE held CURSOR WITH HOLD FOR TABLE t; -- error: 42P03
FETCH ALL held; -- rows: 1 2
CLOSE held;
CLOSE held; -- error: 34000

-- case: a rollback closes the cursors that were declared in what it undoes
CREATE TABLE t (id int);
BEGIN;
DECLARE earlier CURSOR WITH HOLD FOR VALUES (7), (8);
SAVEPOINT s;
INSERT INTO t VALUES (1);
DECLARE later CURSOR FOR TABLE t;
ROLLBACK TO s;
FETCH earlier; -- rows: 7
FETCH later; -- error: 34000
ROLLBACK;
FETCH earlier; -- error: 34000
DECLARE held CURSOR WITH HOLD FOR VALUES (1);
DISCARD ALL;
FETCH held; -- error: 34000
