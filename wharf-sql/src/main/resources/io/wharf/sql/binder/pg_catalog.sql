-- The parts of pg_catalog that clients query, with PostgreSQL 17's column names.
-- OID 10 is that of the built-in administrator.

CREATE VIEW pg_namespace AS
SELECT oid, name AS nspname, owner_oid AS nspowner, access_list::text[] AS nspacl
FROM system.schemas;

-- One row for each index, on which the other views and functions are defined.
CREATE VIEW wharf_indexes AS
SELECT i.*, r.name AS table_name, r.schema_name, r.schema_oid, r.owner_oid, r.temporary, r.visible,
  CASE kind WHEN 'primary_key' THEN 'PRIMARY KEY' WHEN 'unique_constraint' THEN 'UNIQUE' END AS constraint_type,
  'CREATE ' || CASE kind WHEN 'index' THEN '' ELSE 'UNIQUE ' END || 'INDEX ' || quote_ident(i.name) || ' ON '
    || quote_ident(r.schema_name) || '.' || quote_ident(r.name) || ' USING btree (' || column_list || ')' AS definition
FROM (SELECT index_oid AS oid, index_name AS name, kind, relation_oid, count(*)::int2 AS column_count,
      array_agg(column_position::int2 ORDER BY key_position) AS positions, array_agg(0::int2) AS zeros,
      string_agg(quote_ident(column_name), ', ' ORDER BY key_position) AS column_list
    FROM system.index_columns GROUP BY 1, 2, 3, 4) i
  JOIN system.relations r ON r.oid = i.relation_oid;

CREATE VIEW pg_class AS
SELECT oid, name AS relname, schema_oid AS relnamespace, 0::oid AS reltype, 0::oid AS reloftype,
  owner_oid AS relowner, (CASE kind WHEN 'r' THEN 2 WHEN 'i' THEN 403 ELSE 0 END)::oid AS relam,
  0::oid AS reltablespace, 0 AS relpages, row_count::real AS reltuples, 0::oid AS reltoastrelid,
  oid IN (SELECT relation_oid FROM system.index_columns) AS relhasindex, false AS relisshared,
  CASE WHEN temporary THEN 't' ELSE 'p' END AS relpersistence, kind AS relkind,
  0::int2 AS relchecks, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
  row_security AS relrowsecurity, force_row_security AS relforcerowsecurity, populated AS relispopulated,
  'd' AS relreplident, false AS relispartition, access_list::text[] AS relacl,
  options::text[] AS reloptions, NULL::text AS relpartbound
FROM (SELECT oid, name, schema_oid, owner_oid, temporary, row_count, access_list, options, relation_kind AS kind, populated,
      row_security, force_row_security
    FROM system.relations
    UNION ALL SELECT oid, name, schema_oid, owner_oid, temporary, 0, NULL, NULL, 'i', true, false, false
    FROM pg_catalog.wharf_indexes) r;

CREATE VIEW pg_index AS
SELECT oid AS indexrelid, relation_oid AS indrelid, column_count AS indnatts, column_count AS indnkeyatts,
  kind <> 'index' AS indisunique, false AS indnullsnotdistinct, kind = 'primary_key' AS indisprimary,
  false AS indisexclusion, true AS indimmediate, false AS indisclustered, true AS indisvalid,
  true AS indisready, true AS indislive, false AS indisreplident, positions AS indkey,
  zeros AS indcollation, zeros AS indclass, zeros AS indoption, NULL::text AS indexprs, NULL::text AS indpred
FROM pg_catalog.wharf_indexes;

CREATE VIEW pg_indexes AS
SELECT schema_name AS schemaname, table_name AS tablename, name AS indexname, NULL::name AS tablespace,
  definition AS indexdef
FROM pg_catalog.wharf_indexes;

CREATE VIEW pg_opclass AS
SELECT 0::oid AS oid, 403::oid AS opcmethod, 'default_ops' AS opcname, true AS opcdefault;

-- A constraint has the OID of its index.
CREATE VIEW pg_constraint AS
SELECT oid, name AS conname, schema_oid AS connamespace, left(kind, 1) AS contype,
  false AS condeferrable, false AS condeferred, true AS convalidated, relation_oid AS conrelid,
  0::oid AS contypid, oid AS conindid, 0::oid AS conparentid, 0::oid AS confrelid, ' ' AS confupdtype,
  ' ' AS confdeltype, ' ' AS confmatchtype, true AS conislocal, 0::int2 AS coninhcount,
  true AS connoinherit, positions AS conkey, NULL::int2[] AS confkey, NULL::text AS conbin
