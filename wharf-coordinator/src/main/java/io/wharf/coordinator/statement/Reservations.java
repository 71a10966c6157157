package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.access.SessionUser;
import io.wharf.coordinator.catalog.SnapshotCatalog;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.progress.WritePhase;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKind;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.statistics.Domain;
import io.wharf.table.TableState;
import io.wharf.table.commit.SourceReads;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.ScanRead;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Decides which writes reserve their read set, and logs their reservations. */
final class Reservations {

  /**
   * Each source row of a join can match a target row anywhere, so fewer of them make a statement
   * long.
   */
  private static final long MIN_LONG_SOURCE_ROWS = 10_000;

  enum Mode {
    /** The write relies on validation alone. */
    NONE,
    /** It reserves its predicted reads before it takes its snapshot. */
    WHOLE_STATEMENT,
    /** Other writers may add matching rows until its second pass. */
    TWO_PASSES
  }

  private Reservations() {}

  /** Chooses the mode of a write that {@link #isPermitted is permitted} to reserve. */
  static Mode chooseMode(PlannedWrite write, boolean isLong) {
    if (write.kind().alwaysReserves()
        || (write.kind() instanceof ModificationKind.Plain plain && plain.reservesReads())) {
      return Mode.WHOLE_STATEMENT;
    }
    StatementScope scope = write.scope();
    Transaction transaction = scope.transactions().getTransaction();
    if (isLong
        && transaction.isUnused()
        && !transaction.pinsSnapshot()
        && !scope.profilesOperators()
        && isRowLocal(write.modification(), write.plan())) {
      return Mode.TWO_PASSES;
    }
    boolean hasReads =
        !write.plan().reads().isEmpty()
            || !scope.catalog().getLookups().listTombstoneReads().isEmpty();
    return hasReads && (isLong || scope.transactions().isRetryingAfterConflict())
        ? Mode.WHOLE_STATEMENT
        : Mode.NONE;
  }

  /**
   * Returns what {@code write} reserves for its {@code reads}. Of the {@link SourceReads}, a first
   * attempt blocks only the DDL and the erasures that would make it fail, unless the same copy was
   * validated last time, or has no earlier run and {@link #resemblesRebuild}.
   */
  static List<ScanRead> selectReservedReads(PlannedWrite write, List<ScanRead> reads) {
    TransactionController transactions = write.scope().transactions();
    TableDefinition target = write.modification().table();
    List<ScanRead> reserved = new ArrayList<>();
    Set<Long> sourceIds = new HashSet<>();
    for (ScanRead read : reads) {
      if (!transactions.getTransaction().isSourceRead(read, target)) {
        reserved.add(read);
        continue;
      }
      TableDefinition source =
          requireNonNull(write.scope().catalog().findDefinition(read.tableId()));
      if (transactions.isRetryingAfterConflict()
          || transactions
              .getCopyHistory()
              .predictValidation(
                  SourceReads.computeCopyKey(source, target),
                  resemblesRebuild(write.scope(), source, target))) {
        reserved.add(read);
      }
      if (sourceIds.add(source.id())) {
        reserved.add(ScanRead.ofNoRows(source));
        if (SourceReads.mayMissErasure(source, target)) {
          reserved.add(SourceReads.createErasureRead(source));
        }
      }
    }
    return reserved;
  }

  /**
   * Returns whether a later statement of the transaction will probably replace {@code source} by
   * its copy {@code target}. A wrong result costs a wait or a conflict, and changes no answer.
   */
  private static boolean resemblesRebuild(
      StatementScope scope, TableDefinition source, TableDefinition target) {
    return (scope.transactions().isExplicit() || scope.session().channel().hasFollowingStatement())
        && target.schemaName().equals(source.schemaName())
        && collectColumnNames(target).equals(collectColumnNames(source))
        && scope.session().user().getAuthorizer().hasGrant(source, Privilege.DELETE, null)
        && !isDbtModel(scope, target);
  }

  private static Set<String> collectColumnNames(TableDefinition table) {
    return Set.copyOf(Lists.mapAll(table.fields(), Field::name));
  }

  /** dbt builds each model in a transaction block, and a model may select all columns. */
  private static boolean isDbtModel(StatementScope scope, TableDefinition target) {
    return target.name().contains("_dbt_")
        || scope
            .transactions()
            .getSettings()
            .get(Setting.get("application_name"))
            .startsWith("dbt");
  }

  /** Logs or extends the reservation, and then returns {@code write} on a newer snapshot. */
  static PlannedWrite reserveReads(
      PlannedWrite write, List<ScanRead> reads, boolean admitsNewRows) {
    return write.withScope(
        reserveReads(write.scope(), List.of(write.modification().table()), reads, admitsNewRows));
  }

