-- case: the first quantifier decides whether the whole match is the longest or the shortest
SELECT regexp_match('XY1234Z', 'Y*?([0-9]{1,3})'), regexp_match('abc01234xyz', '(.*?)(\d+)(.*)'), regexp_match('abc01234xyz', '(?:(.*?)(\d+)(.*)){1,1}'); -- rows: {1}|{abc,0,""}|{abc,01234,xyz}
SELECT regexp_replace('a <b> <c>', '\s*<.*?>', ''), regexp_replace('<b>x</b>', '<.*?>', '', 'g'), regexp_count('aaa', 'a+?|b'); -- rows: a|x|1
SELECT regexp_substr('aaa', '.|a{2}?'), regexp_substr('xab', '.*?(?:ab|a)'), regexp_match('é😀12', '(.+?)(\d+)'); -- rows: aa|xa|{é😀,1}

-- case: each group takes its preferred length, not its first alternative
SELECT regexp_match('abcd', '(a|ab)(c|bcd)(d*)'), regexp_match('weeknights', '(wee|week)(knights|nights)'); -- rows: {ab,c,d}|{week,nights}
SELECT regexp_match('ab', '(?:(a)|(b))*'), regexp_match('aaa', '(a*)+'), regexp_match('aaa', '(a|aa){0,2}'), regexp_match('b', '(a*)*'); -- rows: {NULL,b}|{""}|{a}|{""}
SELECT regexp_replace('https://www.example.org/a', '^https?://(?:www\.)?([^/]+)/.*$', '\1'); -- rows: example.org
SELECT regexp_match(repeat('ab', 100000) || 'c', '(a|b|c)*'); -- rows: {c}

-- case: embedded options and hexadecimal escapes
SELECT E'a\nb' ~ '(?m)a.b', E'a\nb' ~ '(?m)a[^x]b', E'a\nb' ~ '(?n)^b', 'A' ~ '(?i)a', 'A' ~* '(?c)a'; -- rows: f|f|t|t|f
SELECT 'Ab' ~ '\x41b', 'Л' ~ '\x41b', 'Л' ~ '[\x41b]', E'\t' ~ '\x9'; -- rows: f|t|t|t
SELECT 'ab' ~ 'a(?i)B'; -- error: 2201B
SELECT 'a{1' ~ 'a{1'; -- error: 2201B

-- case: to_timestamp reads fractions, days of the year, offsets and repeated fields
SELECT to_timestamp('2026 0123', 'YYYY MS'), to_timestamp('2026 0000012', 'YYYY US'), to_timestamp('1999 045', 'YYYY FF2'); -- rows: 2026-01-01 00:00:00.123+00|2026-01-01 00:00:00.000012+00|1999-01-01 00:00:00.04+00
SELECT to_timestamp('2026 1234', 'YYYY MS'); -- error: 22008
SELECT to_timestamp('2026 1234567', 'YYYY US'); -- error: 22008
SELECT to_date('2026 03 045', 'YYYY MM DDD'), to_date('2026 045', 'YYYY DDD'); -- rows: 2026-03-14|2026-02-14
SELECT to_date('045', 'DDD'); -- error: 22007
SELECT to_timestamp('2026 10-03', 'YYYY HH24-TZH'), to_timestamp('2026 10 -03', 'YYYY HH24 TZH'), to_timestamp('2026 10-03', 'YYYY HH24TZH'); -- rows: 2026-01-01 07:00:00+00|2026-01-01 13:00:00+00|2026-01-01 13:00:00+00
SELECT to_timestamp('2026 05 05', 'YYYY SS SS'); -- rows: 2026-01-01 00:00:05+00
SELECT to_date('2025 2026', 'YYYY YYYY'); -- error: 22007
SELECT to_date('2026 03 Apr', 'YYYY MM Mon'); -- error: 22007
SELECT to_timestamp('2026 00', 'YYYY HH'); -- error: 22007

-- case: to_char without integer digits, of negative floats and of negative intervals
SELECT to_char(0.5, '.99'), to_char(-0.5, 'S.99'), to_char(-0.001::float8, '0.9'), to_char(-0.001, '0.9'), to_char(12, '9.'); -- rows:  .##|.##-|-0.0| 0.0| #.
SELECT to_char(INTERVAL '-3 days -01:02:03.004', 'DD DDD HH24 MI SS MS US'); -- rows: -3 -03 -01 -02 -03 -04 -04000

-- case: TZ is the abbreviation at the formatted instant
SET TIME ZONE 'America/Cancun';
SELECT to_char(TIMESTAMPTZ '2010-01-15', 'TZ'), to_char(TIMESTAMPTZ '2010-07-15', 'tz'), to_char(TIMESTAMPTZ '2020-07-15', 'TZ'); -- rows: CST|cdt|EST
SET TIME ZONE 'America/Havana';
SELECT to_char(TIMESTAMPTZ '1900-01-15', 'TZ'); -- rows: HMT
SET TIME ZONE 'America/Sao_Paulo';
SELECT to_char(TIMESTAMPTZ '2020-01-15', 'TZ'); -- rows: -03
SET TIME ZONE 'Africa/Windhoek';
SELECT to_char(TIMESTAMPTZ '1992-01-15', 'TZ'); -- rows: CAT
SET TIME ZONE 'EST';
SELECT to_char(TIMESTAMPTZ '2020-07-15', 'TZ'); -- rows: EST
SET TIME ZONE 'Etc/GMT';
SELECT to_char(TIMESTAMPTZ '2020-01-15', 'TZ'); -- rows: GMT

-- case: age orders the instants of a repeated hour
SET TIME ZONE 'America/New_York';
SELECT age(TIMESTAMPTZ '2025-11-02 06:15Z', TIMESTAMPTZ '2025-11-02 05:45Z'), age(TIMESTAMPTZ '2025-11-02 05:45Z', TIMESTAMPTZ '2025-11-02 06:15Z'); -- rows: -1 mons +29 days 23:30:00|1 mon -29 days -23:30:00

-- case: right, json_strip_nulls and decode at their boundaries
SELECT right('abc', -2147483648), right('abc', -2147483647), right('abc', -1); -- rows: abc||bc
SELECT json_strip_nulls('{"\u0061": ["\u00e9\/\u000a\""], "b": null}'); -- rows: {"a":["é/\n\""]}
SELECT encode(decode(E'YW\nI=', 'base64'), 'escape'); -- rows: ab
SELECT decode('YWI', 'base64'); -- error: 22023

-- case: a sum of negative zeros is negative
CREATE TABLE t (id integer, v float8);
INSERT INTO t VALUES (1, '-0'), (2, NULL), (3, '-0'), (4, 0);
SELECT sum(v)::text, sum(v::real)::text, avg(v)::text FROM t WHERE id < 4; -- rows: -0|-0|0
SELECT (sum(v) OVER (ORDER BY id ROWS 1 PRECEDING))::text, (sum(v) OVER (ORDER BY id))::text FROM t ORDER BY id; -- rows: -0|-0 -0|-0 -0|-0 0|0

-- case: word boundaries beside letters outside ASCII follow the same rules
SELECT regexp_replace('abé', '([ab]c|\ya{0,2}){2}', '<\&>', 'g'), repeat('é', 100) ~ '\y(é*)*x'; -- rows: <a>bé<>|f
