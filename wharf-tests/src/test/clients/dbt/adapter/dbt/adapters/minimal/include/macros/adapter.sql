{% macro minimal__list_relations_without_caching(schema) %}
  {{ return(run_query("SELECT table_catalog, table_name, table_schema, lower(replace(table_type, 'BASE ', ''))
    FROM information_schema.tables WHERE table_schema = '" ~ schema.schema ~ "'
    UNION ALL SELECT current_database(), matviewname, schemaname, 'materialized_view'
    FROM pg_matviews WHERE schemaname = '" ~ schema.schema ~ "'")) }}
{% endmacro %}

{% macro minimal__get_columns_in_relation(relation) %}
  {{ return(sql_convert_columns_in_relation(run_query("SELECT attname, format_type(atttypid, atttypmod)
    FROM pg_attribute WHERE attrelid = '" ~ relation ~ "'::regclass ORDER BY attnum"))) }}
{% endmacro %}

{% macro minimal__create_schema(relation) %}
  {% call statement('create_schema') %} CREATE SCHEMA IF NOT EXISTS {{ relation.schema }} {% endcall %}
{% endmacro %}

{% macro minimal__rename_relation(source, target) %}
  {% call statement('rename') %} ALTER TABLE {{ source }} RENAME TO {{ target.identifier }} {% endcall %}
{% endmacro %}

{% macro minimal__make_temp_relation(relation, suffix) %}
  {{ return(relation.incorporate(path={'identifier': relation.identifier ~ suffix, 'schema': none, 'database': none})) }}
{% endmacro %}

{% macro minimal__get_create_index_sql(relation, index) %}
  CREATE {{ 'UNIQUE' if index.get('unique') }} INDEX ON {{ relation }}
  USING {{ index.get('type', 'btree') }} ({{ index['columns'] | join(', ') }})
{% endmacro %}

{% macro minimal__alter_relation_comment(relation, text) %}
  COMMENT ON {{ relation.type | replace('_', ' ') }} {{ relation }} IS $text${{ text }}$text$
{% endmacro %}

{% macro minimal__alter_column_comment(relation, columns) %}
  {% for name, column in columns.items() %}
    COMMENT ON COLUMN {{ relation }}.{{ name }} IS $text${{ column['description'] }}$text$;
  {% endfor %}
{% endmacro %}

{% macro minimal__create_table_as(temporary, relation, query) %}
  CREATE {{ 'TEMPORARY' if temporary }} TABLE {{ relation }}
  {% if config.get('contract').enforced %}
    {{ get_assert_columns_equivalent(query) }}
    {{ get_table_columns_and_constraints() }}; INSERT INTO {{ relation }}
  {% else %} AS {% endif %} {{ query }};
{% endmacro %}

{% macro minimal__get_create_materialized_view_as_sql(relation, query) %}
  CREATE MATERIALIZED VIEW IF NOT EXISTS {{ relation }} AS {{ query }};
{% endmacro %}

{% macro minimal__get_materialized_view_configuration_changes(relation, config) %}
  {{ return(none) }}
{% endmacro %}

{% macro minimal__refresh_materialized_view(relation) %}
  REFRESH MATERIALIZED VIEW {{ relation }}
{% endmacro %}
