package io.wharf.tests.sequences;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The expected state after the committed transactions, applied serially in commit order. */
final class WarehouseModel {
  record FileModel(List<Row> rows, boolean isExport) {}

  record TableVersion(TableModel table, TableModel.Contents contents, boolean isMember) {}

  /** The tables by name, after {@code erasureCount} ERASE statements. */
  record Version(long sequence, Map<String, TableVersion> tables, int erasureCount) {}

  private record NamedTable(String name, TableModel table) {}

  final NavigableMap<String, TableModel> tables = new TreeMap<>();
  final NavigableMap<String, FileModel> files = new TreeMap<>();
  final NavigableMap<String, Version> versions = new TreeMap<>();
  final List<Command> erasures = new ArrayList<>();

  /** The rows of all files that a committed statement has loaded. */
  final Set<Row> loadedRows = new HashSet<>();

  /** The names that a table with erasures has ever had. */
  final Set<String> namesWithErasures = new HashSet<>();

  /** Whether a VACUUM or a moved file may have made versions unreadable. */
  boolean hasLostHistory;

  final DomainModel domain = new DomainModel();
  private final ErasedNames erasedNames = new ErasedNames();

  /** Returns the names of the live tables that {@code statements} wrote or renamed. */
  Set<String> applyTransaction(List<Command> statements) {
    List<NamedTable> holders = new ArrayList<>();
    tables.forEach((name, table) -> holders.add(new NamedTable(name, table)));
    Set<String> changedNames = new TreeSet<>();
    for (Command statement : statements) {
      applyStatement(statement);
      changedNames.add(statement.getTable());
      if (statement.kind() == Command.Kind.ERASE_DOMAIN
          || statement.kind() == Command.Kind.EXTEND_DOMAIN) {
        changedNames.addAll(tables.keySet());
      } else if (statement.kind() != Command.Kind.DROP) {
        holders.add(new NamedTable(statement.getTable(), getTable(statement.getTable())));
      }
    }
    holders.forEach(holder -> domain.recordName(holder.name(), holder.table()));
    holders.stream()
        .filter(
            holder -> !holder.table().equals(tables.getOrDefault(holder.name(), holder.table())))
        .forEach(holder -> domain.recordReplacement(holder.table()));
    domain.applyCommit(tables);
    erasedNames.applyCommit(tables);
    holders.forEach(this::applyReplacement);
    holders.stream()
        .filter(holder -> !holder.table().erasableKeys.isEmpty())
        .forEach(holder -> namesWithErasures.add(holder.name()));
    changedNames.retainAll(tables.keySet());
    return changedNames;
  }

  /** Applies a statement that commits while another session's transaction block is open. */
  Set<String> applyConcurrentStatement(Command statement) {
    Map<TableModel, Set<Long>> previousKeys = new HashMap<>();
    tables.values().forEach(table -> previousKeys.put(table, Set.copyOf(table.erasedKeys)));
    Set<String> changedNames = applyTransaction(List.of(statement));
    previousKeys.forEach(
        (table, keys) ->
            table.erasedKeys.stream()
                .filter(key -> !keys.contains(key))
                .forEach(table.concurrentlyErasedKeys::add));
    return changedNames;
  }

  void endTransactionBlock() {
    tables.values().forEach(table -> table.concurrentlyErasedKeys.clear());
  }

  /**
   * Records the rows that a table may lack because it took a name in the transaction that freed it.
   */
  private void applyReplacement(NamedTable previous) {
    TableModel successor = tables.get(previous.name());
    if (successor != null) {
      successor.erasableKeys.addAll(previous.table().erasableKeys);
      if (previous.table().equals(successor.likeSource)
          && !successor.contents.skippableIds.isEmpty()) {
        successor.contents.skippableIds.addAll(previous.table().contents.skippableIds);
      }
    }
  }

