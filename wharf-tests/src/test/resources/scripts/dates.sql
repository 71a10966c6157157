-- case: template patterns
SELECT to_char(DATE '2027-01-01', 'TMMonth.TMDay.RM.FMrm.Y,YYY.A.D.'); -- rows: January.Friday.I   .i.2,027.A.D.
SELECT to_char(to_timestamp('01.123456', 'SS.FF3'), '.US'), to_char(to_timestamp('2026 59.96', 'YYYY SS.FF1'), 'MI:SS'); -- rows: .123000|01:00
SET TIME ZONE 'Pacific/Apia';
SELECT to_char(TIMESTAMPTZ '2026-07-01', 'TZ'); -- rows: +13

-- case: a zone abbreviation is a fixed offset
SELECT (TIMESTAMPTZ '2026-07-01 12:00+00' AT TIME ZONE z)::time FROM unnest('{CET,EET,IST,MET,WET}'::text[]) z ORDER BY z; -- rows: 13:00:00 14:00:00 14:00:00 13:00:00 12:00:00
SELECT TIMESTAMPTZ '2026-07-01 12:00 IST', TIMESTAMPTZ '2012-07-01 12:00 MSK'; -- rows: 2026-07-01 10:00:00+00|2012-07-01 08:00:00+00

-- case: the session zone CET has daylight saving time
SET TIME ZONE 'CET';
SELECT TIMESTAMPTZ '2026-07-01 12:00', TIMESTAMPTZ '2026-07-01 12:00 CET'; -- rows: 2026-07-01 12:00:00+02|2026-07-01 13:00:00+02

-- case: DateStyle orders the fields of a date, and a view keeps its creator's order
SET DateStyle = 'ISO, DMY';
SHOW DateStyle; -- rows: ISO, DMY
CREATE TABLE t (written text, day date DEFAULT '03/04/2026');
CREATE VIEW v AS SELECT DATE '01/02/2026' AS day, ('{01/02/2026}'::date[])[1] AS element;
INSERT INTO t VALUES ('05.06.2026', NULL);
SELECT written::date, TIMESTAMP '01/02/2026 10:00' FROM t; -- rows: 2026-06-05|2026-02-01 10:00:00
SET DateStyle = 'ISO, MDY';
UPDATE t SET day = DEFAULT;
SELECT t.day, v.* FROM t, v; -- rows: 2026-04-03|2026-02-01|2026-02-01

-- case: a DateStyle without an order keeps the present one
SET DateStyle = 'ISO, DMY';
SET DateStyle = 'ISO';
SELECT current_setting('DateStyle'), DATE '01/02/2026'; -- rows: ISO, DMY|2026-02-01

-- Wharf-only case: a cached result is not reused under another DateStyle
CREATE TABLE t AS SELECT '01/02/2026' AS written FROM generate_series(1, 100000);
SET DateStyle = 'ISO, DMY';
SELECT max(written::date) FROM t; -- rows: 2026-02-01
SELECT max(written::date) FROM t; -- rows: 2026-02-01
SELECT max(written::date) FROM t; -- rows: 2026-02-01
SET DateStyle = 'ISO, MDY';
SELECT max(written::date) FROM t; -- error: 22007

-- case: a column or a cast rounds fractional seconds to its precision, and a comparison does not
CREATE TABLE t (id integer, a timestamp(0), b time(2), c timestamptz(3));
INSERT INTO t VALUES (1, '2026-01-01 10:00:00.5', '10:00:00.126', '2026-01-01 10:00:00.1236');
INSERT INTO t SELECT 2, x, x, x FROM (SELECT TIMESTAMP '1999-01-01 10:00:00.5' AS x) s;
SELECT a, b, c FROM t ORDER BY id; -- rows: 2026-01-01 10:00:01|10:00:00.13|2026-01-01 10:00:00.124+00 1999-01-01 10:00:00|10:00:00.5|1999-01-01 10:00:00.5+00
SELECT id FROM t WHERE a = '2026-01-01 10:00:00.9' OR b IN ('10:00:00.131', '11:00') OR c <= '1999-01-01 10:00:00.4999'; -- rows:
SELECT a + interval '0.25 s', greatest(a, '2027-01-01 00:00:00.25'), lag(a, 5, '2027-01-01 00:00:00.25') OVER (), c::timestamp(1) FROM t WHERE id = 1; -- rows: 2026-01-01 10:00:01.25|2027-01-01 00:00:00.25|2027-01-01 00:00:00.25|2026-01-01 10:00:00.1
SELECT max(g) FROM t, generate_series(a, '2026-01-01 10:00:01.3', interval '0.25 s') g WHERE id = 1; -- rows: 2026-01-01 10:00:01.25
UPDATE t SET a = a + interval '0.75 s' WHERE id = 1 RETURNING a; -- rows: 2026-01-01 10:00:02
SELECT count(*) FROM t x JOIN t y ON x.a = date_trunc('second', y.c::timestamp); -- rows: 1
CREATE TABLE plain AS SELECT max(a) AS a FROM t;
MERGE INTO t USING plain p ON t.a = p.a WHEN MATCHED THEN DELETE; -- count: 1
UPDATE plain SET a = '2026-01-01 00:00:00.25' RETURNING a; -- rows: 2026-01-01 00:00:00.25
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'a'; -- rows: timestamp(0) without time zone

-- case: a zone has local mean time before its first transition
SET TIME ZONE 'Europe/Berlin';
SELECT to_char(TIMESTAMPTZ '1880-01-01', 'TZ'), to_char(TIMESTAMPTZ '1900-01-01', 'TZ'); -- rows: LMT|CET

-- case: the session zone CET has the history of Europe/Brussels
SET TIME ZONE 'CET';
SELECT TIMESTAMPTZ '1900-07-01 12:00Z'::text, TIMESTAMPTZ '1915-07-01 12:00Z'::text, TIMESTAMPTZ '1900-07-01 12:00 CET'::text; -- rows: 1900-07-01 12:00:00+00|1915-07-01 13:00:00+01|1900-07-01 11:00:00+00

-- case: MSK has no daylight saving time
SELECT timestamptz '2000-05-05 23:59 MSK' AT TIME ZONE 'UTC', timestamptz '2012-01-01 12:00 MSK' AT TIME ZONE 'UTC', timestamptz '2000-05-05 12:00+00' AT TIME ZONE 'MSK'; -- rows: 2000-05-05 20:59:00|2012-01-01 08:00:00|2000-05-05 15:00:00

-- Wharf-only case: time zone rules do not depend on the age of the JDK
SELECT at AT TIME ZONE 'America/Vancouver', at AT TIME ZONE 'America/Edmonton' FROM (VALUES (timestamptz '2027-01-08 12:00+00')) v(at); -- rows: 2027-01-08 05:00:00|2027-01-08 06:00:00

-- case: date_trunc reads MSK as the zone of Moscow
SELECT date_trunc('day', TIMESTAMPTZ '2000-07-01 20:30+00', 'MSK'), date_trunc('month', TIMESTAMPTZ '2000-04-15 12:00+00', 'msk'); -- rows: 2000-07-01 20:00:00+00|2000-03-31 20:00:00+00
