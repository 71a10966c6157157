package io.wharf.coordinator.statement;

import io.wharf.coordinator.settings.Setting;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TombstoneSet;
import io.wharf.table.DomainIndex;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.CatalogRead;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies the tombstones that a transaction gives the members of erase domains, as its last step.
 * Until then it holds nothing that an ERASE FROM DOMAIN would wait for or conflict with.
 *
 * <p>Invariant: no committed version of a member has a row with a key of one of its sets, and no
 * member outlives its domain.
 */
final class DomainEnrollment {
  /** {@code previous} is null if the transaction has created {@code member}. */
  private record Enrollment(@Nullable TableDefinition previous, TableDefinition member) {
    List<TombstoneSet> listAddedSets() {
      return previous == null
          ? TableKeys.listTombstoneSets(member)
          : EraseDomains.listMissingSets(previous, member);
    }

    boolean joinsDomain() {
      return previous == null || !EraseDomains.isMember(previous);
    }
  }

  private final DomainRunner domains;
  private final Transaction transaction;
  private final StatementScope scope;

  private DomainEnrollment(DomainRunner domains, Transaction transaction, StatementScope scope) {
    this.domains = domains;
    this.transaction = transaction;
    this.scope = scope;
  }

  /** Calls {@code scopeFactory}, which moves to the newest snapshot, only if there is work. */
  static void prepareCommit(
      Transaction transaction, DomainRunner domains, Supplier<StatementScope> scopeFactory) {
    Snapshot base = transaction.getBase();
    Map<Long, TableDefinition> definitions = new LinkedHashMap<>();
    List<TableDefinition> droppedDomains = new ArrayList<>();
    for (Change change : transaction.listChanges()) {
      if (change instanceof Change.CreateTable(TableDefinition table)) {
        definitions.put(table.id(), table);
      } else if (change instanceof Change.AlterTable(TableDefinition table)) {
        definitions.put(table.id(), table);
      } else if (change instanceof Change.DropTable(long tableId)) {
        TableDefinition dropped =
            definitions.containsKey(tableId)
                ? definitions.remove(tableId)
                : findDefinition(base, tableId);
        if (dropped != null && EraseDomains.isDomain(dropped)) {
          droppedDomains.add(dropped);
        }
      }
    }
    List<Enrollment> enrollments =
        definitions.values().stream()
            .filter(EraseDomains::isMember)
            .map(member -> new Enrollment(findDefinition(base, member.id()), member))
            .filter(enrollment -> !enrollment.listAddedSets().isEmpty())
            .toList();
    if (!enrollments.isEmpty() || !droppedDomains.isEmpty()) {
      DomainEnrollment step = new DomainEnrollment(domains, transaction, scopeFactory.get());
      droppedDomains.forEach(step::requireDroppable);
      enrollments.forEach(step::applySets);
    }
  }

  private static @Nullable TableDefinition findDefinition(Snapshot snapshot, long tableId) {
    TableState table = snapshot.findTable(tableId);
    return table == null ? null : table.getDefinition();
  }

  private void requireDroppable(TableDefinition domain) {
    String name = EraseDomains.getDomainName(domain);
    transaction.recordCatalogReads(
        List.of(CatalogRead.EraseDomain.of(name, true, transaction.getBase())));
    DomainIndex index = new DomainIndex(scope.catalog().getSnapshot());
    List<TableDefinition> members = index.listMembers(domain.id());
    if (!members.isEmpty()) {
      throw WharfException.format(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop erase domain \"%s\", because it has %d members: see system.erase_domain_members",
          name,
          members.size());
    }
    if (index.countTombstones(TableKeys.listTombstoneSets(domain)) > 0
        && !scope.session().getSettings().isOn(Setting.IGNORE_ERASURES)) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot drop erase domain \"%s\", because its erased keys could be loaded again: discard them with SET LOCAL wharf.ignore_erasures = on",
          name);
    }
  }

  private void applySets(Enrollment enrollment) {
    TableDefinition member = enrollment.member();
    long rowCount = 0;
    // A new table without a file has neither rows nor history.
    if (enrollment.previous() != null
        || transaction.listChanges().stream()
            .anyMatch(
                change ->
                    change instanceof Change.WriteRows write && write.tableId() == member.id())) {
      StatementScope current = enrollment.joinsDomain() ? blockErasures(member) : scope;
      rowCount = domains.deleteKeys(current, member, enrollment.listAddedSets());
      long keyCount =
          new DomainIndex(current.keepSnapshot().catalog().getSnapshot())
              .countTombstones(enrollment.listAddedSets());
      EraseRunner.recordChange(scope, describeBatch(current.keepSnapshot(), member.id(), keyCount));
    }
    String domainName = EraseDomains.getDomainName(member);
    scope
        .session()
        .channel()
        .bufferNotice(
            enrollment.joinsDomain()
                ? "table \"%s\" joined erase domain \"%s\"%s, which removed %d rows"
                    .formatted(
                        member.name(),
                        domainName,
                        EraseDomains.isCopy(member) ? " as the copy of a member" : "",
                        rowCount)
                : "table \"%s\" got more erasures, which removed %d rows"
                    .formatted(member.name(), rowCount));
  }

  /** The batch continues those of the tables whose erasures the transaction has repeated. */
  private Change.Erase describeBatch(StatementScope current, long memberId, long keyCount) {
    List<Change.Erase> repetitions = new ArrayList<>();
    for (Change change : transaction.listChanges()) {
      if (change instanceof Change.Erase erase
          && erase.tableId() == memberId
          && erase.sourceId() != 0) {
        repetitions.add(
            EraseRunner.describeCopiedErasures(current, memberId, erase.sourceId(), keyCount, 0));
      }
    }
    return new Change.Erase(
        memberId,
        keyCount,
        findEarliest(repetitions, Change.Erase::originSequence),
        findEarliest(repetitions, Change.Erase::originMillis),
        0);
  }

  /** Ignores the values that are 0, and returns 0 if all are. */
  private static long findEarliest(List<Change.Erase> changes, ToLongFunction<Change.Erase> field) {
    return changes.stream().mapToLong(field).filter(value -> value > 0).min().orElse(0);
  }

  /** Makes the domain's erasures wait for this commit, which any of them would otherwise abort. */
  private StatementScope blockErasures(TableDefinition member) {
    List<ScanRead> reads =
        List.of(
            ScanRead.ofWholeTable(TableKeys.listTombstoneSets(member).getFirst().describeTable()));
    scope
        .transactions()
        .reserveReads(
            transaction.getSnapshotSequence(),
            List.of(member.id()),
            reads,
            false,
            scope.cancellation());
    StatementScope current = scope.refreshSnapshot();
    transaction.record(reads, List.of());
    return current;
  }
}
