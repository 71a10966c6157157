-- The functions of pg_catalog that are defined in SQL. A call is replaced by the RETURN expression.
-- A definition starts a line, and ends at the first semicolon that ends one.

-- Names and OIDs. A cast to regclass calls to_regclass, and its text is that of regclassout.

CREATE FUNCTION to_regclass(input text) RETURN (
  SELECT n.oid FROM (
    SELECT oid, ARRAY[schema_name, name] AS parts FROM system.relations
    UNION ALL SELECT oid, ARRAY[current_database(), schema_name, name] FROM system.relations
    UNION ALL SELECT oid, ARRAY['pg_temp', name] FROM system.relations WHERE temporary
    UNION ALL SELECT oid, ARRAY[name] FROM system.relations WHERE visible) n
  WHERE n.parts = parse_ident(input));
CREATE FUNCTION regclassout(id oid) RETURN coalesce(
  (SELECT CASE WHEN visible THEN '' ELSE quote_ident(schema_name) || '.' END || quote_ident(name)
    FROM (SELECT oid, schema_name, name, visible FROM system.relations
      UNION ALL SELECT oid, schema_name, name, visible FROM pg_catalog.wharf_indexes) r WHERE oid = id),
  id::text);
CREATE FUNCTION to_regtype(input text) RETURN (
  SELECT n.oid FROM (
    SELECT oid, name FROM system.types UNION SELECT oid, sql_name FROM system.types
    UNION VALUES (23, 'int'), (701, 'float'), (1700, 'decimal')) n
  WHERE n.name = regexp_replace(lower(input), '^pg_catalog\.|"| *\(.*\)', '', 'g'));
CREATE FUNCTION regtypeout(id oid) RETURN format_type(id, NULL);
CREATE FUNCTION to_regnamespace(input text) RETURN
  (SELECT oid FROM system.schemas WHERE ARRAY[name] = parse_ident(input));
CREATE FUNCTION regnamespaceout(id oid) RETURN
  coalesce((SELECT quote_ident(name) FROM system.schemas WHERE oid = id), id::text);
-- Drivers recognize an array type by this input function.
CREATE FUNCTION to_regproc(input text) RETURN
  CASE WHEN input IN ('array_in', 'pg_catalog.array_in') THEN 750::oid END;
-- The OID of a base type's receive function is that of the type plus 10000.
-- id + 0 is a plain OID, whose cast does not call this function again.
CREATE FUNCTION regprocout(id oid) RETURN CASE id WHEN 750 THEN 'array_in' WHEN 2400 THEN 'array_recv'
  WHEN 10016 THEN 'boolrecv' WHEN 10017 THEN 'bytearecv' WHEN 10019 THEN 'namerecv' WHEN 10020 THEN 'int8recv'
  WHEN 10021 THEN 'int2recv' WHEN 10023 THEN 'int4recv' WHEN 10025 THEN 'textrecv' WHEN 10026 THEN 'oidrecv'
  WHEN 10114 THEN 'json_recv' WHEN 10700 THEN 'float4recv' WHEN 10701 THEN 'float8recv'
  WHEN 10705 THEN 'unknownrecv' WHEN 11043 THEN 'varcharrecv' WHEN 11082 THEN 'date_recv'
  WHEN 11083 THEN 'time_recv' WHEN 11114 THEN 'timestamp_recv' WHEN 11184 THEN 'timestamptz_recv'
  WHEN 11186 THEN 'interval_recv' WHEN 11700 THEN 'numeric_recv' WHEN 12950 THEN 'uuid_recv'
  WHEN 13802 THEN 'jsonb_recv' ELSE (id + 0)::text END;
CREATE FUNCTION int2vectorout(vector int2[]) RETURN array_to_string(vector, ' ');

-- Descriptions of objects.

