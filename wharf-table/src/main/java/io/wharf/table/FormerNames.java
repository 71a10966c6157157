package io.wharf.table;

import io.wharf.schema.TableDefinition;
import io.wharf.table.model.ErasureBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The names that tables have lost by a rename or a drop within the retained history. They link a
 * rebuilt table to its predecessor, which has another id. Immutable.
 *
 * @param namesByTable oldest first, so the last name of a dropped table ends at its drop
 */
public record FormerNames(PMap<Long, List<Name>> namesByTable) {
  static final FormerNames EMPTY = new FormerNames(TreePMap.empty());

  /** A name that the entry {@code endSequence} took from its table. */
  public record Name(String schemaName, String name, long endSequence) {
    public boolean matches(String otherSchemaName, String otherName) {
      return schemaName.equals(otherSchemaName) && name.equals(otherName);
    }
  }

  public List<Name> getNames(long tableId) {
    return namesByTable.getOrDefault(tableId, List.of());
  }

  /** Returns whether the table lost the name after the entry {@code sequence}. */
  public boolean hadNameAfter(long tableId, String schemaName, String name, long sequence) {
    return getNames(tableId).stream()
        .anyMatch(former -> former.matches(schemaName, name) && former.endSequence() > sequence);
  }

  /** Returns the ids of the tables that lost the name last, which are several only in one entry. */
  public List<Long> listLastHolders(String schemaName, String name) {
    long lastSequence =
        namesByTable.values().stream()
            .flatMap(List::stream)
            .filter(former -> former.matches(schemaName, name))
            .mapToLong(Name::endSequence)
            .reduce(0, Math::max);
    return namesByTable.keySet().stream()
        .filter(tableId -> hadNameAfter(tableId, schemaName, name, lastSequence - 1))
        .toList();
  }

  /**
   * Returns the ids of the dropped tables whose history may hold the rows of {@code batch}: those
   * that had the name which table {@code tableId} had after the batch's last ERASE, or had got by a
   * rename before its first.
   *
   * <p>Unrelated tables are built under one staging name and then renamed. So a table that lost the
   * name by a rename counts only if table {@code tableId} got it by a rename.
   */
  Set<Long> listDroppedPredecessors(
      long tableId, ErasureBatch batch, Map<Long, TableState> tables) {
    List<Name> ownNames = new ArrayList<>(getNames(tableId));
    TableState table = tables.get(tableId);
    if (table != null) {
      ownNames.add(
          new Name(table.definition.schemaName(), table.definition.name(), Long.MAX_VALUE));
    }
    if (ownNames.isEmpty()) {
      return Set.of();
    }
    Set<Long> predecessorIds = listDroppedHolders(tableId, ownNames, batch.lastSequence(), tables);
    if (ownNames.getFirst().endSequence() <= batch.firstSequence()) {
      predecessorIds.addAll(listDroppedHolders(tableId, ownNames, batch.firstSequence(), tables));
    }
    return predecessorIds;
  }

  /**
   * Returns the dropped tables that had the name which {@code tableId} had after {@code sequence}.
   */
  private Set<Long> listDroppedHolders(
      long tableId, List<Name> ownNames, long sequence, Map<Long, TableState> tables) {
    int lostCount = (int) ownNames.stream().filter(name -> name.endSequence() <= sequence).count();
    int ownIndex = Math.min(lostCount, ownNames.size() - 1);
    Name own = ownNames.get(ownIndex);
    Set<Long> predecessorIds = new TreeSet<>();
    namesByTable.forEach(
        (otherId, names) -> {
          if (otherId != tableId
              && !tables.containsKey(otherId)
              && (ownIndex > 0 ? names : List.of(names.getLast()))
                  .stream()
                      .anyMatch(
                          former ->
                              former.endSequence() <= sequence
                                  && former.matches(own.schemaName(), own.name()))) {
            predecessorIds.add(otherId);
          }
        });
    return predecessorIds;
  }

  /** Records the name of {@code previous} unless {@code next}, which is null for a drop, has it. */
  FormerNames recordChange(
      TableDefinition previous, @Nullable TableDefinition next, long sequence) {
    Name name = new Name(previous.schemaName(), previous.name(), sequence);
    return TableDefinition.isTemporarySchema(previous.schemaName())
            || (next != null && name.matches(next.schemaName(), next.name()))
        ? this
        : addName(previous.id(), name);
  }

  FormerNames addName(long tableId, Name name) {
    return new FormerNames(
        namesByTable.plus(
            tableId, Stream.concat(getNames(tableId).stream(), Stream.of(name)).toList()));
  }

  /** Removes the names that ended by {@code sequence}, unless an unfinished purge needs them. */
  FormerNames removeExpired(
      long sequence, Map<Long, List<ErasureBatch>> erasures, Map<Long, TableState> tables) {
    Set<Long> keptIds = new TreeSet<>();
    erasures.forEach(
        (tableId, batches) -> {
          for (ErasureBatch batch : batches) {
            if (batch.state() != ErasureBatch.State.PURGED) {
              keptIds.add(tableId);
              keptIds.addAll(listDroppedPredecessors(tableId, batch, tables));
            }
          }
        });
    PMap<Long, List<Name>> next = namesByTable;
    for (Map.Entry<Long, List<Name>> table : namesByTable.entrySet()) {
      if (table.getValue().getFirst().endSequence() <= sequence
          && !keptIds.contains(table.getKey())) {
        List<Name> names =
            table.getValue().stream().filter(name -> name.endSequence() > sequence).toList();
        next = names.isEmpty() ? next.minus(table.getKey()) : next.plus(table.getKey(), names);
      }
    }
    return new FormerNames(next);
  }
}
