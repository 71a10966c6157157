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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;

/**
 * Bounds the definitions of tables, views and roles, the privileges and the comments. Every
 * coordinator holds them all, and copies them to write or read a checkpoint.
 *
 * <p>Invariant: only new commits are checked, never the log's replay, and a commit that does not
 * enlarge the catalog passes however large that is. Temporary objects, which any user may create,
 * have a separate limit. An instance belongs to one {@link Committer}.
 */
public final class DefinitionLimit {
  private static final long LIMIT_BYTES = HeapShare.DEFINITIONS.getBytes() / 2;

  /** Such changes have twice the limit, so that large definitions cannot block ordinary ones. */
  private static final int MAX_ORDINARY_CHANGE_BYTES = 64 << 10;

  private static final long TEMPORARY_LIMIT_BYTES = HeapShare.TEMPORARY_DEFINITIONS.getBytes();

  /** A session that holds more leaves the last quarter of the temporary limit to the others. */
  private static final long MAX_SMALL_SESSION_BYTES = TEMPORARY_LIMIT_BYTES / 64;

  private static final long LARGE_SESSIONS_LIMIT_BYTES = TEMPORARY_LIMIT_BYTES / 4 * 3;

  /** The key of all permanent objects among the temporary schemas. */
  private static final String PERMANENT_SCOPE = "";

  private static final int ENTRY_BYTES = 16;

  /** The heap of a field, and of a table without its fields, apart from their texts. */
  private static final int FIELD_BYTES = 112;

  private static final int TABLE_BYTES = 384;

  /** A dropped table's name and schema stay in memory with its history. */
  private static final int MAX_NAME_LENGTH = 1024;

  /** Each change of access has several objects, before and after it is encoded. */
  private static final int ACCESS_CHANGE_BYTES = 128;

  /** The definitions may grow by this much before a limit needs their measurement again. */
  private long spareBytes;

  /** The entry that {@link #spareBytes} accounts for. */
  private long lastSequence = -1;

  DefinitionLimit() {}

  /**
   * Precedes the statements of the entry after {@code base}. An entry that {@code address} has not
   * written may have added definitions.
   */
  void beginEntry(Snapshot base, String address) {
    if (base.getSequence() != lastSequence || !base.getCommitter().equals(address)) {
      spareBytes = 0;
    }
    lastSequence = base.getSequence() + 1;
  }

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
  void requireCatalogFits(Snapshot base, List<Change> changes) {
    long changedBytes = measureChanges(changes);
    if (changedBytes > Math.max(0, spareBytes)) {
      Map<String, Long> baseBytes = measureCatalog(base);
      spareBytes =
          Math.min(
              LIMIT_BYTES - baseBytes.getOrDefault(PERMANENT_SCOPE, 0L),
              LARGE_SESSIONS_LIMIT_BYTES - sumTemporaryBytes(baseBytes));
      if (changedBytes > spareBytes) {
        requireGrowthFits(baseBytes, measureCatalog(base.overlay(changes)), changedBytes);
      }
    }
    spareBytes -= changedBytes;
  }

  private static void requireGrowthFits(
      Map<String, Long> baseBytes, Map<String, Long> newBytes, long changedBytes) {
    long temporaryBytes = sumTemporaryBytes(newBytes);
    newBytes.forEach(
        (scope, byteCount) -> {
          if (byteCount <= baseBytes.getOrDefault(scope, 0L)) {
            return;
          }
          if (scope.equals(PERMANENT_SCOPE)) {
            requireAtMost(
                "the warehouse",
                byteCount,
                changedBytes <= MAX_ORDINARY_CHANGE_BYTES ? 2 * LIMIT_BYTES : LIMIT_BYTES);
          } else {
            requireAtMost(
                "the temporary schemas of all sessions",
                temporaryBytes,
                byteCount <= MAX_SMALL_SESSION_BYTES
                    ? TEMPORARY_LIMIT_BYTES
                    : LARGE_SESSIONS_LIMIT_BYTES);
          }
        });
  }

  private static long sumTemporaryBytes(Map<String, Long> bytesByScope) {
    return bytesByScope.values().stream().mapToLong(Long::longValue).sum()
        - bytesByScope.getOrDefault(PERMANENT_SCOPE, 0L);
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

  /** Returns the bytes of each temporary schema, and of {@link #PERMANENT_SCOPE}. */
  private static Map<String, Long> measureCatalog(Snapshot snapshot) {
    Map<String, Long> bytesByScope = new HashMap<>();
    ObjLongConsumer<String> counter =
        (schemaName, byteCount) ->
            bytesByScope.merge(
                TableDefinition.isTemporarySchema(schemaName) ? schemaName : PERMANENT_SCOPE,
                byteCount,
                Long::sum);
    snapshot.getViews().forEach(view -> counter.accept(view.schemaName(), measureView(view)));
    for (TableState table : snapshot.getTables()) {
      counter.accept(table.getDefinition().schemaName(), measureTable(table.getDefinition()));
    }
    counter.accept(PERMANENT_SCOPE, measureTexts(snapshot.getSchemaNames()));
    for (Change.AccessChange change : snapshot.getAccess().describeAsChanges()) {
      counter.accept(getSchemaName(change, snapshot), measureChange(change));
    }
    return bytesByScope;
  }

  /** Returns the schema of the object of {@code change}, or "" if it has none. */
  private static String getSchemaName(Change.AccessChange change, Snapshot snapshot) {
    Securable object =
        switch (change) {
          case Change.SetComment comment -> comment.object();
          case Change.SetOwner set -> set.object();
          case Change.Grant grant -> grant.object();
          case Change.SetRowSecurity set -> Securable.ofTable(set.tableId());
          case Change.PutRole _, Change.DropRole _ -> Securable.DATABASE;
        };
    TableState table = snapshot.findTable(object.tableId());
    return table == null ? object.schemaName() : table.getDefinition().schemaName();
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
        TABLE_BYTES
            + measureTexts(List.of(table.schemaName(), table.name()))
            + measureEntries(table.properties());
    for (Field field : table.fields()) {
      byteCount +=
          (1L + field.nestedIds().size()) * FIELD_BYTES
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