CREATE FUNCTION format_type(id oid, modifier int) RETURN
  (SELECT CASE WHEN modifier IS NULL OR modifier < 0 THEN sql_name
    WHEN sql_name LIKE 'time%' THEN replace(sql_name, ' with', '(' || modifier || ') with')
    ELSE rtrim(sql_name, '[]') || '('
      || CASE WHEN sql_name LIKE 'numeric%' THEN ((modifier - 4) >> 16) || ',' || ((modifier - 4) & 65535)
        ELSE (modifier - 4)::text END
      || CASE WHEN element_oid = 0 THEN ')' ELSE ')[]' END END
    FROM system.types WHERE oid = id);
CREATE FUNCTION pg_get_expr(expression text, id oid) RETURN expression;
CREATE FUNCTION pg_get_expr(expression text, id oid, pretty bool) RETURN expression;
CREATE FUNCTION pg_get_viewdef(id regclass) RETURN
  (SELECT view_query FROM system.relations WHERE oid = id);
CREATE FUNCTION pg_get_viewdef(id regclass, pretty bool) RETURN pg_get_viewdef(id);
CREATE FUNCTION pg_get_constraintdef(id oid) RETURN
  (SELECT constraint_type || ' (' || column_list || ')' FROM pg_catalog.wharf_indexes WHERE oid = id);
CREATE FUNCTION pg_get_constraintdef(id oid, pretty bool) RETURN pg_get_constraintdef(id);
CREATE FUNCTION pg_get_indexdef(id oid, number int, pretty bool) RETURN (
  SELECT i.definition FROM (SELECT oid, 0 AS key_position, definition FROM pg_catalog.wharf_indexes
    UNION ALL SELECT index_oid, key_position, quote_ident(column_name) FROM system.index_columns) i
  WHERE (i.oid, i.key_position) = (id, number));
CREATE FUNCTION pg_get_indexdef(id oid) RETURN pg_get_indexdef(id, 0, false);
CREATE FUNCTION obj_description(id oid, catalog name) RETURN (
  SELECT d.comment FROM (SELECT oid, 'pg_class' AS class_name, comment FROM system.relations
    UNION ALL SELECT oid, 'pg_namespace', comment FROM system.schemas) d
  WHERE (d.oid, d.class_name) = (id, catalog));
CREATE FUNCTION obj_description(id oid) RETURN
  coalesce(obj_description(id, 'pg_class'), obj_description(id, 'pg_namespace'));
CREATE FUNCTION shobj_description(id oid, catalog name) RETURN
  CASE WHEN id = 1 AND catalog = 'pg_database' THEN (SELECT comment FROM system.databases) END;
CREATE FUNCTION col_description(id oid, number int) RETURN
  (SELECT comment FROM system.columns WHERE (relation_oid, position) = (id, number));
CREATE FUNCTION pg_get_userbyid(id oid) RETURN
  coalesce((SELECT name FROM system.roles WHERE oid = id), 'unknown (OID=' || id || ')');
CREATE FUNCTION pg_encoding_to_char(encoding int) RETURN CASE encoding WHEN 6 THEN 'UTF8' ELSE '' END;
-- Not PostgreSQL's. Views that earlier releases stored may call it.
CREATE FUNCTION pg_setting(input text) RETURN
  (SELECT value FROM system.settings WHERE lower(name) = lower(input));

-- Visibility and privileges.

CREATE FUNCTION pg_table_is_visible(id oid) RETURN
  id IN (SELECT oid FROM system.relations WHERE visible
    UNION ALL SELECT oid FROM pg_catalog.wharf_indexes WHERE visible);
CREATE FUNCTION pg_type_is_visible(id oid) RETURN true;
CREATE FUNCTION pg_function_is_visible(id oid) RETURN true;
CREATE FUNCTION pg_collation_is_visible(id oid) RETURN true;
CREATE FUNCTION pg_my_temp_schema() RETURN
  (SELECT oid FROM system.schemas WHERE name = ANY (current_schemas(true)) AND starts_with(name, 'pg_temp_'));
