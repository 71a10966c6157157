package io.wharf.sql.ast;

import io.wharf.schema.TableIndex;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that changes the catalog. */
public sealed interface Definition extends Statement {
  /** An expression with its text, which the catalog stores. */
  record StoredExpression(Expr expression, String text) {}

  /**
   * A column of CREATE TABLE or ADD COLUMN.
   *
   * @param defaultValue null without a DEFAULT clause
   */
  record ColumnDefinition(
      String name, TypeName type, boolean nullable, @Nullable StoredExpression defaultValue) {}

  /** What both forms of CREATE TABLE state about the new table. */
  record TableHeader(
      QualifiedName name, boolean temporary, boolean ifNotExists, Map<String, String> options) {}

  /** CREATE TABLE. */
  record CreateTable(TableHeader header, List<ColumnDefinition> columns, List<AddIndex> keys)
      implements Definition {}

  /** CREATE TABLE with the columns of {@code source}. */
  record CreateTableLike(
      TableHeader header, QualifiedName source, boolean copiesDefaults, boolean copiesKeys)
      implements Definition {}

  /** CREATE TABLE AS. */
  record CreateTableAs(TableHeader header, List<String> columnNames, Query query, boolean withData)
      implements Definition {}

  /**
   * CREATE [OR REPLACE] VIEW.
   *
   * @param queryPosition the position of the first character of {@code queryText}
   */
  record CreateView(
      QualifiedName name,
      boolean orReplace,
      boolean temporary,
      List<String> columnNames,
      Query query,
      String queryText,
      int queryPosition)
      implements Definition {}

  /**
   * CREATE SCHEMA.
   *
   * @param ownerName null without AUTHORIZATION
   */
  record CreateSchema(String name, boolean ifNotExists, @Nullable String ownerName)
      implements Definition {}

  /**
   * CREATE [OR REPLACE] FUNCTION.
   *
   * @param queryText selects the result from one row of NULLs with the parameters' names and types
   */
  record CreateFunction(
      QualifiedName name, boolean orReplace, String queryText, boolean hasQuotedBody)
      implements Definition {}

  /**
   * DROP FUNCTION.
   *
   * @param parameterTypes null without a parameter list
   */
  record DropFunction(QualifiedName name, @Nullable List<TypeName> parameterTypes, boolean ifExists)
      implements Definition {}

  /** CREATE MATERIALIZED VIEW. */
  record CreateMaterializedView(
      TableHeader header, List<String> columnNames, Query query, String queryText, boolean withData)
      implements Definition {}

  /** REFRESH MATERIALIZED VIEW. */
  record RefreshView(QualifiedName name, boolean withData) implements Definition {}

  /** What DROP, ALTER or COMMENT expects a name to refer to. */
  enum RelationKind {
    TABLE,
    VIEW,
    MATERIALIZED_VIEW;

    public String getSqlName() {
      return name().replace('_', ' ');
    }
  }

  /** DROP of tables or views. */
  record DropRelations(RelationKind kind, List<QualifiedName> names, boolean ifExists)
      implements Definition {}

  /** DROP SCHEMA. */
  record DropSchemas(List<String> names, boolean ifExists, boolean cascade) implements Definition {}

  /** ALTER of a table or view. ALTER TABLE can rename a view too. */
  record AlterTable(
      RelationKind kind, QualifiedName name, boolean ifExists, List<Alteration> alterations)
      implements Definition {}

  /** ALTER TABLE ... ADD FILES. */
  record AddFiles(QualifiedName name, boolean ifExists, String pattern, Map<String, String> options)
      implements Definition {}

  /** CREATE TABLE ... FROM ICEBERG. */
  record ImportTable(TableHeader header, String location) implements Definition {}

  /** The kinds of object that can have a comment. */
  enum CommentTarget {
    DATABASE,
    SCHEMA,
    TABLE,
    VIEW,
    MATERIALIZED_VIEW,
    COLUMN
  }

  /**
   * COMMENT ON.
   *
   * @param name that of the object, or of a column's relation
   * @param columnName null unless {@code target} is a column
   * @param text empty to remove the comment
   */
  record Comment(CommentTarget target, QualifiedName name, @Nullable String columnName, String text)
      implements Definition {}

  /** CREATE INDEX. */
  record CreateIndex(QualifiedName table, AddIndex index, boolean ifNotExists)
      implements Definition {}

  /** DROP INDEX. */
  record DropIndexes(List<QualifiedName> names, boolean ifExists) implements Definition {}

  /** One action of ALTER TABLE. */
  sealed interface Alteration {}

  /** ADD COLUMN. */
  record AddColumn(ColumnDefinition column, boolean ifNotExists) implements Alteration {}

  /**
   * An index, or a PRIMARY KEY or UNIQUE constraint.
   *
   * @param name null to generate one
   */
  record AddIndex(@Nullable String name, TableIndex.Kind kind, List<String> columnNames)
      implements Alteration {}

  /** DROP CONSTRAINT. */
  record DropConstraint(String name, boolean ifExists) implements Alteration {}

  /** DROP COLUMN. */
  record DropColumn(String columnName, boolean ifExists) implements Alteration {}

  /** RENAME COLUMN. */
  record RenameColumn(String columnName, String newName) implements Alteration {}

  /** RENAME TO. */
  record RenameTable(String newName) implements Alteration {}

  /** SET (options). */
  record SetOptions(Map<String, String> options) implements Alteration {}

  /**
   * ALTER COLUMN TYPE.
   *
   * @param conversion null without USING
   */
  record SetType(String columnName, TypeName type, @Nullable Expr conversion)
      implements Alteration {}

  /** ALTER COLUMN SET NOT NULL. */
  record SetNotNull(String columnName) implements Alteration {}

  /** ALTER COLUMN DROP NOT NULL. */
  record DropNotNull(String columnName) implements Alteration {}

  /**
   * ALTER COLUMN SET DEFAULT.
   *
   * @param defaultValue null for DROP DEFAULT
   */
  record SetDefault(String columnName, @Nullable StoredExpression defaultValue)
      implements Alteration {}
}
