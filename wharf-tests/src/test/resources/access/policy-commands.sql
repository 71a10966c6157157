-- RowPolicyTest runs each line on Wharf and on PostgreSQL, and compares the results and SQLSTATEs.
CREATE ROLE clerk
CREATE ROLE other_clerk
CREATE TABLE parcels (id int, hub text, secret text)
INSERT INTO parcels VALUES (1, 'north', '1'), (2, 'south', 'hidden'), (3, 'north', '3')
CREATE TABLE hubs (hub text, clerk text)
INSERT INTO hubs VALUES ('north', 'clerk')
CREATE VIEW parcel_ids AS SELECT id FROM parcels
GRANT ALL ON parcels TO clerk

-- Definitions
CREATE POLICY p ON missing USING (true)
CREATE POLICY p ON parcel_ids USING (true)
CREATE POLICY p ON parcels USING (id)
CREATE POLICY p ON parcels USING (missing = 1)
CREATE POLICY p ON parcels USING (count(*) > 0)
CREATE POLICY p ON parcels TO missing USING (true)
CREATE POLICY p ON parcels FOR INSERT USING (true)
CREATE POLICY p ON parcels FOR SELECT WITH CHECK (true)
CREATE POLICY p ON parcels TO clerk, other_clerk USING (hub IN (SELECT hub FROM hubs WHERE clerk = current_user))
CREATE POLICY p ON parcels USING (true)
ALTER POLICY missing ON parcels USING (true)
DROP POLICY missing ON parcels
DROP POLICY IF EXISTS missing ON parcels
DROP POLICY IF EXISTS p ON missing
ALTER POLICY p ON parcels RENAME TO by_hub
ALTER TABLE parcels ENABLE ROW LEVEL SECURITY
SELECT tablename::text, policyname::text, permissive, roles::text, cmd, with_check FROM pg_policies WHERE tablename = 'parcels'
SELECT relrowsecurity, relforcerowsecurity FROM pg_class WHERE relname = 'parcels'
ALTER TABLE parcels DROP COLUMN hub
DROP ROLE other_clerk
DROP OWNED BY other_clerk
DROP ROLE other_clerk

-- A policy's subquery needs the privileges of the statement's user, who cannot change policies.
SET ROLE clerk
SELECT id FROM parcels
DROP POLICY by_hub ON parcels
ALTER TABLE parcels DISABLE ROW LEVEL SECURITY
RESET ROLE
GRANT SELECT ON hubs TO clerk

-- A policy follows renames, and no expression fails for a hidden row.
ALTER TABLE parcels RENAME COLUMN hub TO origin
ALTER TABLE parcels ADD COLUMN hub text DEFAULT 'north'
SET ROLE clerk
SELECT id FROM parcels WHERE secret::int > 0
SELECT a.id FROM parcels a JOIN parcels b ON a.secret::int = b.id
UPDATE parcels SET id = secret::int WHERE 1 / (id - 2) <> 5
DELETE FROM parcels WHERE secret::int > 100
MERGE INTO parcels USING (VALUES (2), (3)) s (id) ON parcels.secret::int = s.id WHEN MATCHED THEN UPDATE SET secret = '4'
CREATE TEMP TABLE copied AS TABLE parcels
TABLE copied
SET row_security = off
SELECT id FROM parcels
RESET row_security
RESET ROLE

-- A setting need not exist until the policy is used.
ALTER POLICY by_hub ON parcels USING (origin = current_setting('app.hub'))
SET ROLE clerk
SELECT id FROM parcels
SET app.hub = 'south'
SELECT id FROM parcels
RESET ROLE

-- Recursion, and a table without a policy
ALTER POLICY by_hub ON parcels USING (id IN (SELECT id FROM parcels))
SET ROLE clerk
SELECT id FROM parcels
RESET ROLE
DROP POLICY by_hub ON parcels
SET ROLE clerk
SELECT id FROM parcels
INSERT INTO parcels VALUES (4)
RESET ROLE
ALTER TABLE parcels DISABLE ROW LEVEL SECURITY

-- Column privileges
REVOKE ALL ON parcels FROM clerk
GRANT SELECT (missing) ON parcels TO clerk
GRANT DELETE (id) ON parcels TO clerk
GRANT SELECT (id, origin), UPDATE (origin) ON parcels TO clerk
SELECT has_table_privilege('clerk', 'parcels', 'SELECT'), has_any_column_privilege('clerk', 'parcels', 'SELECT'), has_column_privilege('clerk', 'parcels', 'id', 'SELECT'), has_column_privilege('clerk', 'parcels', 'secret', 'SELECT'), has_column_privilege('clerk', 'parcels', 'id', 'UPDATE')
SELECT attname::text, attacl::text FROM pg_attribute WHERE attrelid = 'parcels'::regclass AND attacl IS NOT NULL
SET ROLE clerk
SELECT id, origin FROM parcels
SELECT id FROM parcels ORDER BY secret
SELECT id FROM parcels p (id, origin, alias) WHERE alias > ''
SELECT a.id FROM parcels a JOIN parcels b USING (secret)
SELECT a.id FROM parcels a NATURAL JOIN parcels b
SELECT count(*) FROM (SELECT * FROM parcels) s
SELECT (SELECT max(secret)) FROM parcels
SELECT to_jsonb(parcels) FROM parcels
UPDATE parcels SET origin = 'east' WHERE id = 1 RETURNING id
UPDATE parcels SET origin = secret
UPDATE parcels SET origin = 'east' RETURNING *
UPDATE parcels SET (origin, id) = ('east', 1)
RESET ROLE
REVOKE SELECT (origin) ON parcels FROM clerk
ALTER TABLE parcels DROP COLUMN origin
ALTER TABLE parcels ADD COLUMN origin text
SET ROLE clerk
UPDATE parcels SET origin = 'west'
SELECT id FROM parcels
RESET ROLE
REVOKE SELECT ON parcels FROM clerk
SET ROLE clerk
SELECT id FROM parcels
RESET ROLE
GRANT SELECT (id) ON parcels TO clerk
REVOKE ALL ON hubs FROM clerk
DROP TABLE copied
DROP ROLE clerk
DROP VIEW parcel_ids
DROP TABLE parcels
DROP ROLE clerk
