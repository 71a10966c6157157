-- These statements wrote the directory store in literals.tar.gz, at commit 11d07ce.
SET TIME ZONE 'UTC';
CREATE TABLE events (id integer, at timestamptz DEFAULT '2026-07-01 12:00', created_at timestamptz DEFAULT 'now');
INSERT INTO events (id) VALUES (1);
CREATE VIEW noon AS SELECT *, 'now'::timestamptz AS read_at FROM events WHERE at = '2026-07-01 12:00';
CREATE VIEW outer_noon AS TABLE noon;
