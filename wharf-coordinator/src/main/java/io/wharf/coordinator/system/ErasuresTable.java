package io.wharf.coordinator.system;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.adopt.LinkHistory;
import io.wharf.coordinator.system.SystemTable.Column;
import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.rpc.NodeAddress;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.ErasureRequestsView;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ResidualCopy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code system.erasures} has the batches of ERASE statements, and {@code system.residual_copies}
 * what may still hold their rows.
 */
public final class ErasuresTable {
  /**
   * A batch as the console shows it.
   *
   * @param schemaName null if the table was dropped, like {@code deadlineMillis}
   * @param purgeMillis null until nothing holds the rows
   * @param awaitedStep what the next state needs; empty if nothing holds the rows
   */
  public record Summary(
      @Nullable String schemaName,
      String tableName,
      long keyCount,
      String state,
      long firstMillis,
      @Nullable Long deadlineMillis,
      @Nullable Long purgeMillis,
      String awaitedStep) {}

  /** {@code table} is null if it was dropped. */
  private record Row(
      long tableId, ErasureBatch batch, @Nullable TableDefinition table, boolean isComplete) {
    @Nullable String getSchemaName() {
      return table == null ? null : table.schemaName();
    }

    String getTableName() {
      return table == null ? batch.tableName() : table.name();
    }

    String formatState() {
      return hasResidualCopies() ? "residual" : batch.state().name().toLowerCase(Locale.ROOT);
    }

    @Nullable Long findDeadlineMillis() {
      return table == null ? null : batch.getDeadlineMillis(table);
    }

    @Nullable Long findPurgeMillis() {
      return isComplete ? batch.stateMillis() : null;
    }

    boolean hasResidualCopies() {
      return batch.state() == ErasureBatch.State.PURGED && !isComplete;
    }
  }

  /** {@code owner} is the last PURGED batch of the copy's table. */
  private record CopyRow(Row owner, ResidualCopy copy) {
    String formatLocation() {
      return switch (copy.kind()) {
        case ADOPTED_FILE -> copy.location();
        case DROPPED_TABLE -> copy.parseDroppedTableName();
        case LOCAL_DIRECTORY ->
            LocalDirectoryId.parseObjectName(copy.location()).address().toString();
      };
    }
  }

  private record RangeRow(Row row, long lastSequence) {}

  private ErasuresTable() {}

  /**
   * Returns the batches that {@code user} may see: the incomplete ones by age, then the latest
   * purges.
   *
   * @param silentNodes the nodes that a purge must ask, and that do not answer
   */
  public static List<Summary> listSummaries(
      Snapshot snapshot, Authorizer user, List<NodeAddress> silentNodes) {
    return listRows(snapshot, user).stream()
        .sorted(
            Comparator.comparing(Row::isComplete)
                .thenComparingLong(
                    row ->
                        row.isComplete() ? -row.batch().stateMillis() : row.batch().firstMillis()))
        .map(
            row ->
                new Summary(
                    row.getSchemaName(),
                    row.getTableName(),
                    row.batch().keyCount(),
                    row.formatState(),
                    row.batch().firstMillis(),
                    row.findDeadlineMillis(),
                    row.findPurgeMillis(),
                    describeAwaitedStep(snapshot, row, silentNodes)))
        .toList();
  }

  private static String describeAwaitedStep(
      Snapshot snapshot, Row row, List<NodeAddress> silentNodes) {
    return switch (row.batch().state()) {
      case OPEN -> "The rewrite of its files, before the deadline or by OPTIMIZE ... PURGE";
      case CLOSED -> "The end of the rewrite of its files";
      case REWRITTEN -> describeCompletion(snapshot, row, silentNodes);
      case PURGED -> row.isComplete() ? "" : "The removal of the copies in system.residual_copies";
    };
  }

  private static String describeCompletion(
      Snapshot snapshot, Row row, List<NodeAddress> silentNodes) {
    for (Reservation reservation : snapshot.getReservations()) {
      if (reservation.startSequence() < row.batch().purgeSequence()) {
        return "The end of transaction %s, which holds an older reservation"
            .formatted(reservation.ownerId());
      }
    }
    if (!row.batch().isRemovable(snapshot.getWatermark(row.tableId()).snapshotSequence())) {
      return "The expiry of the table's history, or a VACUUM with a shorter RETAIN";
    }
    return silentNodes.isEmpty()
        ? "The deletion of its objects, or the end of an older transaction with uncommitted files"
        : "An answer from "
            + silentNodes.stream().map(NodeAddress::toString).collect(Collectors.joining(", "));
  }

