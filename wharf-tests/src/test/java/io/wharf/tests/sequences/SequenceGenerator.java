package io.wharf.tests.sequences;

import io.wharf.tests.differential.Choices;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses operations on a few names and customers, so that they collide. Each seed omits a random
 * subset of the operations, which makes long chains of the others likely.
 */
final class SequenceGenerator {
  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final int CUSTOMER_COUNT = 5;

  private final Choices choices;
  private final WarehouseModel model;
  private final List<Runnable> writes = new ArrayList<>();
  private final List<Runnable> operations = new ArrayList<>();
  private final List<String> lines = new ArrayList<>();

  /** The tables that exist if all of {@link #lines} succeed. */
  private final Set<String> tableNames = new TreeSet<>();

  private int remainingOperationCount;
  private int nextNumber;

  SequenceGenerator(long seed, WarehouseModel model) {
    this.model = model;
    choices = new Choices(seed);
    remainingOperationCount = 6 + choices.nextInt(10);
    writes.add(this::addFileLoad);
    writes.add(this::addErasure);
    registerChoice(writes, 2, this::addFileLoad);
    registerChoice(writes, 2, this::addErasure);
    registerChoice(writes, 3, () -> addCreation(pickVacantName(), pickTable()));
    registerChoice(writes, 3, () -> addRename(pickTable(), pickVacantName()));
    registerChoice(writes, 2, () -> addDrop(pickTable()));
    registerChoice(writes, 2, () -> addLateInsert(pickTable()));
    registerChoice(writes, 2, () -> addRowCopy(pickTable(), pickTable()));
    registerChoice(writes, 1, () -> addRepetition(pickTable(), pickTable()));
    registerChoice(writes, 1, () -> lines.add("DELETE FROM " + pickTable() + generateFilter(70)));
    registerChoice(writes, 1, () -> lines.add("TRUNCATE " + pickTable()));
    registerChoice(writes, 3, () -> addVersionStatement("RESTORE TABLE ", " TO"));
    if (choices.nextChance(40)) {
      writes.addAll(
          Collections.nCopies(
              4,
              () ->
                  lines.add(
                      "ALTER TABLE "
                          + pickTable()
                          + " SET (erase_key = 'customer', erase_domain = '#')")));
      writes.addAll(
          Collections.nCopies(
              4,
              () ->
                  lines.add(
                      "ERASE FROM DOMAIN # WHERE VALUE = " + choices.nextInt(CUSTOMER_COUNT - 1))));
      registerChoice(
          writes, 2, () -> lines.add("ALTER ERASE DOMAIN # ADD ERASURES FROM " + pickTable()));
    }
    operations.addAll(writes);
    registerChoice(operations, 5, this::addSwap);
    registerChoice(operations, 4, this::addTransaction);
    registerChoice(operations, 1, this::addNameExchange);
    registerChoice(operations, 2, this::addLoadRace);
    registerChoice(operations, 2, this::addErasureRace);
    registerChoice(operations, 2, () -> lines.add("rebuild " + pickTable()));
    registerChoice(operations, 2, () -> lines.add("dbt " + pickTable() + " from " + pickTable()));
    registerChoice(operations, 3, () -> addVersionStatement("SELECT * FROM ", " FOR"));
    registerChoice(operations, 2, () -> addLoad(pickTable(), addNewFile()));
    registerChoice(operations, 2, () -> addLoad(pickTable(), addExport(pickTable())));
    registerChoice(operations, 2, this::addFileCopy);
    registerChoice(operations, 1, this::addMaintenance);
  }

  private void registerChoice(List<Runnable> target, int weight, Runnable choice) {
    if (choices.nextChance(70)) {
      target.addAll(Collections.nCopies(weight, choice));
    }
  }

  /** Returns the lines of the next operation on the model's state, or none at the end. */
  List<String> generateLines() {
    lines.clear();
    tableNames.clear();
    tableNames.addAll(model.tables.keySet());
    if (model.files.isEmpty()) {
      addEmptyTable("a", 90);
      addLoad("a", addNewFile());
      lines.add("label @" + nextNumber++);
    } else if (remainingOperationCount > 0) {
      if (choices.nextChance(40)) {
        lines.add("label @" + nextNumber++);
      }
      choices.pickElement(operations).run();
    } else if (remainingOperationCount == 0) {
      addFinalProbes();
    }
    remainingOperationCount--;
    return List.copyOf(lines);
  }

  /** Tries to expose a table that has lost its record of erasures or files. */
  private void addFinalProbes() {
    for (String name : tableNames) {
      addAdoption(name, pickName(model.files.keySet()));
    }
    addVersionStatement("SELECT * FROM ", " FOR");
    if (!model.namesWithErasures.isEmpty()) {
      String name = pickName(NAMES.stream().filter(model.namesWithErasures::contains).toList());
      if (tableNames.contains(name)) {
        addDrop(name);
      }
      addEmptyTable(name, 50);
      tableNames.stream().filter(model.namesWithErasures::contains).forEach(this::addLateInsert);
    }
  }

