package io.wharf.table.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import io.wharf.type.Value;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the definitions of tables, views and roles, and the comments. Every coordinator holds them
 * all, and copies them to write or read a checkpoint.
 *
 * <p>Invariant: only new commits are checked, never the log's replay, and a commit that does not
 * enlarge the catalog passes however large that is.
 */
final class DefinitionLimit {
  private static final long LIMIT_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 32, 128L << 20);

  /** Such changes have twice the limit, so that large definitions cannot block ordinary ones. */
  private static final int MAX_ORDINARY_CHANGE_BYTES = 64 << 10;

  private static final int ENTRY_BYTES = 16;

  private DefinitionLimit() {}

  /** Throws 54000 if the definitions in one transaction's {@code changes} are too large. */
  static void requireTransactionFits(List<Change> earlierChanges, List<Change> changes) {
    long addedBytes = measureChanges(changes);
    if (addedBytes > 0) {
      requireAtMost("the transaction", addedBytes + measureChanges(earlierChanges), LIMIT_BYTES);
    }
  }

  /** Throws 54000 if {@code changes} enlarge the definitions of {@code base} beyond the limit. */
  static void requireCatalogFits(Snapshot base, List<Change> changes) {
    long changedBytes = measureChanges(changes);
    long limitBytes = changedBytes <= MAX_ORDINARY_CHANGE_BYTES ? 2 * LIMIT_BYTES : LIMIT_BYTES;
    long baseBytes = changedBytes == 0 ? 0 : measureCatalog(base);
    if (baseBytes + changedBytes > limitBytes) {
      long newBytes = measureCatalog(base.overlay(changes));
      if (newBytes > baseBytes) {
        requireAtMost("the warehouse", newBytes, limitBytes);
      }
    }
  }

  private static void requireAtMost(String holder, long byteCount, long limitBytes) {
    if (byteCount > limitBytes) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%s would have %d bytes of table, view and role definitions and comments, and the coordinator's heap allows %d",
          holder,
          byteCount,
          limitBytes);
    }
  }

  private static long measureCatalog(Snapshot snapshot) {
    return snapshot.getViews().stream().mapToLong(DefinitionLimit::measureView).sum()
        + snapshot.getTables().stream()
            .map(TableState::getDefinition)
            .mapToLong(DefinitionLimit::measureTable)
            .sum()
        + measureChanges(snapshot.getAccess().describeAsChanges());
  }

  private static long measureChanges(List<? extends Change> changes) {
    return changes.stream().mapToLong(DefinitionLimit::measureChange).sum();
  }

  private static long measureChange(Change change) {
    return switch (change) {
      case Change.CreateTable create -> measureTable(create.definition());
      case Change.AlterTable alter -> measureTable(alter.definition());
      case Change.CreateView create -> measureView(create.definition());
      case Change.ReplaceView replace -> measureView(replace.definition());
      case Change.SetComment comment -> comment.text().length();
      case Change.SetRowSecurity set ->
          set.next().policies().stream()
              .flatMap(RowPolicy::streamConditions)
              .mapToLong(condition -> condition.text().queryText().length())
              .sum();
      case Change.PutRole(Role role) ->
          measureTexts(List.of(role.name(), Objects.toString(role.verifier(), "")))
              + measureEntries(role.settings());
      default -> 0;
    };
  }

  private static long measureTable(TableDefinition table) {
    long byteCount = measureEntries(table.properties());
    for (Field field : table.fields()) {
      byteCount +=
          (1L + field.nestedIds().size()) * ENTRY_BYTES
              + field.name().length()
              + Objects.toString(field.defaultExpression(), "").length()
              + (field.initialDefault() instanceof Value.BytesValue(byte[] bytes)
                  ? bytes.length
                  : 0);
    }
    return byteCount;
  }

  private static long measureView(ViewDefinition view) {
    List<ViewDefinition.Source> sources = Objects.requireNonNullElse(view.sources(), List.of());
    return view.queryText().length()
        + measureTexts(view.columnNames())
        + sources.stream().mapToLong(source -> measureTexts(source.columnNames())).sum();
  }

  private static long measureEntries(Map<String, String> entries) {
    return measureTexts(entries.keySet()) + measureTexts(entries.values());
  }

  private static long measureTexts(Collection<String> texts) {
    return texts.stream().mapToLong(text -> (long) ENTRY_BYTES + text.length()).sum();
  }
}
