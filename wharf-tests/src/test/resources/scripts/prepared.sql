-- case: EXECUTE refuses changed result columns
CREATE TABLE t AS SELECT 1 AS price, 2 AS cost;
PREPARE all_columns AS SELECT * FROM t;
PREPARE one_column AS SELECT price FROM t;
PREPARE deletion AS DELETE FROM t RETURNING *;
DROP TABLE t;
CREATE TABLE t AS SELECT 2 AS cost, 1 AS price;
EXECUTE all_columns; -- error: 0A000
EXPLAIN EXECUTE all_columns; -- error: 0A000
EXECUTE deletion; -- error: 0A000
EXECUTE one_column; -- rows: 1
DROP TABLE t;
CREATE TABLE t AS SELECT 'one' AS price;
EXECUTE one_column; -- error: 0A000

-- case: EXECUTE accepts numeric arguments of any scale
PREPARE doubled (numeric) AS SELECT $1 * 2;
EXECUTE doubled (1); -- rows: 2
EXECUTE doubled (0.125); -- rows: 0.250
