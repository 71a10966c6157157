package io.wharf.bench.history;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * What the statements of one call name and change, by their text. Only the call's thread modifies
 * it, before the call is recorded.
 */
final class Footprint {
  private static final Pattern NAME = Pattern.compile("\\bhistory_[a-z_]+");
  private static final Pattern WRITE = Pattern.compile("\\b(INSERT|UPDATE|DELETE|MERGE|ERASE)\\b");
  private static final Pattern DEFINITION = Pattern.compile("\\b(CREATE|ALTER|DROP|REFRESH)\\b");
  private static final Pattern COLLECTION = Pattern.compile("\\b(VACUUM|PURGE)\\b");

  private final Set<String> names = new HashSet<>();
  private final Set<String> writtenNames = new HashSet<>();
  private final Set<String> redefinedNames = new HashSet<>();

  /** Both are empty unless the workload knows all rows of the call. */
  private final Set<String> usedRows = new HashSet<>();

  private final Set<String> writtenRows = new HashSet<>();

  boolean collectsGarbage;
  boolean rewritesFiles;
  boolean readsPastVersion;

  void addStatement(String sql) {
    Set<String> statementNames =
        new HashSet<>(NAME.matcher(sql).results().map(MatchResult::group).toList());
    if (!Collections.disjoint(statementNames, DomainWorkload.NAMES)) {
      // An erasure changes every member, and depends on which tables are members.
      statementNames.add(DomainWorkload.DOMAIN_NAME);
    }
    names.addAll(statementNames);
    if (DEFINITION.matcher(sql).find()) {
      redefinedNames.addAll(statementNames);
    } else if (WRITE.matcher(sql).find()) {
      writtenNames.addAll(statementNames);
    }
    collectsGarbage |= COLLECTION.matcher(sql).find();
    rewritesFiles |= sql.startsWith("OPTIMIZE");
    readsPastVersion |= sql.contains(" AS OF ");
  }

  /** Declares one of the rows, or groups of rows, to which the call is limited. */
  void addRow(String tableName, long key, boolean isWritten) {
    usedRows.add(tableName + "/" + key);
    if (isWritten) {
      writtenRows.add(tableName + "/" + key);
    }
  }

  boolean changesData() {
    return !writtenNames.isEmpty() || !redefinedNames.isEmpty();
  }

  boolean hasKnownRows() {
    return !usedRows.isEmpty();
  }

  boolean sharesNameWith(Footprint other) {
    return !Collections.disjoint(names, other.names);
  }

  boolean isRedefinedBy(Footprint other) {
    return !Collections.disjoint(names, other.redefinedNames);
  }

  /** Returns whether a concurrent commit of {@code other} may conflict with this call. */
  boolean mayLoseTo(Footprint other) {
    if (isRedefinedBy(other)) {
      return true;
    }
    return (hasKnownRows() && other.hasKnownRows())
        ? !Collections.disjoint(usedRows, other.writtenRows)
        : changesData() && !Collections.disjoint(names, other.writtenNames);
  }
}
