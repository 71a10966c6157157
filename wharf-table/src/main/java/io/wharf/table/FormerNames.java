package io.wharf.table;

import io.wharf.schema.TableDefinition;
import io.wharf.table.model.ErasureBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The names that the tables of the retained history have lost by a rename or a drop. They link a
 * rebuilt table to its predecessor, which has another id. Immutable.
 *
 * @param namesByTable oldest first, so the last name of a dropped table ends at its drop
 */
public record FormerNames(PMap<Long, List<Name>> namesByTable) {
  static final FormerNames EMPTY = new FormerNames(TreePMap.empty());

  /**
   * A name that the entry {@code endSequence} took from its table.
   *
   * @param ownerName the table's owner at that entry, or empty if unknown
   * @param hadAdoptedLocations whether the entry dropped the table, and {@link
   *     AdoptionHistory#hasAdoptedFile} held
   */
  public record Name(
      String schemaName,
      String name,
      long endSequence,
      String ownerName,
      boolean hadAdoptedLocations) {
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

  /** Returns the last entry that took the name of {@code holder} from the table, or 0. */
  public long findEndSequence(long tableId, TableDefinition holder) {
    return getNames(tableId).stream()
        .filter(former -> former.matches(holder.schemaName(), holder.name()))
        .mapToLong(Name::endSequence)
        .reduce(0, Math::max);
  }

  /** Returns the last table that was dropped with adopted locations under {@code holder}'s name. */
  public Optional<Long> findDroppedAdopter(TableDefinition holder) {
    return namesByTable.keySet().stream()
        .filter(id -> getNames(id).getLast().hadAdoptedLocations())
        .filter(id -> getNames(id).getLast().matches(holder.schemaName(), holder.name()))
        .max(Comparator.comparingLong(id -> getNames(id).getLast().endSequence()));
  }

  /**
   * Returns the last table with adopted locations, dropped or not, that lost {@code holder}'s name
   * within the retained history of {@code snapshot}.
   */
  public Optional<Long> findLastAdopter(TableDefinition holder, Snapshot snapshot) {
    long oldestSequence = snapshot.getWarehouseWatermark().snapshotSequence();
    return namesByTable.keySet().stream()
        .filter(id -> id != holder.id() && findEndSequence(id, holder) > oldestSequence)
        .sorted(Comparator.comparingLong(id -> -findEndSequence(id, holder)))
        .filter(
            id -> {
              TableState table = snapshot.findTable(id);
              return table == null
                  ? getNames(id).getLast().hadAdoptedLocations()
                  : AdoptionHistory.hasAdoptedFile(table);
            })
        .findFirst();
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

  /** Returns the predecessors of {@code batch} that are dropped, and still have their names. */
  Set<Long> listDroppedPredecessors(ErasureBatch batch, Map<Long, TableState> tables) {
    return batch.predecessorIds().stream()
        .filter(id -> !tables.containsKey(id) && namesByTable.containsKey(id))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Returns the tables that table {@code tableId} has replaced, for an ERASE on it at {@code
   * sequence}: the earlier holders of any name that it has had.
   *
   * <p>Unrelated tables share staging names too. So a shared name needs two of three indications:
   * the ERASE used the name; the name was handed over, by a drop or to a renamed table; and both
   * tables have one owner.
   *
   * <p>The names that a predecessor had until it handed one over count too, unless that one may be
   * a staging name. Its later names do not, because unrelated tables are dropped under them. Nor do
   * its own staging name and the names from which it was renamed back.
   *
   * @param isRepetition true for {@code ERASE ... LIKE}, which a rebuild runs under its staging
   *     name
   * @param presentNames returns a table's name and owner, or null if it is dropped
   */
  Set<Long> findPredecessors(
      long tableId,
      long sequence,
      boolean isRepetition,
      LongFunction<@Nullable Name> presentNames) {
    List<Name> ownNames = new ArrayList<>(getNames(tableId));
    Name present = presentNames.apply(tableId);
    if (present != null) {
      ownNames.add(present);
    }
    int lostCount = (int) ownNames.stream().filter(name -> name.endSequence() <= sequence).count();
    int erasedIndex = Math.min(lostCount, ownNames.size() - 1);
    Set<String> ownerNames = new HashSet<>();
    ownNames.subList(0, erasedIndex + 1).forEach(name -> ownerNames.add(name.ownerName()));
    ownerNames.remove("");
    Set<Long> predecessorIds = new TreeSet<>();
    Set<List<Object>> searchedNames = new HashSet<>();
    // The latest comes first, so the first search for a name covers the others.
    Queue<HeldName> pending =
        new PriorityQueue<>(Comparator.comparingLong(held -> -held.getName().endSequence()));
    Set<List<Object>> queuedNames = new HashSet<>();
    Consumer<HeldName> enqueue =
        held -> {
          if (held.index() >= 0 && queuedNames.add(List.of(held.tableId(), held.index()))) {
            pending.add(held);
          }
        };
    enqueue.accept(new HeldName(tableId, ownNames, erasedIndex));
    while (!pending.isEmpty()) {
      HeldName held = pending.remove();
      int index = held.index();
      enqueue.accept(new HeldName(held.tableId(), held.names(), index - 1));
      if (held.tableId() != tableId && (held.isReverted() || isStagingName(held))) {
        continue;
      }
      Name own = held.getName();
      boolean isErasedName = held.tableId() == tableId && index == erasedIndex;
      // A swap in one commit passes through a temporary name.
      boolean wasRenamed =
          index > 0
              && (isErasedName || held.names().get(index - 1).endSequence() < own.endSequence());
      if (!searchedNames.add(List.of(own.name(), wasRenamed))) {
        continue;
      }
      namesByTable.forEach(
          (otherId, names) -> {
            for (int otherIndex = 0; otherIndex < names.size(); otherIndex++) {
              Name former = names.get(otherIndex);
              if (otherId == tableId
                  || !former.matches(own.schemaName(), own.name())
                  || former.endSequence() > Math.min(sequence, own.endSequence())) {
                continue;
              }
              Name otherPresent = presentNames.apply(otherId);
              Name last = otherPresent != null ? otherPresent : names.getLast();
              boolean isHandover = wasRenamed || former.equals(last);
              boolean hasSameOwner = ownerNames.contains(last.ownerName());
              if (isHandover
                  ? isErasedName || hasSameOwner
                  : isErasedName && hasSameOwner && !isRepetition) {
                predecessorIds.add(otherId);
                if (isHandover
                    && hasSameOwner
                    && (isErasedName
                        ? wasRenamed || !isRepetition
                        : wasRenamed && !held.isReverted())) {
                  enqueue.accept(new HeldName(otherId, names, otherIndex));
                }
              }
            }
          });
    }
    return predecessorIds;
  }

  /** Returns whether the table was created under the name, and then took that of another table. */
  private boolean isStagingName(HeldName held) {
    if (held.index() > 0 || held.names().size() < 2) {
      return false;
    }
    Name next = held.names().get(1);
    return namesByTable.values().stream()
        .flatMap(List::stream)
        .anyMatch(
            former ->
                former.matches(next.schemaName(), next.name())
                    && former.endSequence() <= held.getName().endSequence());
  }

  /** The name at {@code index} of the {@code names} of a table. */
  private record HeldName(long tableId, List<Name> names, int index) {
    Name getName() {
      return names.get(index);
    }

    /** Returns whether the table later got back an earlier name, as when a rebuild is undone. */
    boolean isReverted() {
      Set<String> earlierNames =
          names.subList(0, index).stream().map(Name::name).collect(Collectors.toSet());
      return names.subList(index + 1, names.size()).stream()
          .anyMatch(later -> earlierNames.contains(later.name()));
    }
  }

  /** Records the name of {@code table} unless {@code next}, which is null for a drop, has it. */
  FormerNames recordChange(
      TableState table, @Nullable TableDefinition next, long sequence, String ownerName) {
    TableDefinition previous = table.definition;
    Name name =
        new Name(
            previous.schemaName(),
            previous.name(),
            sequence,
            ownerName,
            next == null && AdoptionHistory.hasAdoptedFile(table));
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

  /**
   * Removes the tables that were dropped by {@code sequence}, unless an unfinished purge needs
   * them. Of a name that another table lost repeatedly by then, it keeps the first and the last
   * loss.
   */
  FormerNames removeExpired(
      long sequence, Map<Long, List<ErasureBatch>> erasures, Map<Long, TableState> tables) {
    Set<Long> keptIds = new TreeSet<>();
    erasures.forEach(
        (tableId, batches) -> {
          for (ErasureBatch batch : batches) {
            if (batch.state() != ErasureBatch.State.PURGED) {
              keptIds.add(tableId);
              keptIds.addAll(listDroppedPredecessors(batch, tables));
            }
          }
        });
    PMap<Long, List<Name>> next = namesByTable;
    for (Map.Entry<Long, List<Name>> table : namesByTable.entrySet()) {
      if (table.getValue().getFirst().endSequence() <= sequence
          && !keptIds.contains(table.getKey())) {
        List<Name> names = table.getValue();
        next =
            !tables.containsKey(table.getKey()) && names.getLast().endSequence() <= sequence
                ? next.minus(table.getKey())
                : next.plus(table.getKey(), removeRepetitions(names, sequence));
      }
    }
    return new FormerNames(next);
  }

  private static List<Name> removeRepetitions(List<Name> names, long sequence) {
    List<String> texts = names.stream().map(Name::name).toList();
    return IntStream.range(0, names.size())
        .filter(
            index ->
                names.get(index).endSequence() > sequence
                    || texts.indexOf(texts.get(index)) == index
                    || texts.lastIndexOf(texts.get(index)) == index)
        .mapToObj(names::get)
        .toList();
  }
}
