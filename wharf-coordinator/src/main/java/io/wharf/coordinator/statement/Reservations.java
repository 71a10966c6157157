package io.wharf.coordinator.statement;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.access.SessionUser;
import io.wharf.coordinator.catalog.SnapshotCatalog;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKind;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.statistics.Domain;
import java.util.Map;
import java.util.stream.Stream;

/** Decides which statements reserve their read set. */
final class Reservations {
  private static final long MIN_LONG_SCAN_ROWS = 1_000_000;

  /**
   * Each source row of a join can match a target row anywhere, so fewer of them make a statement
   * long.
   */
  private static final long MIN_LONG_SOURCE_ROWS = 10_000;

  private Reservations() {}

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
    return rowCount >= (joinsByKey ? MIN_LONG_SOURCE_ROWS : MIN_LONG_SCAN_ROWS)
        || (joinsUserTable && plan.generatedRowCount() >= MIN_LONG_SOURCE_ROWS);
  }

  /**
   * Returns whether the statement changes each row of its only scan, by that row's values alone,
   * and returns none. It may then scan the table in several passes.
   */
  static boolean isRowLocal(LogicalStatement.Modification modification, DistributedPlan plan) {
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
