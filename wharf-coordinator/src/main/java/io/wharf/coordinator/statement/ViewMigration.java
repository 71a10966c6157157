package io.wharf.coordinator.statement;

import io.wharf.error.WharfException;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.binder.StoredDefinitions;
import io.wharf.table.model.Change;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores the sources and literals of the views that lack them. Only DDL can change what such a view
 * means, so the first statement that could do so migrates it, in the same commit.
 */
final class ViewMigration {
  private ViewMigration() {}

  /** Returns {@code changes} after the migrations that must precede them. */
  static List<Change> prependTo(List<Change> changes, StatementScope scope) {
    if (changes.stream().noneMatch(ViewMigration::altersRelation)) {
      return changes;
    }
    List<Change> result = new ArrayList<>();
    for (ViewDefinition view : scope.catalog().getSnapshot().getViews()) {
      if (view.sources() == null) {
        try {
          result.add(
              new Change.ReplaceView(
                  view.name(), StoredDefinitions.migrateView(view, scope.binding())));
        } catch (WharfException e) {
          scope
              .binding()
              .sendNotice(
                  "view \"%s.%s\" does not resolve, and should be replaced or dropped: %s"
                      .formatted(view.schemaName(), view.name(), e.getMessage()));
        }
      }
    }
    result.addAll(changes);
    return result;
  }

  private static boolean altersRelation(Change change) {
    return change instanceof Change.AlterTable
        || change instanceof Change.DropTable
        || change instanceof Change.ReplaceView
        || change instanceof Change.DropView;
  }
}
