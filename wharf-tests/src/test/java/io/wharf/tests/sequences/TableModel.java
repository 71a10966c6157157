package io.wharf.tests.sequences;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a user expects of one table, under whatever name. Compared by identity. */
final class TableModel {
  /** The state that TRUNCATE clears, and that RESTORE takes from a version. */
  static final class Contents {
    final List<Row> rows = new ArrayList<>();

    /** Ids of {@link #rows} that a documented limit lets the table lack. The next read decides. */
    final Set<Long> optionalIds = new HashSet<>();

    /** Ids that ADD FILES must not add: this table, or one that it copied, has had them. */
    final Set<Long> formerIds = new HashSet<>();

    /** Ids that ADD FILES may omit: this table, or one that it replaced, may have had them. */
    final Set<Long> skippableIds = new HashSet<>();

    /** Paths for which ADD FILES must be repeatable. */
    final Set<String> adoptedPaths = new HashSet<>();

    Contents createCopy() {
      Contents copy = new Contents();
      copy.rows.addAll(rows);
      copy.optionalIds.addAll(optionalIds);
      copy.formerIds.addAll(formerIds);
      copy.skippableIds.addAll(skippableIds);
      copy.adoptedPaths.addAll(adoptedPaths);
      return copy;
    }
  }

  /** Customers that no version of the table may show. */
  final Set<Long> erasedKeys = new HashSet<>();

  /** Customers that the table may omit: {@link #erasedKeys}, and those of tables it replaced. */
  final Set<Long> erasableKeys = new HashSet<>();

  /** The {@link #erasedKeys} that another session has added during the open transaction block. */
  final Set<Long> concurrentlyErasedKeys = new HashSet<>();

  Contents contents = new Contents();
  boolean hasEraseKey;

  /** Whether the table must be a member of the erase domain. */
  boolean isMember;

  boolean mayBeMember;

  /** Null unless the table was created LIKE another. */
  @Nullable TableModel likeSource;

  /** Appends {@code rows} like INSERT, and returns whether the table certainly got one. */
  boolean appendRows(List<Row> rows, Set<Long> optionalIds) {
    List<Row> accepted = rows.stream().filter(row -> !erasedKeys.contains(row.customer())).toList();
    boolean hasAppended = false;
    for (Row row : accepted) {
      contents.rows.add(row);
      if (optionalIds.contains(row.id()) || erasableKeys.contains(row.customer())) {
        contents.optionalIds.add(row.id());
      } else {
        contents.formerIds.add(row.id());
        hasAppended = true;
      }
    }
    accepted.forEach(row -> contents.skippableIds.add(row.id()));
    return hasAppended;
  }

  /** A row that was deleted from {@code source} must not return to its copy through ADD FILES. */
  void copyRows(TableModel source, Predicate<Row> filter) {
    if (appendRows(
        source.contents.rows.stream().filter(filter).toList(), source.contents.optionalIds)) {
      contents.formerIds.addAll(source.contents.formerIds);
    }
  }

  /** The file invariant: ADD FILES adds exactly the rows that the table has not had. */
  void adoptFile(String path, List<Row> rows) {
    Set<Row> presentRows = Set.copyOf(contents.rows);
    appendRows(
        rows.stream()
            .filter(row -> !contents.formerIds.contains(row.id()) && !presentRows.contains(row))
            .toList(),
        contents.skippableIds);
    contents.adoptedPaths.add(path);
  }

  void eraseKeys(Set<Long> keys) {
    erasedKeys.addAll(keys);
    erasableKeys.addAll(keys);
    contents.rows.removeIf(row -> erasedKeys.contains(row.customer()));
  }

  void copyErasures(TableModel source) {
    eraseKeys(source.erasedKeys);
    erasableKeys.addAll(source.erasableKeys);
  }

  void restoreContents(Contents version) {
    contents = version.createCopy();
    eraseKeys(Set.of());
  }

  /** Throws a {@link Violation} unless the table may have {@code actual}, which it then has. */
  void checkRows(String description, List<Row> actual) {
    List<Row> missing = new ArrayList<>(contents.rows);
    for (Row row : actual) {
      if (!missing.remove(row)) {
        Violation.Kind kind =
            erasedKeys.contains(row.customer())
                ? Violation.Kind.ERASED_KEY
                : contents.rows.contains(row)
                    ? Violation.Kind.DOUBLED_ROW
                    : Violation.Kind.UNEXPECTED_ROW;
        throw new Violation(
            kind, "%s returns %s, expected %s".formatted(description, actual, contents.rows));
      }
    }
    missing.removeIf(
        row -> contents.optionalIds.contains(row.id()) || erasableKeys.contains(row.customer()));
    if (!missing.isEmpty()) {
      throw new Violation(
          Violation.Kind.MISSING_ROW,
          "%s returns %s, without %s".formatted(description, actual, missing));
    }
    contents.rows.clear();
    contents.rows.addAll(actual);
    contents.optionalIds.clear();
    actual.forEach(row -> contents.formerIds.add(row.id()));
  }
}