  private void addTransaction() {
    for (int count = 2 + choices.nextInt(4); count > 0; count--) {
      choices.pickElement(writes).run();
    }
    encloseInTransaction(0);
  }

  /** Loads one new file into one table from both sessions. */
  private void addLoadRace() {
    String name = pickTable();
    String path = addNewFile();
    lines.add("BEGIN");
    addLoad(name, path);
    addLoad(name, path);
    lines.add(Command.CONCURRENT_PREFIX + lines.removeLast());
    lines.add("COMMIT");
  }

  /** Erases a key from a table that an open transaction replaces. */
  private void addErasureRace() {
    String name = pickTable();
    String other = pickVacantName();
    addCreation(other, name);
    lines.add("BEGIN");
    addDrop(name);
    addRename(other, name);
    lines.add(Command.CONCURRENT_PREFIX + generateErasure(name));
    lines.add("COMMIT");
  }

  /** Replaces a table with a copy, in any order and with any transaction boundary. */
  private void addSwap() {
    String name = pickTable();
    String other = pickVacantName();
    if (choices.nextChance(30)) {
      addRename(name, other);
      addFilledCopy(name, other);
      if (choices.nextChance(50)) {
        addDrop(other);
      }
    } else {
      addFilledCopy(other, name);
      if (choices.nextChance(50)) {
        addDrop(name);
      } else {
        addRename(name, pickVacantName());
      }
      addOptionalWrite();
      if (choices.nextChance(90)) {
        addRename(other, name);
      }
    }
    addOptionalWrite();
    if (choices.nextChance(80)) {
      int firstIndex =
          IntStream.range(0, lines.size())
                  .filter(index -> lines.get(index).contains(" TO '"))
                  .max()
                  .orElse(-1)
              + 1;
      encloseInTransaction(
          firstIndex + (choices.nextChance(50) ? 0 : choices.nextInt(lines.size() - firstIndex)));
    }
  }

  private void addFilledCopy(String name, String source) {
    addCreation(name, source);
    if (!lines.getLast().contains("SELECT")) {
      switch (choices.nextInt(6)) {
        case 0 -> addLoad(name, addExport(source));
        case 1 -> addLoad(name, pickName(model.files.keySet()));
        default -> addRowCopy(name, source);
      }
    }
    addOptionalWrite();
    if (choices.nextChance(35)) {
      addRepetition(name, source);
      addOptionalWrite();
    }
  }

  private void addNameExchange() {
    String first = pickTable();
    String temporary = pickVacantName();
    String second = pickName(tableNames.stream().filter(name -> !name.equals(first)).toList());
    addRename(first, temporary);
    addRename(second, first);
    addOptionalWrite();
    addRename(temporary, second);
    encloseInTransaction(0);
  }

  private void addOptionalWrite() {
    if (choices.nextChance(15)) {
      choices.pickElement(writes).run();
    }
  }

  private void encloseInTransaction(int firstIndex) {
    if (choices.nextChance(25)) {
      int start = lines.size();
      lines.add("SAVEPOINT p");
      choices.pickElement(writes).run();
      addOptionalWrite();
      lines.add("ROLLBACK TO p");
      moveLastLines(start, firstIndex);
    }
    if (choices.nextChance(25)) {
      int start = lines.size();
      tableNames.clear();
      tableNames.addAll(model.tables.keySet());
      choices.pickElement(writes).run();
      lines.subList(start, lines.size()).replaceAll(line -> Command.CONCURRENT_PREFIX + line);
      moveLastLines(start, firstIndex + 1);
    }
    lines.add(firstIndex, "BEGIN");
    lines.add(choices.nextChance(93) ? "COMMIT" : "ROLLBACK");
  }

  /** Moves the lines from {@code start} on to a random index of at least {@code minIndex}. */
  private void moveLastLines(int start, int minIndex) {
    int index = minIndex + choices.nextInt(start - minIndex + 1);
    Collections.rotate(lines.subList(index, lines.size()), lines.size() - start);
  }

  private void addCreation(String name, String source) {
    switch (tableNames.isEmpty() ? 0 : choices.nextInt(6)) {
      case 0 -> addEmptyTable(name, 60);
      case 1 ->
          lines.add("CREATE TABLE %s (LIKE %s) %s".formatted(name, source, generateOptions(50)));
      case 2, 3 ->
          lines.add(
              "CREATE TABLE %s (LIKE %s INCLUDING ALL) %s"
                  .formatted(name, source, generateOptions(0)));
      default ->
          lines.add(
              "CREATE TABLE %s %s AS SELECT * FROM %s%s"
                  .formatted(name, generateOptions(60), source, generateFilter(20)));
    }
    tableNames.add(name);
  }

