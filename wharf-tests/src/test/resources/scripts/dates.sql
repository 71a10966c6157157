-- case: template patterns
SELECT to_char(DATE '2027-01-01', 'TMMonth.TMDay.RM.FMrm.Y,YYY.A.D.'); -- rows: January.Friday.I   .i.2,027.A.D.
SELECT to_char(to_timestamp('01.123456', 'SS.FF3'), '.US'), to_char(to_timestamp('2026 59.96', 'YYYY SS.FF1'), 'MI:SS'); -- rows: .123000|01:00
SET TIME ZONE 'Pacific/Apia';
SELECT to_char(TIMESTAMPTZ '2026-07-01', 'TZ'); -- rows: +13

-- case: a zone abbreviation is a fixed offset
SELECT (TIMESTAMPTZ '2026-07-01 12:00+00' AT TIME ZONE z)::time FROM unnest('{CET,EET,IST,MET,WET}'::text[]) z ORDER BY z; -- rows: 13:00:00 14:00:00 14:00:00 13:00:00 12:00:00
SELECT TIMESTAMPTZ '2026-07-01 12:00 IST', TIMESTAMPTZ '2012-07-01 12:00 MSK'; -- rows: 2026-07-01 10:00:00+00|2012-07-01 08:00:00+00