CREATE FUNCTION pg_is_other_temp_schema(id oid) RETURN false;
-- One key names a role and an object, so that these subqueries are not correlated.
CREATE FUNCTION wharf_has_privilege(login name, object_key text, privileges text) RETURN
  CASE WHEN login || object_key || privileges IS NOT NULL THEN
  login IN (SELECT name FROM system.roles WHERE superuser)
  OR login || '/' || object_key IN (
    SELECT m.member_name || '/' || CASE p.kind WHEN 'database' THEN 'database'
      WHEN 'schema' THEN 'schema ' || s.oid ELSE 'relation ' || r.oid END
    FROM system.privileges p
      JOIN (SELECT role_name, member_name FROM system.role_members
        UNION ALL SELECT 'public', name FROM system.roles UNION ALL SELECT 'public', 'public') m ON p.grantee = m.role_name
      LEFT JOIN system.schemas s ON s.name = p.schema_name
      LEFT JOIN system.relations r ON (r.schema_name, r.name) = (p.schema_name, p.name)
    WHERE p.kind <> 'future_relations' AND p.privilege = ANY (string_to_array(
      regexp_replace(replace(upper(privileges), ' ', ''), 'TEMP(ORARY)?', 'TEMPORARY'), ','))) END;
CREATE FUNCTION has_database_privilege(login name, object text, privileges text) RETURN
  wharf_has_privilege(login, 'database', privileges);
CREATE FUNCTION has_schema_privilege(login name, object regnamespace, privileges text) RETURN
  wharf_has_privilege(login, 'schema ' || object, privileges)
  OR (upper(privileges) LIKE '%USAGE%' AND object IN (
    SELECT oid FROM system.schemas WHERE name ~ '^(pg_.*|information_schema|system)$'));
CREATE FUNCTION has_table_privilege(login name, object regclass, privileges text) RETURN
  wharf_has_privilege(login, 'relation ' || object, privileges)
  OR (privileges IS NOT NULL
    AND object IN (SELECT oid FROM system.relations WHERE temporary AND login = current_user))
  OR (upper(privileges) LIKE '%SELECT%' AND object IN (SELECT oid FROM system.relations
    WHERE schema_name IN ('pg_catalog', 'information_schema', 'system')));
CREATE FUNCTION has_database_privilege(object text, privileges text) RETURN
  has_database_privilege(current_user, object, privileges);
CREATE FUNCTION has_schema_privilege(object regnamespace, privileges text) RETURN
  has_schema_privilege(current_user, object, privileges);
CREATE FUNCTION has_table_privilege(object regclass, privileges text) RETURN
  has_table_privilege(current_user, object, privileges);
-- An empty column name stands for any column.
CREATE FUNCTION wharf_has_column_grant(login name, object oid, attribute text, privileges text) RETURN
  login || '/' || object || '/' || attribute IN (
    SELECT m.member_name || '/' || p.relation_oid || '/' || CASE WHEN is_named THEN p.column_name ELSE '' END
    FROM system.column_privileges p
      JOIN (SELECT role_name, member_name FROM system.role_members
        UNION ALL SELECT 'public', name FROM system.roles UNION ALL SELECT 'public', 'public') m ON p.grantee = m.role_name,
      (VALUES (true), (false)) v (is_named)
    WHERE p.privilege = ANY (string_to_array(replace(upper(privileges), ' ', ''), ',')));
CREATE FUNCTION has_any_column_privilege(login name, object regclass, privileges text) RETURN
  has_table_privilege(login, object, privileges) OR wharf_has_column_grant(login, object, '', privileges);
CREATE FUNCTION has_any_column_privilege(object regclass, privileges text) RETURN
  has_any_column_privilege(current_user, object, privileges);
CREATE FUNCTION has_column_privilege(login name, object regclass, attribute text, privileges text) RETURN
  CASE WHEN attribute IS NOT NULL THEN
  has_table_privilege(login, object, privileges) OR wharf_has_column_grant(login, object, attribute, privileges) END;
CREATE FUNCTION has_column_privilege(object regclass, attribute text, privileges text) RETURN
  has_column_privilege(current_user, object, attribute, privileges);
