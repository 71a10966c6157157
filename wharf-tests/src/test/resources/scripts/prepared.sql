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

-- case: a prepared statement's literals keep the time zone and date order of PREPARE
CREATE TABLE t (at timestamptz);
SET TIME ZONE 'Asia/Tokyo';
SET DateStyle = 'ISO, DMY';
PREPARE add_row AS INSERT INTO t VALUES ('2024-01-01 12:00');
PREPARE read_rows (int) AS SELECT at AT TIME ZONE 'UTC', at = ANY ('{2024-01-01 12:00}'), at = '2024-01-01 12:00'::text::timestamptz, DATE '01/02/2024' + $1 FROM t;
SET TIME ZONE 'UTC';
SET DateStyle = 'ISO, MDY';
EXECUTE add_row;
EXECUTE read_rows (1); -- rows: 2024-01-01 03:00:00|t|f|2024-02-02