FROM pg_catalog.wharf_indexes WHERE constraint_type IS NOT NULL;

CREATE VIEW pg_description AS
SELECT d.oid AS objoid, c.oid AS classoid, d.position::int AS objsubid, d.comment AS description
FROM (SELECT oid, 'pg_class' AS class_name, 0 AS position, comment FROM system.relations
    UNION ALL SELECT relation_oid, 'pg_class', position, comment FROM system.columns
    UNION ALL SELECT oid, 'pg_namespace', 0, comment FROM system.schemas) d
  JOIN system.relations c ON (c.schema_name, c.name) = ('pg_catalog', d.class_name)
WHERE d.comment IS NOT NULL;

CREATE VIEW pg_shdescription AS
SELECT 1::oid AS objoid, 'pg_catalog.pg_database'::regclass::oid AS classoid, comment AS description
FROM system.databases WHERE comment IS NOT NULL;

CREATE VIEW pg_cursors AS
SELECT name, with_hold AS is_holdable, false AS is_binary, false AS is_scrollable FROM system.cursors;

CREATE VIEW pg_stat_user_tables AS
SELECT oid AS relid, schema_name AS schemaname, name AS relname, row_count AS n_live_tup
FROM system.relations
WHERE view_query IS NULL AND schema_name NOT IN ('pg_catalog', 'information_schema', 'system');

CREATE VIEW pg_attribute AS
SELECT c.relation_oid AS attrelid, c.name AS attname, c.type_oid AS atttypid,
  t.length::int2 AS attlen, c.position::int2 AS attnum, c.type_modifier::int AS atttypmod,
  (t.element_oid <> 0)::int::int2 AS attndims, 'p' AS attstorage, '' AS attcompression, NOT c.nullable AS attnotnull,
  c.default_expression IS NOT NULL AS atthasdef, '' AS attidentity, '' AS attgenerated,
  false AS attisdropped, true AS attislocal, 0::int2 AS attinhcount, 0::oid AS attcollation,
  NULL::int2 AS attstattarget, c.access_list::text[] AS attacl, NULL::text[] AS attoptions,
  NULL::text[] AS attfdwoptions
FROM (SELECT relation_oid, position, name, type_oid, type_modifier, nullable, default_expression, access_list FROM system.columns
    UNION ALL SELECT index_oid, key_position, name, type_oid, type_modifier, true, NULL, NULL
    FROM system.index_columns i
      JOIN system.columns c ON (c.relation_oid, c.position) = (i.relation_oid, i.column_position)) c
  JOIN system.types t ON t.oid = c.type_oid;

CREATE VIEW pg_attrdef AS
SELECT relation_oid AS adrelid, position::int2 AS adnum, default_expression AS adbin
FROM system.columns WHERE default_expression IS NOT NULL;

-- name and oid are spellings of text and bigint. Drivers look them up.
CREATE VIEW pg_type AS
SELECT t.oid, t.name AS typname, s.oid AS typnamespace, 10::oid AS typowner,
  t.length::int2 AS typlen, CASE WHEN t.name = 'unknown' THEN 'p' ELSE 'b' END AS typtype,
  CASE WHEN element_oid <> 0 THEN 'A'
    WHEN t.name ~ '^(int[248]|float[48]|numeric|oid)$' THEN 'N'
    WHEN t.name IN ('text', 'varchar', 'name') THEN 'S'
    WHEN t.name ~ '^(date|time)' THEN 'D'
    WHEN t.name = 'interval' THEN 'T' WHEN t.name = 'bool' THEN 'B'
    WHEN t.name = 'unknown' THEN 'X' ELSE 'U' END AS typcategory,
  true AS typisdefined, ',' AS typdelim, 0::oid AS typrelid, element_oid AS typelem,
  array_oid AS typarray, (CASE WHEN element_oid = 0 THEN 0 ELSE 750 END)::oid AS typinput,
  CASE WHEN element_oid = 0 THEN 10000 + t.oid ELSE 2400 END AS typreceive, 0::oid AS typsend,
  false AS typnotnull, 0::oid AS typbasetype, -1 AS typtypmod, 0 AS typndims,
  0::oid AS typcollation, NULL::text AS typdefault, NULL::text[] AS typacl
