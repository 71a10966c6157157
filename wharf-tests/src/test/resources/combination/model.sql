-- Gives PostgreSQL the features that only Wharf has, as the manual describes them. The state is in
-- tables, so it follows transactions and savepoints. Each modeled table has the extra column
-- _model_row, which identifies a row through its updates and which comparisons ignore.
DROP SCHEMA IF EXISTS model, history, files, public CASCADE;
CREATE SCHEMA model;
CREATE SCHEMA history;
CREATE SCHEMA files;
CREATE SCHEMA public;

CREATE SEQUENCE model.row_ids;
CREATE TABLE model.tables (relation oid, erase_key text);
CREATE TABLE model.tombstones (relation oid, key text, transaction xid8 DEFAULT pg_current_xact_id());
-- A row had `key` at some time from version `mark` on.
CREATE TABLE model.former_keys (
  relation oid, row_id bigint, key text, mark int, transaction xid8 DEFAULT pg_current_xact_id(), position serial);
CREATE TABLE model.marks (mark int, name text, relation oid);
CREATE TABLE model.marked_columns (mark int, relation oid, number int, name text, type text);
-- The value of a column in the rows and files that lack it.
CREATE TABLE model.initial_defaults (relation oid, number int, value text, UNIQUE (relation, number));
CREATE TABLE model.column_names (relation oid, number int, name text, UNIQUE (relation, number, name));
-- The files whose rows a table has received. The mark of the present is NULL.
CREATE TABLE model.loaded_files (mark int, relation oid, file text);

CREATE VIEW model.columns AS
SELECT attrelid AS relation, attnum::int AS number, attname::text AS name, format_type(atttypid, atttypmod) AS type
FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped;

CREATE FUNCTION model.record_columns() RETURNS void LANGUAGE sql AS $$
  INSERT INTO model.initial_defaults
  SELECT relation, number, format('(%s)::%s', coalesce(pg_get_expr(adbin, adrelid), 'NULL'), type)
  FROM model.tables JOIN model.columns USING (relation) LEFT JOIN pg_attrdef ON (adrelid, adnum) = (relation, number)
  ON CONFLICT DO NOTHING;
  INSERT INTO model.column_names
  SELECT relation, number, name FROM model.tables JOIN model.columns USING (relation) ON CONFLICT DO NOTHING;
$$;

CREATE FUNCTION model.follow_alteration() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM model.record_columns();
END $$;

CREATE EVENT TRIGGER follow_alteration ON ddl_command_end WHEN TAG IN ('ALTER TABLE')
EXECUTE FUNCTION model.follow_alteration();

-- `key_column` is the column that is, or may become, the table's erase key.
CREATE PROCEDURE model.register_table(target regclass, key_column text) LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO model.tables VALUES (target, key_column);
  INSERT INTO model.initial_defaults SELECT relation, number, 'NULL' FROM model.columns WHERE relation = target;
  EXECUTE format('ALTER TABLE %s ADD IF NOT EXISTS _model_row bigint', target);
  EXECUTE format('ALTER TABLE %s ALTER _model_row SET DEFAULT nextval(''model.row_ids'')', target);
  EXECUTE format($function$
    CREATE FUNCTION model.guard_keys_%1$s() RETURNS trigger LANGUAGE plpgsql AS $body$
    BEGIN
      IF TG_OP = 'DELETE' OR TG_OP = 'UPDATE' AND OLD.%2$I IS DISTINCT FROM NEW.%2$I THEN
        INSERT INTO model.former_keys SELECT TG_RELID, OLD._model_row, OLD.%2$I::text, max(mark) FROM model.marks;
      END IF;
      IF TG_OP = 'DELETE' THEN
        RETURN OLD;
      ELSIF NOT EXISTS (SELECT FROM model.tombstones WHERE (relation, key) = (TG_RELID, NEW.%2$I::text)) THEN
        RETURN NEW;
      ELSIF TG_OP = 'UPDATE' THEN
        RAISE check_violation;
      END IF;
      RETURN NULL;
    END $body$;
    CREATE TRIGGER guard_keys BEFORE INSERT OR UPDATE OR DELETE ON %3$s
    FOR EACH ROW EXECUTE FUNCTION model.guard_keys_%1$s()$function$, target::oid, key_column, target);
END $$;

CREATE PROCEDURE model.erase_query(target regclass, key_query text) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('INSERT INTO model.tombstones SELECT $1, key FROM (%s) q(key) WHERE key IS NOT NULL', key_query) USING target;
  EXECUTE format('DELETE FROM %s WHERE %I::text IN (SELECT key FROM model.tombstones WHERE relation = $1)', target,
    (SELECT erase_key FROM model.tables WHERE relation = target)) USING target;
END $$;

