package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.EraseSteps;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.table.DomainIndex;
import io.wharf.table.model.Change;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * Runs the statements on erase domains. Thread-safe.
 *
 * <p>Invariant: the commit that adds a tombstone to a domain also deletes its key from every
 * member.
 */
final class DomainRunner {
  private static final int MAX_REQUEST_ID_BYTES = 256;

  private final EraseRunner erasures;

  DomainRunner(EraseRunner erasures) {
    this.erasures = erasures;
  }

  Results run(StatementScope scope, BoundStatement.OnDomain statement) {
    TableDefinition domain = statement.domain();
    return switch (statement) {
      case BoundStatement.CreateDomain _ ->
          define(scope, "CREATE ERASE DOMAIN", Stream.of(new Change.CreateTable(domain)));
      case BoundStatement.DropDomain _ ->
          define(scope, "DROP ERASE DOMAIN", Stream.of(new Change.DropTable(domain.id())));
      case BoundStatement.ExtendDomain extend -> {
        List<TombstoneSet> sets = EraseDomains.listMissingSets(domain, extend.source());
        yield define(
            scope,
            "ALTER ERASE DOMAIN",
            Stream.concat(Stream.of(domain), extend.members().stream())
                .filter(table -> !TableKeys.listTombstoneSets(table).containsAll(sets))
                .map(table -> new Change.AlterTable(EraseDomains.addSets(table, sets))));
      }
      case BoundStatement.EraseFromDomain erase -> runErase(scope, erase);
    };
  }

  private static Results define(StatementScope scope, String commandTag, Stream<Change> changes) {
    scope.transactions().requireWritable(commandTag);
    scope.transactions().recordChanges(List.of(), changes.toList());
    return Results.ofWrite(new WriteResult(commandTag, 0));
  }

  private Results runErase(StatementScope initialScope, BoundStatement.EraseFromDomain erase) {
    initialScope.transactions().requireWritable("ERASE");
    StatementScope scope = erasures.reserveKeyQuery(initialScope, erase.domain(), erase.keys());
    AtomicReference<Value> requestId = new AtomicReference<>(Value.NULL);
    List<Value> keys =
        erasures.evaluateKeys(
            scope,
            erase.keys(),
            batch -> {
              if (batch.rowCount() > 0) {
                requestId.set(checkRequestId(batch.getColumn(1).getValue(0)));
              }
            });
    if (keys.isEmpty()) {
      scope.binding().sendNotice("the condition names no key, so no request was recorded");
      return Results.ofWrite(new WriteResult("ERASE 0", 0));
    }
    // Each deletion of a retry would otherwise wait for a commit of its own reservation.
    if (scope.transactions().isRetryingAfterConflict() && erase.members().size() > 1) {
      erasures.reserveKeys(scope.keepSnapshot(), erase.members(), keys);
    }
    TableDefinition domain = erase.domain();
    List<List<Value>> requestRows = new ArrayList<>();
    List<Change> batchChanges = new ArrayList<>();
    long totalRowCount = 0;
    // Without a member, the domain's own batch waits for the dropped tables.
    for (TableDefinition table : erase.members().isEmpty() ? List.of(domain) : erase.members()) {
      // A deletion that reserves its rows moves the transaction to a newer snapshot.
      long rowCount =
          EraseDomains.isDomain(table) ? 0 : erasures.deleteKeys(scope.keepSnapshot(), table, keys);
      totalRowCount += rowCount;
      requestRows.add(
          describeRequest(scope, table, requireNonNull(requestId.get()), keys.size(), rowCount));
      batchChanges.add(Change.Erase.of(table.id(), keys.size()));
    }
    StatementScope deleted = scope.keepSnapshot();
    long _ =
        erasures.runPart(deleted, EraseSteps.bindKeyTombstones(domain, keys, deleted.binding()));
    long _ = erasures.runPart(deleted, EraseSteps.bindRequestRows(requestRows, deleted.binding()));
    scope.transactions().getTransaction().record(List.of(), batchChanges);
    return Results.ofWrite(new WriteResult("ERASE " + totalRowCount, totalRowCount));
  }

