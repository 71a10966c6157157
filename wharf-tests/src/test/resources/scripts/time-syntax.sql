-- case: make_timestamptz reads a numeric zone as an ISO offset
SELECT make_timestamptz(2026, 1, 1, 12, 0, 0, zone)::time FROM unnest(ARRAY['+0530', '-530', '+2', '+02:00', '-1:2:3', '+15:59', 'UTC+2']) zone; -- rows: 06:30:00 17:30:00 10:00:00 10:00:00 13:02:03 20:01:00 14:00:00
SELECT make_timestamptz(2026, 1, 1, 12, 0, 0, '02:00'); -- error: 22023
SELECT make_timestamptz(2026, 1, 1, 12, 0, 0, '2'); -- error: 22023
SELECT make_timestamptz(2026, 1, 1, 12, 0, 0, '+16'); -- error: 22023
SELECT make_timestamptz(2026, 1, 1, 12, 0, 0, '-0560'); -- error: 22023
SELECT make_timestamptz(2026, 1, 1, 12, 0, 0, '-25:00'); -- error: 22023

-- case: an abbreviation has its later offset in a skipped hour, and a zone its earlier one
SELECT TIMESTAMPTZ '2011-03-27 02:30 MSK', TIMESTAMPTZ '2011-03-27 02:30 Europe/Moscow'; -- rows: 2011-03-26 22:30:00+00|2011-03-26 23:30:00+00
SELECT make_timestamptz(2011, 3, 27, 2, 30, 0, 'msk'); -- rows: 2011-03-26 22:30:00+00
SELECT (t AT TIME ZONE 'MSK')::time FROM generate_series(TIMESTAMP '2011-03-27 01:30', '2011-03-27 03:00', '30 min') t ORDER BY t; -- rows: 22:30:00 22:00:00 22:30:00 23:00:00
SELECT (t AT TIME ZONE 'MSK')::time FROM generate_series(TIMESTAMP '2014-10-26 00:30', '2014-10-26 02:00', '30 min') t ORDER BY t; -- rows: 20:30:00 22:00:00 22:30:00 23:00:00

-- case: what follows a number in an interval decides its unit
SELECT INTERVAL '1 2' DAY TO HOUR, INTERVAL '-1 +2' HOUR, INTERVAL '1 2 hours'; -- rows: 1 day 02:00:00|-1 days +02:00:00|1 day 02:00:00
SELECT INTERVAL '1 2:03' DAY TO MINUTE, INTERVAL '1 2:03' MINUTE TO SECOND, INTERVAL '2:03:04' MINUTE TO SECOND; -- rows: 1 day 02:03:00|1 day 00:02:03|02:03:04
SELECT INTERVAL '1h30m', INTERVAL '1 day 5', INTERVAL '@ - 1 day, 2 min ago', INTERVAL '1-2' YEAR TO MONTH; -- rows: 01:30:00|1 day 00:00:05|1 day -00:02:00|1 year 2 mons
SELECT INTERVAL '1.5:' MINUTE TO SECOND; -- rows: 00:00:01.5
SELECT INTERVAL '1 2' DAY TO MINUTE; -- error: 22007
SELECT INTERVAL '1' HOUR TO DAY; -- error: 42601
SELECT INTERVAL '100 2 mons'; -- error: 22007
SELECT INTERVAL '1 2 mons 03:00'; -- error: 22007
SELECT INTERVAL '1h-3- 5'; -- error: 22007
SELECT INTERVAL '1day2hours'; -- error: 22007
SELECT INTERVAL '5 ago'; -- error: 22007
SELECT INTERVAL '1:00 5 s'; -- error: 22007
SELECT INTERVAL '1.5 s 5 ms'; -- error: 22007
SELECT INTERVAL '1 day hour'; -- error: 22007
SELECT INTERVAL '1-2-3'; -- error: 22007
SELECT INTERVAL '1-12'; -- error: 22015
