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

-- case: character classes cover Unicode
SELECT regexp_replace('Müller-Łódź, 東京!', '\W', '', 'g'), 'Ærø' ~ '^\w+$', 'é' ~ '\W', 'é' ~* '^[\W\d]$', 'é_' ~* '^[^\W\d]+$'; -- rows: MüllerŁódź東京|t|f|f|t
SELECT 'Éß' ~ '^[[:upper:]][[:lower:]]$', 'é' ~ '[^[:alpha:]]', 'é1' SIMILAR TO '[[:alnum:]]+', '«€' ~ '^[[:punct:]]+$', '٣' ~ '\d'; -- rows: t|f|t|t|f
SELECT chr(8195) ~ '\s', chr(11) ~ '\s', chr(11) ~ '[\S]', 'é東' ~* '^\S[[:graph:]]$', 'é ' ~ '^[[:print:]]+$', 'é]' ~ '^[]\w]+$'; -- rows: t|t|f|t|t|t

-- case: word boundaries cover Unicode
SELECT 'Müller GmbH' ~ '\yller\y', 'Müller GmbH' ~* '\ygmbh$', 'un été' ~* '\yÉTÉ\y', 'Müller' ~ 'M\Yü', E'é\n' ~ '\yé$'; -- rows: f|t|t|t|f
SELECT regexp_replace('été à Nîmes', '\y', '/', 'g'), substring('été à Nîmes' FROM '\y(été|été à)\y'), regexp_count('é & è', '\y[^&[]\y'); -- rows: /été/ /à/ /Nîmes/|été à|2

-- case: a word boundary beside letters outside ASCII needs no backtracking
SELECT repeat('é', 60) ~ ('\y' || repeat('é*', 30) || 'x'); -- rows: f

-- Wharf-only case: letter cases and character classes are refused under COLLATE "C"
SELECT upper('é' COLLATE "C"); -- error: 0A000
SELECT lower(('É' COLLATE "POSIX") || 'a'); -- error: 0A000
SELECT 'é' ~ '\w' COLLATE "C"; -- error: 0A000
SELECT 'é' COLLATE "C" ILIKE 'É'; -- error: 0A000
SELECT regexp_replace('é' COLLATE "C", '[[:alpha:]]', ''); -- error: 0A000
SELECT upper('é') COLLATE "C", 'a' COLLATE "C" ~ '^a', 'é' ~ '\w' COLLATE pg_catalog.default, 'a' COLLATE "C" < upper('é'); -- rows: É|t|t|t
SELECT upper(v) FROM (SELECT 'é' COLLATE "C" AS v) s; -- error: 0A000
SELECT v FROM (VALUES ('é' COLLATE "C")) s (v) WHERE v ~ '\w'; -- error: 0A000
WITH s AS (SELECT 'é' COLLATE "C" AS v) SELECT upper(v) FROM s; -- error: 0A000
CREATE TABLE t (v text COLLATE "C"); -- error: 0A000
CREATE TABLE t AS SELECT 'é' COLLATE "C" AS v; -- error: 0A000
CREATE VIEW w AS SELECT 'é' COLLATE "POSIX" AS v; -- error: 0A000
CREATE TABLE t (v text COLLATE pg_c_utf8);
ALTER TABLE t ADD COLUMN u text COLLATE "C"; -- error: 0A000

-- case: COLLATE "C" in a comparison or a sort key does not reach the result
CREATE VIEW w AS SELECT v FROM (VALUES ('é'), ('a')) s (v) WHERE v COLLATE "C" > 'A' ORDER BY v COLLATE "C";
SELECT upper(string_agg(v, '' ORDER BY v COLLATE "C")) FROM w; -- rows: AÉ
SELECT upper(v) FROM (SELECT v FROM w WHERE v > 'z' COLLATE "C") s; -- rows: É
SELECT v FROM (SELECT v COLLATE "C" AS v FROM w) s ORDER BY v; -- rows: a é

-- case: a regular expression that ignores case matches only the lower and the upper case
SELECT 'ς' ~* 'Σ', 'Σ' ~* 'ς', 'σ' ~* 'ς', 'σ' ~* 'Σ', 'ſ' ~* 's', 'S' ~* 'ſ', 's' ~* 'ſ', 's' ~* '\x17f'; -- rows: f|t|f|t|f|t|f|f
SELECT 'ſ' ~* '[a-z]', 'ſ' ~* '[^s]', 'ς' ~* '[Α-Ω]', 'É' ~* '[à-ÿ]', 'É' ~* '[^é]', 'é' ~* '[[:upper:]]'; -- rows: f|t|f|t|f|t
SELECT regexp_replace('Straße ſS', '(s+)|]', '<\1>', 'gi'), 'é]-' ~* '^[]É-]{3}$', 'éA' ~ '(?i)É\141'; -- rows: <S>traße ſ<S>|t|t
SELECT 'éa' ~* 'é[a'; -- error: 2201B
