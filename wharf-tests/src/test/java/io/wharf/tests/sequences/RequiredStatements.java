package io.wharf.tests.sequences;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The statements that Wharf has no reason to refuse outside a transaction block. */
record RequiredStatements(WarehouseModel model) {
  boolean isRequired(Command statement) {
    if (statement.kind() == Command.Kind.VACUUM) {
      return statement.getText().contains("RETAIN");
    }
    if (statement.kind() == Command.Kind.ERASE_DOMAIN) {
      return true;
    }
    TableModel table = model.tables.get(statement.getTable());
    if (table == null) {
      return !model.namesWithErasures.contains(statement.getTable())
          && !model.domain.isFormerName(statement.getTable())
          && isRequiredForVacantName(statement);
    }
    return switch (statement.kind()) {
      case INSERT, DELETE, TRUNCATE, COPY_TO, JOIN_DOMAIN -> true;
      case OPTIMIZE -> table.hasEraseKey || !statement.getText().endsWith("PURGE");
      case INSERT_SELECT ->
          model.tables.containsKey(statement.getSource())
              && (table.isMember || !model.getTable(statement.getSource()).mayBeMember);
      case COPY_FROM -> !model.listFiles(statement.getPath()).isEmpty();
      case ADD_FILES -> areUnambiguous(table, model.listFiles(statement.getPath()));
      case ERASE -> !table.mayBeMember && (table.hasEraseKey || !table.erasedKeys.isEmpty());
      case EXTEND_DOMAIN -> table.isMember;
      case DROP -> table.erasableKeys.isEmpty();
      case RESTORE, TIME_TRAVEL -> hasReadableVersion(statement, table::equals);
      default -> false;
    };
  }

  private boolean isRequiredForVacantName(Command statement) {
    return switch (statement.kind()) {
      case CREATE -> true;
      case CREATE_AS, CREATE_LIKE, RENAME -> model.tables.containsKey(statement.getSource());
      case RESTORE, TIME_TRAVEL ->
          model.erasures.isEmpty()
              && hasReadableVersion(statement, past -> !model.tables.containsValue(past));
      default -> false;
    };
  }

  private boolean hasReadableVersion(Command statement, Predicate<TableModel> filter) {
    WarehouseModel.TableVersion version =
        model.versions.get(statement.getVersionLabel()).tables().get(statement.getTable());
    return !model.hasLostHistory && version != null && filter.test(version.table());
  }

  /** Returns whether each file is adopted already, or has rows that cannot be in {@code table}. */
  private boolean areUnambiguous(TableModel table, Map<String, WarehouseModel.FileModel> files) {
    boolean isUnused = table.contents.skippableIds.isEmpty();
    Set<Row> rows = new HashSet<>();
    for (Map.Entry<String, WarehouseModel.FileModel> entry : files.entrySet()) {
      if (table.contents.adoptedPaths.contains(entry.getKey())) {
        continue;
      }
      if (entry.getValue().isExport() && !(isUnused && files.size() == 1)) {
        return false;
      }
      for (Row row : entry.getValue().rows()) {
        if (!rows.add(row)
            || table.erasableKeys.contains(row.customer())
            || (!isUnused && model.loadedRows.contains(row))) {
          return false;
        }
      }
    }
    return !files.isEmpty();
  }
}