FROM (SELECT oid, name, length, array_oid, element_oid FROM system.types
    UNION ALL VALUES (19, 'name', 64, 0, 0), (26, 'oid', 4, 0, 0)) t
  JOIN system.schemas s ON s.name = 'pg_catalog';

-- Only the functions that receive binary values, by whose names drivers recognize types.
CREATE VIEW pg_proc AS
SELECT oid, regprocout(oid) AS proname, typnamespace AS pronamespace, 10::oid AS proowner,
  'f' AS prokind, false AS proretset, 0::int2 AS pronargs, 0::oid AS prorettype, '{}'::oid[] AS proargtypes,
  NULL::oid[] AS proallargtypes, NULL::"char"[] AS proargmodes, NULL::text[] AS proargnames,
  NULL::text AS proargdefaults
FROM (SELECT min(typreceive) AS oid, typnamespace FROM pg_catalog.pg_type GROUP BY typreceive, typnamespace) t;

CREATE VIEW pg_database AS
SELECT 1::oid AS oid, current_database() AS datname, 10::oid AS datdba, 6 AS encoding,
  'b' AS datlocprovider, false AS datistemplate, true AS datallowconn, -1 AS datconnlimit,
  1663::oid AS dattablespace, 'C' AS datcollate, 'C' AS datctype, 'C.UTF-8' AS datlocale,
  NULL::text AS daticurules, NULL::text[] AS datacl;

CREATE VIEW pg_tablespace AS
SELECT 1663::oid AS oid, 'pg_default'::name AS spcname, 10::oid AS spcowner, NULL::text[] AS spcacl,
  NULL::text[] AS spcoptions;

CREATE VIEW pg_roles AS
SELECT name AS rolname, superuser AS rolsuper, true AS rolinherit, create_role AS rolcreaterole,
  false AS rolcreatedb, can_login AS rolcanlogin, false AS rolreplication,
  connection_limit::int AS rolconnlimit, '********' AS rolpassword, valid_until AS rolvaliduntil,
  bypass_rls AS rolbypassrls, settings::text[] AS rolconfig, oid
FROM system.roles;

CREATE VIEW pg_auth_members AS
SELECT g.oid AS roleid, u.oid AS member, 10::oid AS grantor, m.admin_option,
  true AS inherit_option, true AS set_option
FROM system.role_members m
  JOIN system.roles g ON g.name = m.role_name JOIN system.roles u ON u.name = m.member_name
WHERE m.direct;

CREATE VIEW pg_default_acl AS
SELECT r.oid AS defaclrole, coalesce(s.oid, 0) AS defaclnamespace, 'r' AS defaclobjtype,
  array_agg(p.item ORDER BY p.item) AS defaclacl
FROM (SELECT name, schema_name, CASE grantee WHEN 'public' THEN '' ELSE grantee END || '='
      || string_agg(abbreviation, '' ORDER BY strpos('arwdDme', abbreviation)) || '/' || name AS item
    FROM system.privileges WHERE kind = 'future_relations' GROUP BY name, schema_name, grantee) p
  JOIN system.roles r ON r.name = p.name LEFT JOIN system.schemas s ON s.name = p.schema_name
GROUP BY r.oid, s.oid;

CREATE VIEW pg_db_role_setting AS
SELECT 0::oid AS setdatabase, oid AS setrole, settings::text[] AS setconfig
FROM system.roles WHERE settings IS NOT NULL;

CREATE VIEW pg_stat_activity AS
SELECT current_database() AS datname, s.pid::int AS pid, s.user_name AS usename, s.application_name,
  s.connected_at AS backend_start, q.started_at AS query_start,
  CASE s.state WHEN 'queued' THEN 'AdmissionQueue' END AS wait_event,
  CASE s.state WHEN 'queued' THEN 'active' ELSE s.state END AS state, q.query,
  'client backend' AS backend_type
FROM system.sessions s LEFT JOIN (SELECT DISTINCT ON (pid) pid, started_at, query
  FROM system.queries ORDER BY pid, started_at DESC, query_id DESC) q ON q.pid = s.pid;