CREATE PROCEDURE model.repeat_erasures(target regclass, source regclass) LANGUAGE plpgsql AS $$
BEGIN
  CALL model.erase_query(target, 'SELECT key FROM model.tombstones WHERE relation = ' || source::oid);
END $$;

-- An ERASE hides each version of a row in which it had the key, and all earlier ones, except those
-- with the present key of a live row. That of a later table of the same name counts too. Only
-- RESTORE sees the erasures and keys of its own transaction.
CREATE FUNCTION model.list_hidden_rows(table_name text, version int) RETURNS SETOF bigint STABLE LANGUAGE plpgsql AS $$
DECLARE
  past model.tables := (SELECT t FROM model.marks JOIN model.tables t USING (relation) WHERE (mark, name) = (version, table_name));
  ignored_transaction xid8 := coalesce(
    CASE WHEN to_regclass('model.restored_rows') IS NULL THEN pg_current_xact_id_if_assigned() END, '0');
BEGIN
  RETURN QUERY EXECUTE format($query$
    WITH tombstones AS (SELECT relation, key FROM model.tombstones WHERE transaction <> $4),
    present_keys AS (
      SELECT DISTINCT ON (row_id) row_id, key FROM (
        SELECT row_id, key, position FROM model.former_keys WHERE (relation, transaction) = ($3, $4)
        UNION ALL SELECT _model_row, %2$I::text, NULL FROM %3$I) k ORDER BY row_id, position)
    SELECT row_id FROM model.former_keys JOIN tombstones USING (relation, key) WHERE relation = $1 AND mark >= $2
    UNION SELECT _model_row FROM history.%1$I WHERE %2$I::text IN (SELECT key FROM tombstones WHERE relation = $3)
    EXCEPT SELECT row_id FROM (TABLE present_keys INTERSECT SELECT _model_row, %2$I::text FROM history.%1$I) k WHERE key IS NOT NULL$query$,
    table_name || '_' || version, past.erase_key, table_name)
  USING past.relation, version, table_name::regclass::oid, ignored_transaction;
END $$;

-- Copies each table, and defines its past version as the view history."name@version".
CREATE PROCEDURE model.mark_version(version int) LANGUAGE plpgsql AS $$
DECLARE
  t record;
BEGIN
  FOR t IN SELECT relname::text AS name, relation FROM model.tables JOIN pg_class ON oid = relation LOOP
    INSERT INTO model.marks VALUES (version, t.name, t.relation);
    INSERT INTO model.marked_columns SELECT version, * FROM model.columns WHERE relation = t.relation;
    INSERT INTO model.loaded_files SELECT version, relation, file FROM model.loaded_files WHERE relation = t.relation AND mark IS NULL;
    EXECUTE format('CREATE TABLE history.%1$I AS TABLE %2$I;
      CREATE VIEW history.%3$I AS SELECT * FROM history.%1$I WHERE _model_row NOT IN (SELECT model.list_hidden_rows(%2$L, %4$s))',
      t.name || '_' || version, t.name, t.name || '@' || version, version);
  END LOOP;
END $$;

