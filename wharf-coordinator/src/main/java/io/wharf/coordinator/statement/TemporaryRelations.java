package io.wharf.coordinator.statement;

import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKind;
import io.wharf.schema.ViewDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The temporary tables and views that one session has committed. The leader drops them if their
 * coordinator is out of the cluster's list for a moment, although the session may live on.
 */
final class TemporaryRelations {
  private final String schemaName;
  private List<TableDefinition> tables = List.of();
  private List<String> viewNames = List.of();

  TemporaryRelations(String schemaName) {
    this.schemaName = schemaName;
  }

  String getSchemaName() {
    return schemaName;
  }

  void recordCommit(Transaction transaction) {
    boolean isEmpty = tables.isEmpty() && viewNames.isEmpty();
    if (transaction.listCatalogChanges().stream()
        .noneMatch(change -> !isEmpty || createsRelation(change))) {
      return;
    }
    Snapshot result = transaction.beginStatement(transaction.getBase());
    tables =
        result.getTables().stream()
            .map(TableState::getDefinition)
            .filter(table -> table.schemaName().equals(schemaName))
            .filter(table -> TableKind.of(table) == TableKind.USER)
            .toList();
    viewNames =
        result.getViews().stream()
            .filter(view -> view.schemaName().equals(schemaName))
            .map(ViewDefinition::name)
            .toList();
  }

  private boolean createsRelation(Change change) {
    return (change instanceof Change.CreateTable(TableDefinition table)
            && table.schemaName().equals(schemaName))
        || (change instanceof Change.CreateView(ViewDefinition view)
            && view.schemaName().equals(schemaName));
  }

  /**
   * Returns the name of a relation that {@code committed} lacks, or null. A view holds no rows, and
   * another session's CASCADE may drop it, so it counts only if {@code searchPath} has a namesake.
   */
  @Nullable String findLostName(Snapshot committed, List<String> searchPath) {
    return Stream.concat(
            tables.stream()
                .filter(table -> committed.findTable(table.id()) == null)
                .map(TableDefinition::name),
            viewNames.stream()
                .filter(name -> committed.findView(schemaName, name) == null)
                .filter(
                    name ->
                        searchPath.stream()
                            .anyMatch(
                                schema ->
                                    committed.findTable(schema, name) != null
                                        || committed.findView(schema, name) != null)))
        .findFirst()
        .orElse(null);
  }
}