CREATE VIEW pg_user AS
SELECT name AS usename, oid AS usesysid, false AS usecreatedb, superuser AS usesuper,
  valid_until AS valuntil, settings::text[] AS useconfig
FROM system.roles WHERE can_login;

CREATE VIEW pg_am (oid, amname, amtype) AS VALUES (2::oid, 'wharf', 't'), (403, 'btree', 'i');

CREATE VIEW pg_settings AS SELECT name, value AS setting FROM system.settings;

CREATE VIEW pg_tables AS
SELECT schema_name AS schemaname, name AS tablename, owner AS tableowner,
  NULL::name AS tablespace, oid IN (SELECT relation_oid FROM system.index_columns) AS hasindexes,
  false AS hasrules, false AS hastriggers, row_security AS rowsecurity
FROM system.relations WHERE view_query IS NULL;

CREATE VIEW pg_views AS
SELECT schema_name AS schemaname, name AS viewname, owner AS viewowner,
  view_query AS definition
FROM system.relations WHERE relation_kind = 'v';

CREATE VIEW pg_matviews AS
SELECT schema_name AS schemaname, name AS matviewname, owner AS matviewowner, NULL::name AS tablespace,
  oid IN (SELECT relation_oid FROM system.index_columns) AS hasindexes, populated AS ispopulated,
  view_query AS definition
FROM system.relations WHERE relation_kind = 'm';

-- Wharf has none of these objects, so the tables are empty.

CREATE TABLE pg_available_extensions (name name, default_version text, installed_version text,
  comment text);
CREATE TABLE pg_collation (oid oid, collname name, collnamespace oid);
CREATE TABLE pg_conversion (oid oid, conname name, conforencoding int, contoencoding int);
CREATE TABLE pg_depend (classid oid, objid oid, objsubid int, refclassid oid, refobjid oid,
  refobjsubid int, deptype "char");
CREATE TABLE pg_enum (oid oid, enumtypid oid, enumsortorder real, enumlabel name);
CREATE TABLE pg_event_trigger (oid oid, evtname name);
CREATE TABLE pg_extension (oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool,
  extversion text, extconfig oid[], extcondition text[]);
CREATE TABLE pg_foreign_data_wrapper (oid oid, fdwname name, fdwhandler oid);
CREATE VIEW pg_policies AS
SELECT schema_name AS schemaname, table_name AS tablename, name AS policyname,
  CASE WHEN permissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END AS permissive, roles::text[] AS roles, command AS cmd,
  using_condition AS qual, check_condition AS with_check
FROM system.policies;

CREATE VIEW pg_policy AS
SELECT oid, name AS polname, relation_oid AS polrelid,
  CASE command WHEN 'SELECT' THEN 'r' WHEN 'INSERT' THEN 'a' WHEN 'UPDATE' THEN 'w' WHEN 'DELETE' THEN 'd' ELSE '*' END AS polcmd,
  permissive AS polpermissive, role_oids::oid[] AS polroles, using_condition AS polqual, check_condition AS polwithcheck
FROM system.policies;

CREATE TABLE pg_foreign_server (oid oid, srvname name);
CREATE TABLE pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]);
CREATE TABLE pg_inherits (inhrelid oid, inhparent oid, inhseqno int, inhdetachpending bool);
CREATE TABLE pg_language (oid oid, lanname name);
CREATE TABLE pg_publication (oid oid, pubname name, puballtables bool);
CREATE TABLE pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);
CREATE TABLE pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2[]);
CREATE TABLE pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid);
CREATE TABLE pg_rewrite (oid oid, rulename name, ev_class oid, ev_type "char", ev_enabled "char");
CREATE TABLE pg_sequence (seqrelid oid, seqtypid oid, seqstart bigint, seqincrement bigint,
  seqmax bigint, seqmin bigint, seqcache bigint, seqcycle bool);
CREATE TABLE pg_statistic_ext (oid oid, stxrelid oid, stxname name, stxnamespace oid,
  stxstattarget int2, stxkind "char"[]);
CREATE TABLE pg_trigger (oid oid, tgrelid oid, tgname name, tgfoid oid, tgenabled "char",
  tgisinternal bool);
