-- The parts of information_schema that clients query.

CREATE VIEW schemata AS
SELECT current_database() AS catalog_name, name AS schema_name, owner AS schema_owner
FROM system.schemas;

CREATE VIEW table_privileges AS
SELECT r.owner AS grantor, CASE p.grantee WHEN 'public' THEN 'PUBLIC' ELSE p.grantee END AS grantee,
  current_database() AS table_catalog, p.schema_name AS table_schema, p.name AS table_name,
  p.privilege AS privilege_type, CASE p.grantee WHEN r.owner THEN 'YES' ELSE 'NO' END AS is_grantable
FROM system.privileges p JOIN system.relations r ON (r.schema_name, r.name) = (p.schema_name, p.name)
WHERE p.kind IN ('table', 'view');

CREATE VIEW role_table_grants AS
SELECT * FROM information_schema.table_privileges WHERE grantee <> 'PUBLIC';

-- BI tools offer each of these tables to their users, so those of the schema system are omitted.
CREATE VIEW tables AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, name AS table_name,
  CASE WHEN temporary THEN 'LOCAL TEMPORARY' WHEN view_query IS NULL THEN 'BASE TABLE'
    ELSE 'VIEW' END AS table_type
FROM system.relations WHERE schema_name <> 'system' AND relation_kind <> 'm';

CREATE VIEW views AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, name AS table_name,
  view_query AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable
FROM system.relations WHERE relation_kind = 'v';

CREATE VIEW columns AS
SELECT current_database() AS table_catalog, r.schema_name AS table_schema, r.name AS table_name,
  c.name AS column_name, c.position::int AS ordinal_position,
  c.default_expression AS column_default,
  CASE WHEN c.nullable THEN 'YES' ELSE 'NO' END AS is_nullable,
  CASE WHEN t.element_oid = 0 THEN t.sql_name ELSE 'ARRAY' END AS data_type,
  CASE WHEN t.name = 'varchar' THEN nullif(c.type_modifier, -1)::int - 4 END
    AS character_maximum_length,
  CASE t.name WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24
    WHEN 'float8' THEN 53 WHEN 'numeric' THEN (nullif(c.type_modifier, -1)::int - 4) >> 16 END
    AS numeric_precision,
  CASE WHEN t.name = 'numeric' THEN 10 WHEN t.name ~ '^(int|float)[248]' THEN 2 END
    AS numeric_precision_radix,
  CASE WHEN t.name = 'numeric' THEN (nullif(c.type_modifier, -1)::int - 4) & 65535
    WHEN t.name ~ '^int[248]' THEN 0 END AS numeric_scale,
  CASE WHEN t.name = 'date' THEN 0 WHEN t.name ~ '^(time|interval)' THEN coalesce(nullif(c.type_modifier, -1)::int, 6) END
    AS datetime_precision,
  NULL::name AS collation_name, NULL::name AS domain_name, current_database() AS udt_catalog,
  'pg_catalog' AS udt_schema, t.name AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated
FROM system.columns c
  JOIN system.relations r ON r.oid = c.relation_oid
  JOIN system.types t ON t.oid = c.type_oid;

CREATE VIEW character_sets AS
SELECT NULL::name AS character_set_catalog, NULL::name AS character_set_schema, 'UTF8' AS character_set_name,
  'UCS' AS character_repertoire, 'UTF8' AS form_of_use;

CREATE VIEW table_constraints AS
SELECT current_database() AS constraint_catalog, schema_name AS constraint_schema, name AS constraint_name,
  current_database() AS table_catalog, schema_name AS table_schema, table_name, constraint_type,
  'NO' AS is_deferrable, 'NO' AS initially_deferred, 'YES' AS enforced
FROM pg_catalog.wharf_indexes WHERE constraint_type IS NOT NULL;

CREATE VIEW key_column_usage AS
SELECT current_database() AS constraint_catalog, i.schema_name AS constraint_schema, i.name AS constraint_name,
  current_database() AS table_catalog, i.schema_name AS table_schema, i.table_name, c.column_name,
  c.key_position::int AS ordinal_position, NULL::int AS position_in_unique_constraint
FROM pg_catalog.wharf_indexes i JOIN system.index_columns c ON c.index_oid = i.oid
WHERE i.constraint_type IS NOT NULL;

CREATE VIEW constraint_column_usage AS
SELECT table_catalog, table_schema, table_name, column_name, constraint_catalog, constraint_schema, constraint_name
FROM information_schema.key_column_usage;

-- Wharf has none of these objects, so the tables are empty.

CREATE TABLE referential_constraints (constraint_catalog name, constraint_schema name,
  constraint_name name, unique_constraint_catalog name, unique_constraint_schema name,
  unique_constraint_name name, match_option text, update_rule text, delete_rule text);
CREATE TABLE routines (routine_catalog name, routine_schema name, routine_name name,
  routine_type text, data_type text);