-- A subquery that can fail gets a scan of the outer table as its guard if OR or CASE may skip it. That scan would be in a write's read set.
CREATE FUNCTION pg_has_role(login name, group_name name, privileges text) RETURN
  (login || group_name || privileges IS NOT NULL OR NULL) = greatest(
    login IN (SELECT unnest(ARRAY[name, oid::text]) FROM system.roles WHERE superuser),
    least(upper(privileges) ~ '(^|,) *(MEMBER|USAGE|SET) *(,|$)', EXISTS (
      SELECT FROM system.role_members m JOIN system.roles r ON r.name = m.role_name
        JOIN system.roles l ON l.name = m.member_name
      WHERE login IN (l.name, l.oid::text) AND group_name IN (r.name, r.oid::text))),
    least(upper(privileges) ~ 'WITH (ADMIN|GRANT) OPTION', EXISTS (
      SELECT FROM system.role_members m
        JOIN (SELECT oid, name, unnest(admins::text[]) AS admin FROM system.roles) r ON r.admin = m.role_name
        JOIN system.roles l ON l.name = m.member_name
      WHERE login IN (l.name, l.oid::text) AND group_name IN (r.name, r.oid::text))));
CREATE FUNCTION pg_has_role(group_name name, privileges text) RETURN
  pg_has_role(current_user, group_name, privileges);
CREATE FUNCTION has_type_privilege(object text, privilege text) RETURN true;
CREATE FUNCTION has_function_privilege(object text, privilege text) RETURN true;

-- Sizes.

CREATE FUNCTION pg_table_size(id regclass) RETURN (
  SELECT coalesce(sum(f.byte_size), 0)::bigint
  FROM system.files f JOIN system.relations r ON (r.schema_name, r.name) = (f.schema_name, f.table_name)
  WHERE r.oid = id);
CREATE FUNCTION pg_relation_size(id regclass) RETURN pg_table_size(id);
CREATE FUNCTION pg_total_relation_size(id regclass) RETURN pg_table_size(id);
CREATE FUNCTION pg_database_size(id text) RETURN (SELECT coalesce(sum(byte_size), 0)::bigint FROM system.files);
CREATE FUNCTION pg_size_pretty(size bigint) RETURN CASE
  WHEN abs(size) < 10 * 2 ^ 10 THEN size || ' bytes'
  WHEN abs(size) < 10 * 2 ^ 20 THEN round(size / 2 ^ 10) || ' kB'
  WHEN abs(size) < 10 * 2 ^ 30 THEN round(size / 2 ^ 20) || ' MB'
  WHEN abs(size) < 10 * 2 ^ 40 THEN round(size / 2 ^ 30) || ' GB'
  ELSE round(size / 2 ^ 40) || ' TB' END;

-- Wharf has none of these objects, and PostgreSQL returns NULL for one that does not exist.

CREATE FUNCTION pg_get_function_arguments(id oid) RETURN NULL::text;
CREATE FUNCTION pg_get_function_result(id oid) RETURN NULL::text;
CREATE FUNCTION pg_get_partkeydef(id oid) RETURN NULL::text;
CREATE FUNCTION pg_get_ruledef(id oid) RETURN NULL::text;
CREATE FUNCTION pg_get_ruledef(id oid, pretty bool) RETURN NULL::text;
CREATE FUNCTION pg_get_serial_sequence(relation text, attribute text) RETURN NULL::text;
CREATE FUNCTION pg_get_statisticsobjdef_columns(id oid) RETURN NULL::text;
CREATE FUNCTION pg_partition_ancestors(id regclass) RETURN NULL::oid;
CREATE FUNCTION pg_relation_is_publishable(id regclass) RETURN false;
CREATE FUNCTION pg_tablespace_location(id oid) RETURN NULL::text;
-- Index scans are not counted.
CREATE FUNCTION pg_stat_get_numscans(id oid) RETURN NULL::bigint;

-- Numbers.

CREATE FUNCTION to_number(input text, template text) RETURN to_number_text(input, template)::numeric;
