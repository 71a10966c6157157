package io.wharf.schema;

import io.wharf.type.Type;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables of {@link TableKind#HISTORY}. A warehouse has each from its first change on. Their
 * rows hold no literal and no row value, so no erasure concerns them.
 */
public final class HistoryTables {

  /** The id of the login, which a later role of the same name does not have. */
  public static final Field USER_ID = Field.create(1, "user_id", Type.BIGINT, true);

  /** Whether the statement read rows that its user may not see. */
  public static final Field HIDES_FIGURES = Field.create(30, "hides_figures", Type.BOOLEAN, false);

  /** The index of the column by whose day the files are partitioned and expire. */
  public static final int TIME_INDEX = 1;

  private static final int TIME_FIELD_ID = 2;

  /** The columns that tell about the rows that a statement read. */
  public static final List<Field> FIGURES =
      List.of(
          Field.create(26, "cpu_ms", Type.DOUBLE, true),
          Field.create(27, "scanned_row_count", Type.BIGINT, true),
          Field.create(28, "store_bytes", Type.BIGINT, true),
          Field.create(29, "plan", Type.TEXT, true));

  public static final TableDefinition QUERY_HISTORY =
      describeTable(
          2,
          "query_history",
          "ended_at",
          Stream.of(
                  List.of(
                      Field.create(16, "query_id", Type.BIGINT, false),
                      Field.create(17, "started_at", Type.TIMESTAMPTZ, false),
                      Field.create(18, "command", Type.TEXT, false),
                      Field.create(19, "state", Type.TEXT, false),
                      Field.create(20, "error", Type.TEXT, true),
                      Field.create(21, "elapsed_ms", Type.DOUBLE, false),
                      Field.create(22, "queued_ms", Type.DOUBLE, false),
                      Field.create(23, "blocked_ms", Type.DOUBLE, false),
                      Field.create(24, "opposing_statement_id", Type.TEXT, true)),
                  FIGURES,
                  List.of(HIDES_FIGURES))
              .flatMap(List::stream));

  public static final TableDefinition AUDIT_LOG =
      describeTable(
          3,
          "audit_log",
          "occurred_at",
          Stream.of(
              Field.create(16, "category", Type.TEXT, false),
              Field.create(17, "action", Type.TEXT, false),
              Field.create(18, "outcome", Type.TEXT, false)));

  public static final List<TableDefinition> ALL = List.of(QUERY_HISTORY, AUDIT_LOG);

  private static final TableProperty<Integer> QUERY_HISTORY_DAYS =
      new TableProperty<>("query_history_days", "30", Integer::valueOf);
  private static final TableProperty<Integer> AUDIT_LOG_DAYS =
      new TableProperty<>("audit_log_days", "400", Integer::valueOf);

  private HistoryTables() {}

  /** Returns the first definition of the table {@code tableId}, or null if it is none of these. */
  public static @Nullable TableDefinition findTable(long tableId) {
    return tableId == QUERY_HISTORY.id()
        ? QUERY_HISTORY
        : tableId == AUDIT_LOG.id() ? AUDIT_LOG : null;
  }

  /**
   * Returns the retention of {@code table}. Both are properties of {@link #QUERY_HISTORY}, because
   * a new definition of the audit log would abort the transactions that write to it.
   */
  public static TableProperty<Integer> getRetentionProperty(TableDefinition table) {
    return table.id() == AUDIT_LOG.id() ? AUDIT_LOG_DAYS : QUERY_HISTORY_DAYS;
  }

  private static TableDefinition describeTable(
      long id, String name, String timeName, Stream<Field> ownFields) {
    List<Field> fields =
        Stream.concat(
                Stream.of(
                    USER_ID,
                    Field.create(TIME_FIELD_ID, timeName, Type.TIMESTAMPTZ, false),
                    Field.create(3, "user_name", Type.TEXT, true),
                    Field.create(4, "role_name", Type.TEXT, true),
                    Field.create(5, "client_address", Type.TEXT, true),
                    Field.create(6, "application_name", Type.TEXT, true),
                    Field.create(7, "coordinator", Type.TEXT, false),
                    Field.create(8, "pid", Type.BIGINT, true),
                    Field.create(9, "statement_id", Type.TEXT, true),
                    Field.create(10, "query", Type.TEXT, true),
                    Field.create(11, "tables", Type.TEXT, true),
                    Field.create(12, "sqlstate", Type.TEXT, true)),
                ownFields)
            .toList();
    return new TableDefinition(
        id,
        TableKind.SYSTEM_SCHEMA,
        name,
        1,
        fields,
        fields.getLast().id(),
        PartitionSpecs.of(
            List.of(new PartitionField(TIME_FIELD_ID, PartitionField.Transform.DAY, 0))),
        List.of(),
        List.of(),
        Map.of(TableProperty.AUTO_COMPACTION.name(), "false"));
  }
}
