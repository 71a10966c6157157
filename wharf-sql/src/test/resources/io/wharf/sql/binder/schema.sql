CREATE TABLE t (a integer NOT NULL, b bigint, c text DEFAULT 'x', d date, n numeric(12,2), v varchar(5));
CREATE TABLE u (a bigint, e double precision, ts timestamp, ok boolean);
CREATE SCHEMA other;
CREATE TABLE other.t (z integer);
CREATE VIEW w (first) AS SELECT a, c FROM t;
PREPARE p (integer) AS SELECT $1 + a AS total FROM t WHERE c = $2;