-- Returns a query for the rows of `version` with the columns of `later_version`, or of the present if that is NULL.
CREATE FUNCTION model.format_past_rows(table_name text, version int, later_version int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  target oid := (SELECT relation FROM model.marks WHERE (mark, name) = (version, table_name));
BEGIN
  IF target IS DISTINCT FROM coalesce(
      (SELECT relation FROM model.marks WHERE (mark, name) = (later_version, table_name)), table_name::regclass) THEN
    RAISE undefined_table;
  END IF;
  RETURN (
    WITH earlier AS (SELECT * FROM model.marked_columns WHERE (mark, relation) = (version, target)),
    later AS (
      SELECT number, name, type FROM model.marked_columns WHERE (mark, relation) = (later_version, target)
      UNION ALL SELECT number, name, type FROM model.columns WHERE relation = target AND later_version IS NULL)
    SELECT format('SELECT %s FROM history.%I', string_agg(format('(%s)::%s AS %I', coalesce(
        (SELECT name FROM earlier WHERE number = c.number),
        (SELECT name FROM earlier WHERE name = c.name AND number NOT IN (SELECT number FROM later)),
        (SELECT value FROM model.initial_defaults WHERE (relation, number) = (target, c.number))),
      type, name), ', ' ORDER BY number), table_name || '@' || version)
    FROM later c);
END $$;

-- Defines the result of table_changes as the view history."name@first..last".
CREATE PROCEDURE model.define_changes(table_name text, first_version int, last_version int) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format($view$
    CREATE OR REPLACE VIEW history.%I AS WITH earlier AS (%s), later AS (TABLE history.%I)
    SELECT earlier.*, CASE WHEN later._model_row IS NULL THEN 'delete' ELSE 'update_preimage' END AS _change_type
    FROM earlier LEFT JOIN later USING (_model_row) WHERE earlier::text IS DISTINCT FROM later::text
    UNION ALL
    SELECT later.*, CASE WHEN earlier._model_row IS NULL THEN 'insert' ELSE 'update_postimage' END
    FROM later LEFT JOIN earlier USING (_model_row) WHERE earlier::text IS DISTINCT FROM later::text$view$,
    format('%s@%s..%s', table_name, first_version, last_version),
    model.format_past_rows(table_name, first_version, last_version), table_name || '@' || last_version);
END $$;

CREATE PROCEDURE model.truncate_table(target regclass) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('DELETE FROM %s', target);
  DELETE FROM model.loaded_files WHERE relation = target AND mark IS NULL;
END $$;

CREATE PROCEDURE model.restore_table(target regclass, version int) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('CREATE TABLE model.restored_rows AS TABLE %s WITH NO DATA', target);
  EXECUTE 'INSERT INTO model.restored_rows ' || model.format_past_rows(target::text, version, NULL);
  CALL model.truncate_table(target);
  INSERT INTO model.former_keys SELECT target, _model_row FROM model.restored_rows;
  EXECUTE format('INSERT INTO %s TABLE model.restored_rows', target);
  DROP TABLE model.restored_rows;
  INSERT INTO model.loaded_files SELECT NULL, relation, file FROM model.loaded_files WHERE (mark, relation) = (version, target);
END $$;

-- Inverts the commit between the marks `version` - 1 and `version`, in the rows that have its values.
CREATE PROCEDURE model.revert_commit(target regclass, version int, reinserts boolean) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format($query$
    CREATE TABLE model.reverted_ids AS
    SELECT _model_row FROM history.%2$I later JOIN %1$s present USING (_model_row)
    LEFT JOIN history.%3$I earlier USING (_model_row)
    WHERE present::text = later::text AND earlier::text IS DISTINCT FROM later::text
    UNION ALL (
      SELECT _model_row FROM history.%3$I WHERE %5$L
      EXCEPT SELECT _model_row FROM history.%2$I
      EXCEPT SELECT _model_row FROM %1$s
      EXCEPT SELECT row_id FROM model.former_keys WHERE relation = %6$s AND mark >= %7$s);
    CREATE TABLE model.restored_rows AS SELECT * FROM history.%4$I WHERE _model_row IN (TABLE model.reverted_ids);
    DELETE FROM %1$s WHERE _model_row IN (TABLE model.reverted_ids);
    INSERT INTO %1$s TABLE model.restored_rows;
    DROP TABLE model.restored_rows, model.reverted_ids$query$,
    target, target || '_' || version, target || '_' || version - 1, target || '@' || version - 1, reinserts, target::oid, version);
END $$;

-- A file's rows are in the table files.name. A table never adopts rows that it has received before.
CREATE PROCEDURE model.add_file(target regclass, file_name text) LANGUAGE plpgsql AS $$
DECLARE
  source regclass := 'files.' || file_name;
  added_count bigint;
  file_count bigint;
BEGIN
  IF NOT EXISTS (SELECT FROM model.loaded_files WHERE (relation, file) = (target, file_name) AND mark IS NULL) THEN
    INSERT INTO model.loaded_files VALUES (NULL, target, file_name);
    EXECUTE (
      SELECT format('INSERT INTO %s (%s) SELECT %s FROM %s', target, string_agg(name, ', '), string_agg(coalesce(
        (SELECT name FROM model.column_names n JOIN model.columns stored USING (name)
         WHERE (n.relation, n.number, stored.relation) = (target, c.number, source) ORDER BY name <> c.name LIMIT 1),
        value), ', '), source)
      FROM model.columns c JOIN model.initial_defaults USING (relation, number)
      WHERE relation = target AND name <> '_model_row');
    GET DIAGNOSTICS added_count = ROW_COUNT;
    EXECUTE 'SELECT count(*) FROM ' || source INTO file_count;
    IF added_count < file_count THEN
      RAISE check_violation USING MESSAGE = 'the file has an erased key';
    END IF;
  END IF;
END $$;

-- Records that `target` has a copy of the rows of `source`.
CREATE PROCEDURE model.record_copy(target regclass, source regclass) LANGUAGE sql AS $$
  INSERT INTO model.loaded_files SELECT NULL, target, file FROM model.loaded_files WHERE relation = source AND mark IS NULL;
$$;

CREATE PROCEDURE model.copy_column_names(target regclass, source regclass) LANGUAGE sql AS $$
  INSERT INTO model.column_names
  SELECT target, copy.number, former.name
  FROM model.columns copy JOIN model.columns original USING (name)
  JOIN model.column_names former ON (former.relation, former.number) = (source, original.number)
  WHERE (copy.relation, original.relation) = (target, source) ON CONFLICT DO NOTHING;
$$;