  private static Value checkRequestId(Value requestId) {
    if (requestId instanceof Value.BytesValue(byte[] bytes)
        && bytes.length > MAX_REQUEST_ID_BYTES) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "the id after REQUEST has %d bytes, and the limit is %d",
          bytes.length,
          MAX_REQUEST_ID_BYTES);
    }
    return requestId;
  }

  /** Returns a row of {@link ErasureRequests#TABLE}. */
  private static List<Value> describeRequest(
      StatementScope scope, TableDefinition table, Value requestId, long keyCount, long rowCount) {
    boolean isMember = EraseDomains.isMember(table);
    return List.of(
        Value.of(EraseDomains.getDomainId(table)),
        Value.of(table.id()),
        requestId,
        Value.of(EraseDomains.getDomainName(table)),
        Value.of(scope.session().user().getRole().name()),
        Value.of(scope.transactions().getEvaluationContext().transactionMicroseconds()),
        Value.of(keyCount),
        isMember ? Value.of(table.schemaName()) : Value.NULL,
        isMember ? Value.of(table.name()) : Value.NULL,
        Value.of(rowCount));
  }

  /** Runs LIKE, in CREATE TABLE or in ERASE, for a table that is or becomes a member. */
  Results copyErasures(StatementScope scope, BoundStatement.CopyErasures copy) {
    if (copy.createsTable()) {
      Results results =
          define(scope, "CREATE TABLE", Stream.of(new Change.CreateTable(copy.table())));
      shareErasures(scope.keepSnapshot(), copy);
      return results;
    }
    scope.transactions().requireWritable("ERASE");
    long tableId = copy.table().id();
    TableDefinition previous = requireNonNull(scope.catalog().findDefinition(tableId));
    shareErasures(scope, copy);
    TableDefinition member = requireNonNull(scope.keepSnapshot().catalog().findDefinition(tableId));
    long rowCount = deleteKeys(scope, member, EraseDomains.listMissingSets(previous, member));
    return Results.ofWrite(new WriteResult("ERASE " + rowCount, rowCount));
  }

  /**
   * Gives the member {@code copy.table()} the source's tombstones, which {@link DomainEnrollment}
   * applies. A source outside the domain can get more of them, so its set is copied.
   */
  void shareErasures(StatementScope scope, BoundStatement.CopyErasures copy) {
    TableDefinition member = copy.table();
    TableDefinition source = copy.source();
    if (!member.equals(scope.catalog().findDefinition(member.id()))) {
      EraseRunner.recordChange(scope, new Change.AlterTable(member));
    }
    StatementScope joined = scope.keepSnapshot();
    if (!erasures.hasAllTombstones(joined, member, source)) {
      TombstoneSet original = TableKeys.getOwnSet(source);
      TombstoneSet added = new TombstoneSet(scope.binding().allocateTableId(), original.secret());
      EraseRunner.recordChange(
          scope, new Change.AlterTable(EraseDomains.addSets(member, List.of(added))));
      ScanVersion version =
          copy.createsTable() ? new ScanVersion.Unvalidated() : PlanNode.Scan.CURRENT_VERSION;
      StatementScope altered = scope.keepSnapshot();
      long _ =
          erasures.runPart(
              altered, EraseSteps.bindSetCopy(original, version, added, altered.binding()));
    }
    EraseRunner.recordChange(
        scope, new Change.Erase(member.id(), 0, 0, 0, copy.createsTable() ? 0 : source.id()));
    if (!copy.createsTable()) {
      EraseRunner.inheritDeadline(scope.keepSnapshot(), member.id(), source);
    }
  }

  /** Deletes the keys of {@code sets} from {@code member}, and returns the row count. */
  long deleteKeys(StatementScope scope, TableDefinition member, List<TombstoneSet> sets) {
    return deleteKeys(scope, member, sets, PlanNode.Scan.CURRENT_VERSION);
  }

  /**
   * Removes the erased rows from the tables that {@code statement} has given tombstones, for the
   * later statements of its transaction block or message. The reads are not validated, so they
   * conflict with no request, and {@link DomainEnrollment} repeats them.
   *
   * @param scope the one from before the statement
   */
  void applyAddedSets(StatementScope scope, BoundStatement statement) {
    List<TableDefinition> tables = List.of();
    if (statement instanceof BoundStatement.AlterTable alter) {
      tables = List.of(alter.table());
    } else if (statement instanceof BoundStatement.CreateTableAs create) {
      tables = List.of(create.modification().table());
    } else if (statement instanceof BoundStatement.RestoreDropped restore) {
      tables = List.of(restore.getTable());
    } else if (statement instanceof BoundStatement.ExtendDomain extend) {
      tables = extend.members();
    }
    for (TableDefinition table : tables) {
      if (!EraseDomains.isMember(table)
          || !(scope.transactions().isExplicit()
              || scope.session().channel().hasFollowingStatement())) {
        continue;
      }
      TableDefinition previous = scope.catalog().findDefinition(table.id());
      TableDefinition member =
          requireNonNull(scope.keepSnapshot().catalog().findDefinition(table.id()));
      long rowCount =
          deleteKeys(
              scope,
              member,
              previous == null
                  ? TableKeys.listTombstoneSets(member)
                  : EraseDomains.listMissingSets(previous, member),
              new ScanVersion.Unvalidated());
      if (rowCount > 0) {
        scope
            .binding()
            .sendNotice(
                "removed %d rows with erased keys from table \"%s\""
                    .formatted(rowCount, member.name()));
      }
    }
  }

  private long deleteKeys(
      StatementScope scope, TableDefinition member, List<TombstoneSet> sets, ScanVersion version) {
    long rowCount = 0;
    for (TombstoneSet set : sets) {
      StatementScope current = scope.keepSnapshot();
      if (new DomainIndex(current.catalog().getSnapshot()).countTombstones(List.of(set)) > 0) {
        rowCount += erasures.deleteKeys(current, member, set, version);
      }
    }
    return rowCount;
  }
}
