-- One column for each packed representation, so that every scan kernel runs.
CREATE TABLE facts (
  id bigint NOT NULL, day date NOT NULL, tiny integer NOT NULL, small integer NOT NULL, medium bigint NOT NULL,
  amount numeric(12, 2) NOT NULL, ratio double precision, moment timestamp, few text NOT NULL, many text NOT NULL,
  label text NOT NULL
) WITH (partitioning = 'day', sorted_by = 'id', index_columns = 'medium');

INSERT INTO facts
SELECT i, DATE '2020-01-01' + (i / 30000)::integer, i * 7 % 5, i * 7919 % 30011, i * 104729 % 200003, i * 31 % 50021 / 100.0,
  random(), CASE WHEN i % 9 > 0 THEN TIMESTAMP '2020-01-01' + i * 7919 % 200003 * INTERVAL '1 minute' END,
  'f' || i * i % 11, 'm' || i * 13 % 101, 'label ' || i * 2654435761
FROM generate_series(0::bigint, 119999) AS s(i);

CREATE TABLE groups AS SELECT i::integer AS small, 'g' || i % 10 AS name FROM generate_series(0, 30010, 3) AS s(i);
