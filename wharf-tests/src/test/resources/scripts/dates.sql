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