  private void applyStatement(Command statement) {
    String name = statement.getTable();
    switch (statement.kind()) {
      case CREATE -> createTable(statement);
      case CREATE_AS -> {
        createTable(statement).copyRows(getTable(statement.getSource()), statement::selectsRow);
        domain.inheritMembership(getTable(name), getTable(statement.getSource()));
      }
      case CREATE_LIKE -> {
        TableModel source = getTable(statement.getSource());
        TableModel table = createTable(statement);
        table.likeSource = source;
        domain.inheritMembership(table, source);
        if (statement.getText().contains("INCLUDING ALL")) {
          table.hasEraseKey |= source.hasEraseKey;
          table.copyErasures(source);
          // The copy may be serialized before an overlapping ERASE.
          table.erasedKeys.removeAll(source.concurrentlyErasedKeys);
        }
      }
      case RENAME -> {
        putTable(name, getTable(statement.getSource()));
        tables.remove(statement.getSource());
      }
      case DROP -> tables.remove(name, getTable(name));
      case SET_ERASE_KEY -> getTable(name).hasEraseKey = true;
      case INSERT -> getTable(name).appendRows(statement.getRows(), Set.of());
      case INSERT_SELECT -> {
        getTable(name).copyRows(getTable(statement.getSource()), statement::selectsRow);
        domain.recordInsertion(getTable(name), getTable(statement.getSource()));
      }
      case DELETE -> getTable(name).contents.rows.removeIf(statement::selectsRow);
      case TRUNCATE -> getTable(name).contents = new TableModel.Contents();
      case ADD_FILES, COPY_FROM ->
          listFiles(statement.getPath())
              .forEach(
                  (path, file) -> {
                    loadedRows.addAll(file.rows());
                    if (statement.kind() == Command.Kind.ADD_FILES) {
                      getTable(name).adoptFile(path, file.rows());
                    } else {
                      getTable(name).appendRows(file.rows(), Set.of());
                    }
                  });
      case ERASE -> {
        getTable(name).eraseKeys(Set.of(statement.getKey()));
        erasedNames.recordErasure(statement.getKey(), getTable(name), name);
        erasures.add(statement);
      }
      case ERASE_LIKE -> {
        getTable(name).copyErasures(getTable(statement.getSource()));
        domain.inheritMembership(getTable(name), getTable(statement.getSource()));
        erasedNames.recordRepetition(getTable(statement.getSource()), getTable(name));
        erasures.add(statement);
      }
      case JOIN_DOMAIN -> domain.declareMember(name, getTable(name));
      case EXTEND_DOMAIN -> domain.addErasures(getTable(name), tables.values());
      case ERASE_DOMAIN -> {
        domain.eraseKey(statement.getKey(), tables.values());
        erasures.add(statement);
      }
      case RESTORE -> {
        TableModel past = computePastTable(statement);
        tables.computeIfAbsent(name, _ -> new TableModel()).restoreContents(past.contents);
        getTable(name).copyErasures(getTableVersion(statement).table());
        TableVersion version = getTableVersion(statement);
        TableModel source = new TableModel();
        source.isMember = version.isMember();
        source.mayBeMember = version.table().mayBeMember;
        domain.inheritMembership(getTable(name), source);
      }
      default -> throw new IllegalArgumentException("not a write: " + statement.getText());
    }
  }

  /**
   * The erasure invariant for history: a version shows a key that was erased later only as part of
   * a table that still exists, and only if the ERASE named neither that table nor that name.
   */
  TableModel computePastTable(Command statement) {
    TableVersion version = getTableVersion(statement);
    TableModel past = new TableModel();
    past.restoreContents(version.contents());
    past.copyErasures(version.table());
    boolean isDropped = !tables.containsValue(version.table());
    erasures.stream()
        .skip(versions.get(statement.getVersionLabel()).erasureCount())
        .filter(
            erasure ->
                erasure.kind() == Command.Kind.ERASE || erasure.kind() == Command.Kind.ERASE_DOMAIN)
        .filter(erasure -> isDropped || erasure.getTable().equals(statement.getTable()))
        .forEach(erasure -> past.eraseKeys(Set.of(erasure.getKey())));
    return past;
  }

  private TableVersion getTableVersion(Command statement) {
    Map<String, TableVersion> pastTables = versions.get(statement.getVersionLabel()).tables();
    TableVersion version = pastTables.get(statement.getTable());
    if (version == null || statement.kind() == Command.Kind.RESTORE) {
      // A renamed table keeps its own history.
      version =
          pastTables.values().stream()
              .filter(past -> past.table().equals(tables.get(statement.getTable())))
              .findFirst()
              .orElse(version);
    }
    if (version == null) {
      throw new Violation(
          Violation.Kind.UNEXPECTED_SUCCESS, "the version lacks the table: " + statement.getText());
    }
    return version;
  }

  void labelVersion(String label, long sequence) {
    Map<String, TableVersion> copies = new HashMap<>();
    tables.forEach(
        (name, table) ->
            copies.put(name, new TableVersion(table, table.contents.createCopy(), table.isMember)));
    versions.put(label, new Version(sequence, copies, erasures.size()));
  }

  /** Returns the file {@code path}, or the files below that directory. */
  Map<String, FileModel> listFiles(String path) {
    return files.subMap(path, path + Character.MAX_VALUE);
  }

  TableModel getTable(String name) {
    TableModel table = tables.get(name);
    if (table == null) {
      throw new Violation(Violation.Kind.UNEXPECTED_SUCCESS, "table " + name + " does not exist");
    }
    return table;
  }

  private TableModel createTable(Command statement) {
    TableModel table = new TableModel();
    table.hasEraseKey = statement.getText().contains("erase_key");
    putTable(statement.getTable(), table);
    return table;
  }

  private void putTable(String name, TableModel table) {
    if (tables.putIfAbsent(name, table) != null) {
      throw new Violation(Violation.Kind.UNEXPECTED_SUCCESS, "table " + name + " already exists");
    }
  }
}
