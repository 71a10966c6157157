package io.wharf.sql.plan;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static java.util.Objects.requireNonNull;

import io.wharf.schema.Bucketing;
import io.wharf.schema.Field;
import io.wharf.sql.function.WindowFunction;
import io.wharf.type.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A relational operator. Its batches have one column for each of {@link #outputs}, in that order.
 */
public sealed interface PlanNode {
  List<Variable> outputs();

  /** A table column, or one of the system fields of {@link Field}, as a variable. */
  record ScanColumn(Variable variable, Field field) {}

  /**
   * Lets a scan drop rows whose {@code keys} are NULL or are not in the key set {@code filterId}.
   *
   * @param allowsSampling whether the scan may drop only some rows of a key. That would change what
   *     an aggregation or a window below the join computes.
   */
  record DynamicFilter(int filterId, List<Variable> keys, boolean allowsSampling) {}

  /**
   * One of two scans that together read a table by the buckets of {@code key}. One reads the files
   * that have a bucket, in tasks that get whole buckets. The residual one reads all other files,
   * and sends their rows to those tasks. If it is replicated, each of those tasks runs it instead,
   * and keeps the rows of its own buckets. Both scans have the same scan id.
   *
   * @param isSliced whether the first scan reads instead the files of which the workers cache a
   *     slice for each bucket. The scheduler decides which files those are.
   */
  record ScanBuckets(Variable key, Bucketing bucketing, boolean isResidual, boolean isSliced) {}

  /**
   * The live rows of a table that satisfy {@code filter}.
   *
   * @param scanId unique in the statement
   * @param version which state of the table the scan reads
   * @param columns the columns that {@code outputs}, {@code filter} and {@code dynamicFilters} use
   * @param replicated whether every task of the fragment reads all files, instead of its share
   * @param buckets null, except in a distributed plan that divides the table's rows by bucket
   */
  record Scan(
      int scanId,
      long tableId,
      String tableName,
      ScanVersion version,
      List<ScanColumn> columns,
      Expression filter,
      List<DynamicFilter> dynamicFilters,
      boolean replicated,
      List<Variable> outputs,
      @Nullable ScanBuckets buckets)
      implements PlanNode {
    public static final ScanVersion CURRENT_VERSION = new ScanVersion.Current();

    /** Returns whether every task reads all of its files, and keeps the rows of its buckets. */
    public boolean isReplicatedResidual() {
      return replicated && buckets != null;
    }

    public boolean readsSlices() {
      return buckets != null && buckets.isSliced() && !buckets.isResidual();
    }

    public boolean isSliceResidual() {
      return buckets != null && buckets.isSliced() && buckets.isResidual();
    }

    /** Returns the field by whose buckets the scan is divided. */
    public Field getBucketKeyField() {
      Variable key = requireNonNull(buckets).key();
      return columns.stream()
          .filter(column -> column.variable().equals(key))
          .findFirst()
          .orElseThrow()
          .field();
    }

    /** Returns the id under which tasks receive its files. It is unique in a fragment. */
    public int getFileListId() {
      return isReplicatedResidual() ? ~scanId : scanId;
    }

    public Scan toReplicated() {
      return new Scan(
          scanId,
          tableId,
          tableName,
          version,
          columns,
          filter,
          dynamicFilters,
          true,
          outputs,
          buckets);
    }

    public Scan withOutputs(List<Variable> newOutputs) {
      return new Scan(
          scanId,
          tableId,
          tableName,
          version,
          columns,
          filter,
          dynamicFilters,
          replicated,
          newOutputs,
          buckets);
    }

    /** Returns a scan of other columns, which is not divided by bucket. */
    public Scan withColumns(List<ScanColumn> newColumns, List<Variable> newOutputs) {
      return new Scan(
          scanId,
          tableId,
          tableName,
          version,
          newColumns,
          filter,
          dynamicFilters,
          replicated,
          newOutputs,
          /* buckets= */ null);
    }

    public Scan withVersion(ScanVersion newVersion) {
      return new Scan(
          scanId,
          tableId,
          tableName,
          newVersion,
          columns,
          filter,
          dynamicFilters,
          replicated,
          outputs,
          buckets);
    }

    public Scan withBuckets(@Nullable ScanBuckets newBuckets) {
      return new Scan(
          scanId,
          tableId,
          tableName,
          version,
          columns,
          filter,
          dynamicFilters,
          replicated,
          outputs,
          newBuckets);
    }

    public Scan withFilter(Expression newFilter) {
      return new Scan(
          scanId,
          tableId,
          tableName,
          version,
          columns,
          newFilter,
          dynamicFilters,
          replicated,
          outputs,
          buckets);
    }
  }

  /**
   * Rows that the coordinator supplies by name: a system table, the input of COPY, or the files of
   * {@code read_parquet} or {@code read_csv}.
   *
   * @param columnIndexes for each output, its index among the source's columns
   * @param distributed whether tasks on workers each read a share, instead of one task on the
   *     coordinator
   */
  record ExternalInput(
      String sourceName,
      List<Integer> columnIndexes,
      boolean distributed,
      long estimatedRowCount,
      List<Variable> outputs)
      implements PlanNode {
    /** The source name of COPY FROM. */
    public static final String COPY_SOURCE_NAME = "copy";

    /** The start of the source names of the rows that the entries of a writing WITH return. */
    public static final String RETURNING_SOURCE_PREFIX = "returning ";

    /** The start of the source names of the groups that a query takes from a view. */
    public static final String VIEW_SOURCE_PREFIX = "view ";

    /**
     * The column indexes of two bigints that sort the rows as the source has them. A plan reads
     * both or neither, after all other columns.
     */
    public static final List<Integer> POSITION_INDEXES = List.of(-2, -1);

    public boolean isReturning() {
      return sourceName.startsWith(RETURNING_SOURCE_PREFIX);
    }

    public boolean isFileFunction() {
      return distributed && !sourceName.equals(COPY_SOURCE_NAME);
    }
  }

  /** Rows of expressions. One row without columns is the input of a SELECT without FROM. */
  record Values(List<List<Expression>> rows, List<Variable> outputs) implements PlanNode {
    public Values {
      rows = ConstantRows.markIfConstant(rows, outputs);
    }

    /**
     * Returns the rows, or only the first if the others differ from it only in constants' values.
     */
    public List<List<Expression>> getRepresentativeRows() {
      return rows instanceof ConstantRows ? rows.subList(0, 1) : rows;
    }
  }

  /**
   * {@code generate_series}: each input row, repeated for each value of its series.
   *
   * @param partitioned whether each task of the fragment produces only its contiguous share of the
   *     series
   * @param ordered whether a consumer observes the order of the values, so that one thread produces
   *     them
   */
  record Series(
      PlanNode input,
      Variable start,
      Variable stop,
      Variable step,
      Variable value,
      boolean partitioned,
      boolean ordered)
      implements PlanNode {

    /** Returns the value if the series ascends, and NULL otherwise. */
    public Expression createAscendingValue() {
      return new Expression.Case(
          List.of(
              new Expression.When(
                  new Expression.Comparison(ComparisonOperator.LESS, start, stop), value)),
          new Expression.Constant(value.type(), Value.NULL),
          value.type());
    }

    @Override
    public List<Variable> outputs() {
      return concatenate(input.outputs(), List.of(value));
    }
  }

  /** The rows for which {@code predicate} is true. */
  record Filter(PlanNode input, Expression predicate) implements PlanNode {
    @Override
    public List<Variable> outputs() {
      return input.outputs();
    }
  }

  /**
   * The rows of {@code input}. The optimizer moves no expression that can fail ahead of its
   * conditions and reorders no join across it, so a row that {@code input} drops raises no error
   * above it. No distributed plan has one.
   */
  record Barrier(PlanNode input) implements PlanNode {
    @Override
    public List<Variable> outputs() {
      return input.outputs();
    }
  }

  /** Computes columns from the input's columns. */
  record Project(PlanNode input, List<Assignment> assignments) implements PlanNode {
    @Override
    public List<Variable> outputs() {
      return mapAll(assignments, Assignment::variable);
    }
  }

  /**
   * The role of an aggregation. PARTIAL turns rows into states, and INTERMEDIATE merges states.
   * Both may emit a group any number of times.
   *
   * <p>So may DISJOINT, which is PARTIAL for an input that is divided by the argument of its
   * distinct counts. It emits their counts, which a later step adds, instead of their sets.
   */
  enum Step {
    SINGLE,
    PARTIAL,

    DISJOINT,
    INTERMEDIATE,
    FINAL
  }

  /**
   * Groups by {@code keys}. Without keys, SINGLE and FINAL emit one row even for an empty input.
   */
  record Aggregate(PlanNode input, List<Variable> keys, List<AggregateCall> calls, Step step)
      implements PlanNode {
    @Override
    public List<Variable> outputs() {
      return concatenate(keys, mapAll(calls, AggregateCall::output));
    }

    /** Returns the arguments of its {@code count(DISTINCT)} calls, without repetitions. */
    public List<Variable> listDistinctCountArguments() {
      return calls.stream()
          .filter(AggregateCall::isDistinctCount)
          .map(call -> call.arguments().getFirst())
          .distinct()
          .toList();
    }

    /** Returns a step that merges {@code states}, which has the outputs of this PARTIAL step. */
    public Aggregate toIntermediate(PlanNode states) {
      return new Aggregate(
          states, keys, mapAll(calls, call -> call.withState(call.output())), Step.INTERMEDIATE);
    }

    /** Returns whether a call's state holds all of its values, so that it is not worth caching. */
    public boolean keepsValues() {
      return calls.stream().anyMatch(AggregateCall::isPercentileOfWords);
    }
  }

  /**
   * Finds the keys that may have one of the {@code count} greatest sums of a measure over all
   * tasks. Its rows are the keys and then {@code isRest}, which marks a row that stands for every
   * key that is not listed.
   *
   * <p>The PARTIAL step reads one row for each key, and emits a summary with two {@code bounds}
   * columns. The FINAL step reads summaries, and emits the candidates without bounds.
   */
  record TopKeys(
      PlanNode input,
      List<Variable> keys,
      SortKey measure,
      int count,
      Step step,
      Variable isRest,
      List<Variable> bounds)
      implements PlanNode {
    @Override
    public List<Variable> outputs() {
      return concatenate(concatenate(keys, List.of(isRest)), bounds);
    }
  }

  /** Emits each input row once for each projection: the input of GROUPING SETS. */
  record Expand(PlanNode input, List<List<Expression>> projections, List<Variable> outputs)
      implements PlanNode {}

  /** What a join emits. */
  enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL,
    /** Left rows with a match. */
    SEMI,
    /** Left rows without a match. */
    ANTI,
    /** Right rows with a match. */
    RIGHT_SEMI,
    /** Right rows without a match. */
    RIGHT_ANTI,
    /** LEFT, but a second match of a left row raises 21000. */
    SINGLE,
    /** Each left row, with whether it has a match in the mark column. Never NULL. */
    MARK;

    /** Returns whether right rows are emitted depending on whether any left row matches them. */
    public boolean tracksBuildMatches() {
      return this == RIGHT || this == FULL || this == RIGHT_SEMI || this == RIGHT_ANTI;
    }
  }

  /** An equality between columns of one representation. */
  record JoinKey(Variable left, Variable right, boolean nullsEqual) {}

  /**
   * A hash join, or a nested-loop join if there are no keys. The right input is the build side. The
   * binder leaves {@code keys} empty, and expresses LATERAL by a right input that refers to the
   * left's variables.
   *
   * @param condition what a match must satisfy besides the keys
   * @param mark the result column of a MARK join; else null
   * @param outputs any subset of the columns that the kind emits
   * @param unmatchedOnlyOutputs right columns that nothing reads in a matched row, where the join
   *     may therefore emit NULL. Only the last optimizer pass sets them.
   */
  record Join(
      JoinKind kind,
      PlanNode left,
      PlanNode right,
      List<JoinKey> keys,
      Expression condition,
      @Nullable Variable mark,
      List<Variable> outputs,
      List<Variable> unmatchedOnlyOutputs)
      implements PlanNode {
    public Join withInputs(PlanNode newLeft, PlanNode newRight) {
      return new Join(
          kind, newLeft, newRight, keys, condition, mark, outputs, unmatchedOnlyOutputs);
    }

    public Join withKind(JoinKind newKind) {
      return new Join(newKind, left, right, keys, condition, mark, outputs, unmatchedOnlyOutputs);
    }

    public Join withCondition(Expression newCondition) {
      return new Join(kind, left, right, keys, newCondition, mark, outputs, unmatchedOnlyOutputs);
    }

    public Join withUnmatchedOnlyOutputs(List<Variable> columns) {
      return new Join(kind, left, right, keys, condition, mark, outputs, columns);
    }

    public Join withOutputs(List<Variable> newOutputs) {
      return new Join(kind, left, right, keys, condition, mark, newOutputs, unmatchedOnlyOutputs);
    }
  }

  /** Orders rows. The order survives Project, Filter and Limit within the fragment. */
  record Sort(PlanNode input, List<SortKey> keys) implements PlanNode {
    @Override
    public List<Variable> outputs() {
      return input.outputs();
    }
  }

  /**
   * Skips {@code offset} rows and keeps {@code count}. Both are bigint expressions, constant after
   * optimization, where NULL means none. Directly above a Sort it executes as a top-N.
   */
  record Limit(PlanNode input, Expression count, Expression offset) implements PlanNode {
    @Override
    public List<Variable> outputs() {
      return input.outputs();
    }
  }

  /**
   * Appends window functions that share a partitioning and an ordering.
   *
   * @param tieBreakers orders the peers of {@code ordering}, which remain peers
   * @param rankLimit 0, except in a distributed plan: a node without calls that may drop any row
   *     that at least this many rows of its partition precede
   */
  record Window(
      PlanNode input,
      List<Variable> partitionKeys,
      List<SortKey> ordering,
      List<SortKey> tieBreakers,
      List<WindowCall> calls,
      int rankLimit)
      implements PlanNode {

    /** Returns the node that drops input rows whose rank in this window exceeds {@code limit}. */
    public Window toRankFilter(int limit) {
      return new Window(input, partitionKeys, ordering, List.of(), List.of(), limit);
    }

    /** Returns whether all calls are {@code row_number() OVER ()}. */
    public boolean isPlainNumbering() {
      return partitionKeys.isEmpty()
          && ordering.isEmpty()
          && !calls.isEmpty()
          && calls.stream()
              .allMatch(
                  call ->
                      call instanceof WindowCall.Builtin builtin
                          && builtin.function() == WindowFunction.ROW_NUMBER);
    }

    /** Returns the order of the rows within a partition. */
    public List<SortKey> getRowOrder() {
      return concatenate(ordering, tieBreakers);
    }

    @Override
    public List<Variable> outputs() {
      return concatenate(input.outputs(), mapAll(calls, WindowCall::output));
    }
  }

  /**
   * Concatenates inputs, whose columns correspond to {@code outputs} by index. A task emits all
   * rows of one input before any of the next.
   */
  record UnionAll(List<PlanNode> inputs, List<Variable> outputs) implements PlanNode {}

  /**
   * The rows of {@code seed}, and then repeatedly those of {@code step}, until that adds none. It
   * is only ever the root of a WITH query's plan, and one task runs it.
   *
   * @param rowsId names the rows that the previous iteration added: see {@link WorkingTable}
   * @param distinct whether a row that occurred before is dropped
   * @param outputs one for each column of {@code seed}. The optimizer adds a last one, which is the
   *     number of the iteration that added the row
   */
  record Recursion(
      PlanNode seed, PlanNode step, Variable rowsId, boolean distinct, List<Variable> outputs)
      implements PlanNode {
    /** Returns the outputs without the iteration's number. */
    public List<Variable> listValueColumns() {
      return outputs.subList(0, seed.outputs().size());
    }
  }

  /**
   * The rows that the previous iteration of a {@link Recursion} added.
   *
   * @param rowsId no column, but a free variable of every plan up to the step. The optimizer
   *     therefore does not evaluate one of them once for all iterations.
   */
  record WorkingTable(Variable rowsId, List<Variable> outputs) implements PlanNode {}

  /**
   * One use of a common table expression, whose columns correspond to {@code outputs} by index. All
   * uses with the same {@code cteId} have the same {@code plan}. The optimizer inlines it or
   * evaluates it once.
   */
  record CteReference(int cteId, PlanNode plan, List<Variable> outputs) implements PlanNode {}

  /**
   * This task's part of the rows that another fragment wrote to an {@link Exchange}, by column
   * index.
   */
  record ExchangeInput(int exchangeId, List<Variable> outputs) implements PlanNode {}
}
