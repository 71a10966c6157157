-- case: trailing spaces are insignificant in char(n)
CREATE TABLE t (code char(5), loose varchar(5), plain text);
INSERT INTO t VALUES ('DE', 'DE ', 'DE '), ('DE   ', 'DE', 'DE');
SELECT count(*), count(DISTINCT code) FROM t WHERE code = 'DE' AND code = 'DE ' AND code IN ('DE  ', 'x') AND code = loose; -- rows: 2|1
SELECT count(*) FROM t WHERE code = plain; -- rows: 1
SELECT count(*) FROM t WHERE plain::char(4) = 'DE' AND plain::bpchar = code; -- rows: 2
SELECT DISTINCT code, code || '.', concat(code, '.'), length(code), octet_length(code), code LIKE 'DE', code LIKE 'DE___' FROM t; -- rows: DE   |DE.|DE   .|2|5|f|t
UPDATE t SET code = loose;
SELECT count(DISTINCT code), min('a  b'::char(3) || '.') FROM t; -- rows: 1|a.
INSERT INTO t (code) VALUES ('abcdef'); -- error: 22001

-- Wharf-only case: the keys of a table ignore the padding of char(n)
CREATE TABLE t (code char(5)) WITH (unique_key = 'code', erase_key = 'code');
INSERT INTO t VALUES ('DE');
INSERT INTO t VALUES ('DE '); -- error: 23505
ERASE FROM t WHERE code = 'DE   ';
SELECT count(*) FROM t; -- rows: 0

-- case: string_to_array splits characters at a NULL delimiter
SELECT string_to_array('abc', NULL), string_to_array('', NULL), string_to_array(NULL, ','); -- rows: {a,b,c}|{}|NULL
