package io.wharf.coordinator.statement;

import io.wharf.coordinator.catalog.CatalogLookups;
import io.wharf.coordinator.catalog.CatalogSources;
import io.wharf.coordinator.catalog.DifferenceMemory;
import io.wharf.coordinator.catalog.SnapshotCatalog;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.coordinator.workload.RoleLimits;
import io.wharf.error.CancellationScope;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.MemoryQuota;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.PlanningCancellation;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.Transaction;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each of a session's statements a snapshot, and binds it. Confined to the session's thread.
 */
final class StatementBinder {
  /** A statement, and what it was bound in. */
  record Bound(BindScope scope, BoundStatement statement) {
    /** Returns whether the statement is a query of system tables and no other. */
    boolean readsOnlySystemTables() {
      return isQueryWithoutUserData() && !listLeaves().isEmpty();
    }

    /**
     * Returns whether the statement is a query that reads no file, and no other than system tables.
     */
    boolean isQueryWithoutUserData() {
      return statement instanceof BoundStatement.Select
          && listLeaves().stream()
              .allMatch(
                  leaf -> leaf instanceof PlanNode.ExternalInput input && !input.distributed());
    }

    private List<PlanNode> listLeaves() {
      List<PlanNode> leaves = new ArrayList<>();
      if (statement instanceof BoundStatement.Select select) {
        collectLeaves(select.query().root(), leaves);
      }
      return leaves;
    }
  }

  private final SessionContext session;
  private final TransactionController transactions;
  private final CatalogSources catalogSources;

  /**
   * Whether the current message arrived before the last read barrier was requested, so that the
   * barrier holds for it too (P1). Drivers send Parse and Execute together. Null once a statement
   * has executed, because the next one reads the newest snapshot however long that one took.
   */
  private @Nullable BooleanSupplier isMessagePastReadBarrier;

  StatementBinder(SessionContext session, CatalogSources catalogSources) {
    this.session = session;
    this.transactions = session.transactions();
    this.catalogSources = catalogSources;
  }

  /** Makes the next statement request its own read barrier. */
  void resetReadBarrier() {
    isMessagePastReadBarrier = null;
  }

  /** Gives a write its snapshot and checks its role, without binding it. */
  void beginUnboundWrite(Cancellation cancellation) {
    updateUser(
        CancellationScope.callWithCheck(cancellation::throwIfRequested, this::beginFreshStatement));
  }

  /** A query of past versions needs the read barrier too, since any table may have had an ERASE. */
  Bound bindStatement(
      SourceStatement source,
      List<Type> parameterTypes,
      long startMicroseconds,
      Cancellation cancellation) {
    Snapshot snapshot =
        CancellationScope.callWithCheck(cancellation::throwIfRequested, this::beginFreshStatement);
    BindScope scope = createScope(source, startMicroseconds, snapshot, cancellation);
    try {
      BoundStatement bound =
          session
              .objects()
              .getViewMemory()
              .callBinder(
                  () ->
                      PlanningCancellation.callWithCheck(
                          cancellation::throwIfRequested,
                          () -> Binder.bind(source.statement(), parameterTypes, scope)));
      StatementProgress.publishBinding();
      return new Bound(scope, bound);
    } catch (WharfException e) {
      recordBinding(scope, false);
      throw e;
    }
  }

  /**
   * Has the transaction validate what the current statement was bound from. As with rows, that of a
   * query is validated only if the snapshot is pinned.
   */
  void recordBinding(BindScope scope, boolean isWrite) {
    Transaction transaction = transactions.getTransaction();
    if (isWrite || transaction.pinsSnapshot()) {
      CatalogLookups lookups = scope.catalog().getLookups();
      transaction.recordCatalogReads(lookups.listCatalogReads());
      transaction.record(lookups.listTombstoneReads(), List.of());
    }
    if (transaction.pinsSnapshot()) {
      transaction.recordCatalogReads(scope.catalog().getLookups().listDefinitionReads());
    }
    if (isWrite) {
      transaction.recordCatalogReads(session.user().listAccessReads());
    }
  }

  private void updateUser(Snapshot snapshot) {
    session
        .user()
        .beginStatement(
            snapshot,
            transactions.getTransaction(),
            session.getSettings().get(Setting.ROLE),
            session.objects().getTemporarySchemaName());
  }

  BindScope createScope(
      SourceStatement source,
      long startMicroseconds,
      Snapshot snapshot,
      Cancellation cancellation) {
    updateUser(snapshot);
    CatalogLookups lookups =
        new CatalogLookups(
            transactions.getTransaction().getBase(), transactions.getTransaction()::listChanges);
    if (session.getSettings().isOn(Setting.IGNORE_ERASURES)
        && session.user().getAuthorizer().role().isAdministrator()) {
      lookups.ignoreErasures();
    }
    DifferenceMemory.Lease differences =
        DifferenceMemory.PROCESS.createLease(cancellation::throwIfRequested);
    session.objects().getStatementMemory().addResultCharge(differences::release);
    MemoryQuota quota = RoleLimits.findMemoryQuota(session.user().getRole());
    return new BindScope(
        session,
        source,
        startMicroseconds,
        new SnapshotCatalog(
            catalogSources,
            snapshot,
            lookups,
            differences::reserveBytes,
            quota == null ? Long.MAX_VALUE : quota.limitBytes()),
        new AtomicReference<>());
  }

  private Snapshot beginFreshStatement() {
    if (isMessagePastReadBarrier != null && isMessagePastReadBarrier.getAsBoolean()) {
      return transactions.beginStatement(false);
    }
    BooleanSupplier precedesBarrier = session.channel().markReceivedMessages();
    Snapshot snapshot = transactions.beginStatement(true);
    isMessagePastReadBarrier =
        transactions.getSettings().readsFreshSnapshots() ? precedesBarrier : null;
    return snapshot;
  }

  private static void collectLeaves(PlanNode root, List<PlanNode> leaves) {
    PlanNodes.visitAll(
        root,
        node -> {
          if (node instanceof PlanNode.Scan || node instanceof PlanNode.ExternalInput) {
            leaves.add(node);
          }
          PlanNodes.getExpressions(node)
              .forEach(expression -> collectSubqueryLeaves(expression, leaves));
        });
  }

  private static void collectSubqueryLeaves(Expression expression, List<PlanNode> leaves) {
    if (expression instanceof Expression.Subquery subquery) {
      collectLeaves(subquery.plan(), leaves);
    }
    Expressions.getChildren(expression).forEach(child -> collectSubqueryLeaves(child, leaves));
  }
}