  /** Logs or extends the reservation, and then returns {@code scope} on a newer snapshot. */
  static StatementScope reserveReads(
      StatementScope scope,
      List<TableDefinition> targets,
      List<ScanRead> reads,
      boolean admitsNewRows) {
    StatementProgress.runInPhase(
        WritePhase.RESERVATION,
        () ->
            scope
                .transactions()
                .reserveReads(
                    scope.catalog().getSnapshot().getSequence(),
                    targets.stream().map(TableDefinition::id).toList(),
                    reads,
                    admitsNewRows,
                    scope.cancellation()));
    return scope.refreshSnapshot();
  }

  /**
   * In a retry, reserves the reads of a query that belongs to a write of {@code target}. Returns
   * the scope in which the query must run.
   */
  static StatementScope reserveQueryOfRetry(
      StatementScope scope, TableDefinition target, Supplier<List<ScanRead>> readSupplier) {
    List<ScanRead> reads =
        scope.transactions().isRetryingAfterConflict() && isPermitted(scope, target)
            ? readSupplier.get()
            : List.of();
    return reads.isEmpty() ? scope : reserveReads(scope, List.of(target), reads, false);
  }

  /**
   * Reserves the whole of {@code table} for a statement that checks all its rows with {@code plan},
   * if that is long or a retry. Returns the scope in which the plan must run.
   */
  static StatementScope reserveTableIfNeeded(
      StatementScope scope, TableDefinition table, DistributedPlan plan) {
    TableState committed = scope.transactions().getTransaction().getBase().findTable(table.id());
    return committed != null
            && !TableDefinition.isTemporarySchema(table.schemaName())
            && (scope.transactions().isRetryingAfterConflict() || isLong(plan, scope.catalog()))
        ? reserveReads(
            scope, List.of(table), List.of(ScanRead.ofWholeTable(committed.getDefinition())), false)
        : scope;
  }

  /**
   * Returns false for a login that can write only temporary tables, and so must block no writer.
   */
  static boolean isPermitted(StatementScope scope, TableDefinition target) {
    SessionUser user = scope.session().user();
    return !TableDefinition.isTemporarySchema(target.schemaName())
        || user.getAuthorizer().canWritePermanentTables()
        || Authorizer.of(user.getRole().name(), user.getAuthorizer().snapshot())
            .canWritePermanentTables();
  }

  /**
   * Returns whether {@code plan} reads so much that concurrent writers would probably make it fail.
   */
  static boolean isLong(DistributedPlan plan, SnapshotCatalog catalog) {
    long rowCount = 0;
    boolean joinsByKey = false;
    boolean joinsUserTable = false;
    for (DistributedPlan.TableRead read : plan.reads()) {
      Map<Integer, Domain> domains = DomainExtractor.extract(read.scan());
      if (!read.scan().dynamicFilters().isEmpty()) {
        joinsByKey = true;
        joinsUserTable |=
            TableKind.of(catalog.getTable(read.scan()).getDefinition()) == TableKind.USER;
      } else if (!isLookup(catalog.getTable(read.scan()).getDefinition(), domains)) {
        rowCount += catalog.estimateRowCount(read.scan(), domains);
      }
    }
    long minSourceRowCount = FastPath.RESERVATION.scaleLimit(MIN_LONG_SOURCE_ROWS);
    return FastPath.RESERVATION.recordUseIf(
        FastPath.RESERVATION.admits(rowCount)
            || (joinsByKey && rowCount >= minSourceRowCount)
            || (joinsUserTable && plan.generatedRowCount() >= minSourceRowCount));
  }

  /**
   * Returns whether the statement changes each row of its only scan, by that row's values alone,
   * and returns none. It may then scan the table in several passes.
   */
  private static boolean isRowLocal(
      LogicalStatement.Modification modification, DistributedPlan plan) {
    PlanNode root = plan.fragments().getFirst().root();
    return plan.reads().size() == 1
        && plan.reads().getFirst().coveredByDeletes()
        && modification.returning().isEmpty()
        && modification.uniqueCheck() == null
        && modification.eraseGuard() == null
        && Plans.isRepeatable(root)
        && !PlanNodes.containsMatch(
            root, node -> !(node instanceof PlanNode.Project || node instanceof PlanNode.Scan))
        && plan.fragments().stream()
            .skip(1)
            .allMatch(fragment -> fragment.root() instanceof PlanNode.ExchangeInput);
  }

  private static boolean isLookup(TableDefinition table, Map<Integer, Domain> domains) {
    return Stream.concat(table.indexFieldIds().stream(), table.sortFieldIds().stream().limit(1))
        .map(domains::get)
        .anyMatch(
            domain ->
                domain != null
                    && domain.ranges().stream()
                        .allMatch(
                            range -> !range.low().isNull() && range.low().equals(range.high())));
  }
}
