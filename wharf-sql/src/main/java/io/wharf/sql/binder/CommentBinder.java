package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.ast.Definition;

/** Binds COMMENT ON. */
final class CommentBinder {
  private CommentBinder() {}

  static BoundStatement bind(Definition.Comment comment, BindState state) {
    RelationResolver relations = state.getRelations();
    String name = comment.name().name();
    return switch (comment.target()) {
      case DATABASE -> {
        relations.checkDatabase(name);
        yield new BoundStatement.Comment(null, null, "", comment.text());
      }
      case SCHEMA -> {
        relations.checkSchemaExists(name);
        RelationResolver.checkWritable(name);
        yield new BoundStatement.Comment(name, null, "", comment.text());
      }
      case TABLE, VIEW, MATERIALIZED_VIEW, COLUMN -> {
        RelationResolver.Match match =
            relations.resolveRelation(comment.name(), state.getContext().getCatalog());
        RelationResolver.checkWritable(match.schemaName());
        yield new BoundStatement.Comment(
            match.schemaName(),
            match.relation(),
            resolveColumnKey(comment, match.relation(), state.getContext()),
            comment.text());
      }
    };
  }

  private static String resolveColumnKey(
      Definition.Comment comment, Catalog.Relation relation, BindContext context) {
    String columnName = comment.columnName();
    if (columnName == null) {
      RelationResolver.requireKind(
          relation, Definition.RelationKind.valueOf(comment.target().name()), comment.name());
      return "";
    }
    if (relation instanceof Catalog.Table(TableDefinition table)) {
      return Integer.toString(table.resolveField(columnName).id());
    }
    if (Binder.describeView(((Catalog.View) relation).definition(), context).stream()
        .noneMatch(column -> column.name().equals(columnName))) {
      throw WharfException.format(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist",
          columnName,
          comment.name());
    }
    return columnName;
  }
}