  private void addEmptyTable(String name, int eraseKeyPercent) {
    lines.add(
        "CREATE TABLE %s (id bigint, customer bigint) %s"
            .formatted(name, generateOptions(eraseKeyPercent)));
    tableNames.add(name);
  }

  /** Background compaction would make the outcomes of a seed depend on timing. */
  private String generateOptions(int eraseKeyPercent) {
    return "WITH (%sauto_compaction = false)"
        .formatted(choices.generateOptional(eraseKeyPercent, () -> "erase_key = 'customer', "));
  }

  private void addRename(String source, String name) {
    lines.add("ALTER TABLE " + source + " RENAME TO " + name);
    tableNames.remove(source);
    tableNames.add(name);
  }

  private void addDrop(String name) {
    lines.add("DROP TABLE " + name);
    tableNames.remove(name);
  }

  private void addErasure() {
    lines.add(generateErasure(pickTable()));
  }

  private String generateErasure(String name) {
    return "ERASE FROM " + name + " WHERE customer = " + choices.nextInt(CUSTOMER_COUNT - 2);
  }

  private void addRepetition(String name, String source) {
    if (choices.nextChance(40)) {
      lines.add("ALTER TABLE " + name + " SET (erase_key = 'customer')");
    }
    lines.add("ERASE FROM " + name + " LIKE " + source);
  }

  private void addLateInsert(String name) {
    lines.add(
        "INSERT INTO "
            + name
            + " VALUES "
            + generateRows(IntStream.range(0, CUSTOMER_COUNT - 1).boxed().toList()));
  }

  private void addRowCopy(String name, String source) {
    lines.add("INSERT INTO " + name + " SELECT * FROM " + source + generateFilter(20));
  }

  private void addVersionStatement(String prefix, String preposition) {
    String label = pickName(model.versions.keySet());
    String name = pickName(new TreeSet<>(model.versions.get(label).tables().keySet()));
    lines.add(prefix + name + preposition + " VERSION AS OF " + label);
  }

  private void addFileLoad() {
    addLoad(pickTable(), pickName(model.files.keySet()));
  }

  private void addLoad(String name, String path) {
    if (choices.nextChance(75)) {
      addAdoption(name, path);
    } else {
      lines.add("COPY %s FROM '$/%s' (FORMAT parquet)".formatted(name, pickFileOrDirectory(path)));
    }
  }

  private void addAdoption(String name, String path) {
    lines.add("ALTER TABLE %s ADD FILES '$/%s'".formatted(name, pickFileOrDirectory(path)));
  }

  private String pickFileOrDirectory(String path) {
    return choices.nextChance(70)
        ? path
        : choices.pickText(path.substring(0, path.indexOf('/') + 1), "");
  }

  private String addNewFile() {
    String path = generatePath();
    lines.add(
        "write "
            + path
            + " "
            + generateRows(choices.generateList(3, () -> choices.nextInt(CUSTOMER_COUNT))));
    return path;
  }

  private String addExport(String name) {
    String path = generatePath();
    lines.add("COPY %s TO '$/%s' (FORMAT parquet)".formatted(name, path));
    return path;
  }

  private void addFileCopy() {
    String path = generatePath();
    lines.add(choices.pickText("copy ", "move ") + pickName(model.files.keySet()) + " " + path);
    if (choices.nextChance(50)) {
      addLoad(pickTable(), path);
    }
  }

  private void addMaintenance() {
    String name = pickTable();
    switch (choices.nextInt(10)) {
      case 0, 5, 6 -> lines.add("restart" + choices.generateOptional(75, () -> " from checkpoint"));
      case 1 -> lines.add("VACUUM RETAIN '0 seconds'");
      case 2, 3, 4 -> lines.addAll(List.of("OPTIMIZE " + name + " PURGE", "VACUUM " + name));
      default -> lines.add("OPTIMIZE " + name);
    }
  }

  /** No path is used twice, because a path with new content is a documented limit. */
  private String generatePath() {
    return choices.pickElement(InputFiles.SUBDIRECTORIES) + nextNumber++ + ".parquet";
  }

  private String generateRows(List<Integer> customers) {
    return customers.stream()
        .map(customer -> new Row(nextNumber++, customer).toString())
        .collect(Collectors.joining(", "));
  }

  private String generateFilter(int percent) {
    return choices.generateOptional(percent, () -> " WHERE id % 2 = " + choices.nextInt(2));
  }

  private String pickTable() {
    return pickName(tableNames);
  }

  private String pickVacantName() {
    return pickName(NAMES.stream().filter(name -> !tableNames.contains(name)).toList());
  }

  /** Returns any table name if there are no {@code candidates}. */
  private String pickName(Collection<String> candidates) {
    return choices.pickElement(candidates.isEmpty() ? NAMES : List.copyOf(candidates));
  }
}