  static SystemTable<?> create() {
    return new SystemTable<Row>(
        "system.erasures",
        session -> listRows(session.getSnapshot(), session.getAccessPolicy()),
        List.of(
            Column.ofText("schema_name", Row::getSchemaName),
            Column.ofText("table_name", Row::getTableName),
            Column.ofBigint("first_sequence", row -> row.batch().originSequence()),
            Column.ofBigint("last_sequence", row -> row.batch().lastSequence()),
            Column.ofBigint("key_count", row -> row.batch().keyCount()),
            Column.ofText("state", Row::formatState),
            Column.ofTimestamp("first_erased_at", row -> row.batch().firstMillis()),
            Column.ofTimestamp("purge_deadline", Row::findDeadlineMillis),
            Column.ofTimestamp("purged_at", Row::findPurgeMillis),
            Column.ofBigint("written_bytes", row -> row.batch().writtenBytes())));
  }

  /** Returns {@link ErasureRequestsView#BATCHES_SOURCE}. */
  static SystemTable<?> createRequestBatches() {
    return new SystemTable<RangeRow>(
        ErasureRequestsView.BATCHES_SOURCE,
        session -> listRanges(session.getSnapshot()),
        List.of(
            Column.ofBigint("table_id", range -> range.row().tableId()),
            Column.ofBigint("first_sequence", range -> range.row().batch().firstSequence()),
            Column.ofBigint("last_sequence", RangeRow::lastSequence),
            Column.ofText("state", range -> range.row().formatState()),
            Column.ofTimestamp("purge_deadline", range -> range.row().findDeadlineMillis()),
            Column.ofTimestamp("purged_at", range -> range.row().findPurgeMillis())));
  }

  /** If one log entry has requests of two batches, they all count as the later one's. */
  private static List<RangeRow> listRanges(Snapshot snapshot) {
    List<RangeRow> ranges = new ArrayList<>();
    Row next = null;
    for (Row row : listAllRows(snapshot).reversed()) {
      long limit =
          next != null && next.tableId() == row.tableId()
              ? next.batch().firstSequence() - 1
              : Long.MAX_VALUE;
      ranges.add(new RangeRow(row, Math.min(row.batch().lastSequence(), limit)));
      next = row;
    }
    return ranges;
  }

  static SystemTable<?> createResidualCopies() {
    return SystemTable.<CopyRow>ofStream(
        "system.residual_copies",
        session -> streamCopyRows(session.getSnapshot(), session.getAccessPolicy()),
        List.of(
            Column.ofText("schema_name", row -> row.owner().getSchemaName()),
            Column.ofText("table_name", row -> row.owner().getTableName()),
            Column.ofText("kind", row -> row.copy().kind().name().toLowerCase(Locale.ROOT)),
            Column.ofText("location", CopyRow::formatLocation)));
  }

  /** A location can hold partition values, so only administrators see it. */
  private static Stream<CopyRow> streamCopyRows(Snapshot snapshot, Authorizer user) {
    Map<Long, Row> ownersByTable = new TreeMap<>();
    if (user.role().isAdministrator()) {
      listRows(snapshot, user).stream()
          .filter(Row::hasResidualCopies)
          .forEachOrdered(row -> ownersByTable.put(row.tableId(), row));
    }
    return ownersByTable.values().stream().flatMap(owner -> streamCopyRows(snapshot, owner));
  }

  private static Stream<CopyRow> streamCopyRows(Snapshot snapshot, Row owner) {
    List<ResidualCopy> copies =
        snapshot.getResidualCopies().collectAwaitedCopies(owner.tableId()).entrySet().stream()
            .filter(copy -> copy.getValue() <= owner.batch().purgeSequence())
            .map(Map.Entry::getKey)
            .toList();
    Set<String> obsoleteLinks =
        LinkHistory.findLinksToLiveFiles(
            snapshot, owner.tableId(), copies.stream().map(ResidualCopy::location).toList());
    return copies.stream()
        .filter(copy -> !obsoleteLinks.contains(copy.location()))
        .map(copy -> new CopyRow(owner, copy));
  }

  private static List<Row> listAllRows(Snapshot snapshot) {
    List<Row> rows = new ArrayList<>();
    snapshot
        .getErasures()
        .forEach(
            (tableId, batches) -> {
              TableState table = snapshot.findTable(tableId);
              long firstCopySequence = snapshot.getResidualCopies().computeFirstSequence(tableId);
              batches.forEach(
                  batch ->
                      rows.add(
                          new Row(
                              tableId,
                              batch,
                              table == null ? null : table.getDefinition(),
                              batch.isComplete(firstCopySequence))));
            });
    return rows;
  }

  private static List<Row> listRows(Snapshot snapshot, Authorizer user) {
    List<Row> rows = listAllRows(snapshot);
    rows.removeIf(
        row ->
            row.table() == null
                ? !user.role().isAdministrator()
                : !user.canAuditErasures(row.table()));
    return rows;
  }
}
