package io.wharf.sql.plan;

import io.wharf.schema.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The part of a plan that one set of tasks runs. Tasks start when the fragments that produce their
 * exchanges and key sets have finished.
 */
public record Fragment(int id, PlanNode root, Distribution distribution, Destination destination) {
  public boolean writesTable() {
    return switch (destination) {
      case ToDataFiles _, ToPositionDeletes _, ToUpdates _ -> true;
      case ToExchanges _, ToClient _, ToExport _ -> false;
    };
  }

  /** How a fragment is divided into tasks. */
  public enum Distribution {
    /** One task, on the coordinator. */
    SINGLE,
    /**
     * By its one partitioned leaf: a Scan that is not replicated, a distributed ExternalInput or a
     * partitioned Series. Its exchange inputs are all BROADCAST. With no files to scan it still
     * runs one task.
     */
    SOURCE,
    /**
     * By its HASH and ARBITRARY exchange inputs. The scheduler picks the task count from their
     * sizes.
     */
    EXCHANGE
  }

  /**
   * Collects the non-null {@code keys} of the root's rows for the scans that name {@code filterId}.
   *
   * @param tableId the table among whose objects many keys are stored; {@link #NO_TABLE} to keep
   *     them in memory, as a query must
   * @param isSpeculative whether the scans run without the filter if a task exceeds its share of
   *     {@link #MAX_SPECULATIVE_ROW_COUNT} rows. Such a set is never stored.
   */
  public record DynamicFilterSource(
      int filterId, List<Variable> keys, long tableId, boolean isSpeculative) {
    public static final int MAX_SPECULATIVE_ROW_COUNT = 500_000;
    public static final long NO_TABLE = -1;

    public boolean isStorable() {
      return tableId != NO_TABLE;
    }
  }

  /** Where the rows of the root go. */
  public sealed interface Destination {}

  /** To other fragments. */
  public record ToExchanges(
      List<Exchange> exchanges, List<DynamicFilterSource> dynamicFilterSources)
      implements Destination {
    /** Discards the rows: the fragment's result is their number. */
    public static final ToExchanges ROW_COUNT = new ToExchanges(List.of(), List.of());
  }

  /** To the client: the root's outputs, in order if the fragment is SINGLE. */
  public record ToClient() implements Destination {}

  /**
   * To staged files of the directory {@code location}, which COPY TO fills.
   *
   * @param grantedPrefix below which no symbolic link is followed; null for an administrator
   * @param columnNames those of the root's outputs
   * @param partitionKeys the outputs whose values name a file's subdirectories
   * @param options those of COPY
   */
  public record ToExport(
      String location,
      @Nullable String grantedPrefix,
      UUID exportId,
      UUID warehouseId,
      List<String> columnNames,
      List<Variable> partitionKeys,
      Map<String, String> options)
      implements Destination {}

  /** To new data files. */
  public record ToDataFiles(TableDefinition table, LogicalStatement.RowColumns columns)
      implements Destination {}

  /**
   * To deletion vectors. All position deletes of one file reach one task, which raises 21000 for a
   * repeated position.
   */
  public record ToPositionDeletes(
      TableDefinition table, Variable operation, Variable fileId, Variable position)
      implements Destination {}

  /**
   * Every row to both destinations, in the task that scanned it. The tasks that share a file mark
   * disjoint positions, and all matches of one row are in one task.
   */
  public record ToUpdates(ToPositionDeletes positionDeletes, ToDataFiles files)
      implements Destination {}
}
