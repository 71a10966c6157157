package io.wharf.table;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TombstoneSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link EraseDomains} of {@code snapshot} and their members, in the order of their ids.
 */
public record DomainIndex(Snapshot snapshot) {
  public List<TableDefinition> listDomains() {
    return streamDefinitions().filter(EraseDomains::isDomain).toList();
  }

  /** Returns null if there is no such domain. */
  public @Nullable TableDefinition findDomain(String name) {
    return listDomains().stream()
        .filter(domain -> EraseDomains.getDomainName(domain).equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns null if the domain of {@code member} is not in the snapshot. */
  public @Nullable TableDefinition findDomainOf(TableDefinition member) {
    TableState domain = snapshot.findTable(EraseDomains.getDomainId(member));
    return domain == null ? null : domain.definition;
  }

  public List<TableDefinition> listMembers(long domainId) {
    return streamDefinitions()
        .filter(
            table -> EraseDomains.isMember(table) && EraseDomains.getDomainId(table) == domainId)
        .toList();
  }

  /** Returns whether {@code member} has tombstones that its domain lacks. */
  public boolean hasOwnErasures(TableDefinition member) {
    TableDefinition domain = findDomainOf(member);
    return domain != null && !EraseDomains.listMissingSets(domain, member).isEmpty();
  }

  /** A key that was erased twice counts twice. */
  public long countTombstones(List<TombstoneSet> sets) {
    return sets.stream()
        .map(set -> snapshot.findTable(set.describeTable().id()))
        .filter(Objects::nonNull)
        .mapToLong(TableState::getLiveRowCount)
        .sum();
  }

  private Stream<TableDefinition> streamDefinitions() {
    return snapshot.getTables().stream().map(TableState::getDefinition);
  }
}
