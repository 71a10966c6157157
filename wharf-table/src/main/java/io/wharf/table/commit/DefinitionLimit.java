package io.wharf.table.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import io.wharf.schema.Field;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import io.wharf.type.Value;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the definitions of tables, views and roles, the privileges and the comments. Every
 * coordinator holds them all, and copies them to write or read a checkpoint.
 *
 * <p>Invariant: only new commits are checked, never the log's replay, and a commit that does not
 * enlarge the catalog passes however large that is.
 */
public final class DefinitionLimit {
  private static final long LIMIT_BYTES = HeapShare.DEFINITIONS.getBytes() / 2;

  /** Such changes have twice the limit, so that large definitions cannot block ordinary ones. */
  private static final int MAX_ORDINARY_CHANGE_BYTES = 64 << 10;

  private static final int ENTRY_BYTES = 16;

  /**
   * A dropped table's name and schema stay in memory with its history, beyond this limit's reach.
   */
  private static final int MAX_NAME_LENGTH = 1024;

  /** Each change of access has several objects, before and after it is encoded. */
  private static final int ACCESS_CHANGE_BYTES = 128;

  private DefinitionLimit() {}

  /** Throws 54000 before a statement plans {@code count} changes, if no transaction holds them. */
  public static void requireChangeCount(long count) {
    requireAtMost("the statement", count * ENTRY_BYTES * 2, LIMIT_BYTES);
  }

  /** Throws 54000 if the definitions in one transaction's {@code changes} are too large. */
  static void requireTransactionFits(List<Change> earlierChanges, List<Change> changes) {
    changes.forEach(DefinitionLimit::requireShortName);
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

  private static void requireShortName(Change change) {
    String name =
        switch (change) {
          case Change.CreateSchema create -> create.schemaName();
          case Change.CreateTable create -> create.definition().name();
          case Change.AlterTable alter -> alter.definition().name();
          default -> "";
        };
    if (name.length() > MAX_NAME_LENGTH) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the name of a table or schema has %d characters, and the limit is %d",
          name.length(),
          MAX_NAME_LENGTH);
    }
  }

  private static void requireAtMost(String holder, long byteCount, long limitBytes) {
    if (byteCount > limitBytes) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%s would have %d bytes of table, view and role definitions, privileges and comments, and the coordinator's heap allows %d",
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
        + measureTexts(snapshot.getSchemaNames())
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
      case Change.CreateSchema create -> measureTexts(List.of(create.schemaName()));
      case Change.SetComment comment ->
          measureObject(comment.object()) + comment.columnKey().length() + comment.text().length();
      case Change.SetOwner set -> measureObject(set.object()) + set.ownerName().length();
      case Change.Grant grant -> measureObject(grant.object()) + measureTexts(grant.granteeNames());
      case Change.SetRowSecurity set ->
          set.next().policies().stream().mapToLong(DefinitionLimit::measurePolicy).sum();
      case Change.PutRole(Role role) ->
          measureTexts(List.of(role.name(), Objects.toString(role.verifier(), "")))
              + measureTexts(role.groupNames())
              + measureTexts(role.adminNames())
              + measureEntries(role.settings());
      default -> 0;
    };
  }

  private static long measureObject(Securable object) {
    return (long) ACCESS_CHANGE_BYTES + object.schemaName().length() + object.name().length();
  }

  private static long measurePolicy(RowPolicy policy) {
    return policy.name().length()
        + measureTexts(policy.roleNames())
        + policy.streamConditions().mapToLong(condition -> measureView(condition.text())).sum();
  }

  private static long measureTable(TableDefinition table) {
    long byteCount =
        measureTexts(List.of(table.schemaName(), table.name()))
            + measureEntries(table.properties());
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
    return measureTexts(List.of(view.schemaName(), view.name(), view.queryText()))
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
