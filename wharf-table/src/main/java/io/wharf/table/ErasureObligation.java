package io.wharf.table;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureGuard.Name;
import io.wharf.table.model.Securable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An erased permanent table that a transaction drops or renames, or whose reserved name it uses. An
 * erase domain counts as one, and reserves the names of its dropped members.
 *
 * @param table its last definition
 * @param lostNames the names that its erasures apply to, and that it does not have at the end
 * @param hasErasedName whether it ends under a name that its erasures apply to
 * @param heirIds the permanent tables that survive, and ran {@code ERASE ... LIKE} on it
 */
public record ErasureObligation(
    TableDefinition table,
    String ownerName,
    Set<Name> lostNames,
    boolean hasErasedName,
    List<Long> heirIds) {
  /** Returns the obligations of the transaction that applies {@code changes} to {@code base}. */
  public static List<ErasureObligation> listAll(Snapshot base, List<Change> changes) {
    return new Finder(base, base.overlay(changes)).listObligations(changes);
  }

  private static final class Finder {
    private final Snapshot base;
    private final Snapshot end;
    private final Map<Long, TableDefinition> definitions = new HashMap<>();
    private final Map<Securable, String> ownerNames = new HashMap<>();
    private final Map<Long, Set<Name>> erasedNames = new TreeMap<>();
    private final Map<Long, List<Long>> heirIds = new HashMap<>();

    Finder(Snapshot base, Snapshot end) {
      this.base = base;
      this.end = end;
    }

    List<ErasureObligation> listObligations(List<Change> changes) {
      base.erasureGuards.keySet().forEach(this::addCommittedTable);
      changes.forEach(this::addChange);
      List<ErasureObligation> obligations = new ArrayList<>();
      erasedNames.forEach(
          (tableId, names) -> {
            TableDefinition table = requireNonNull(definitions.get(tableId));
            if (!hasErasures(end, table)
                || (EraseDomains.isDomain(table) && end.findTable(tableId) == null)) {
              return;
            }
            boolean isLive = end.findTable(tableId) != null;
            boolean hasErasedName = isLive && names.remove(Name.of(table));
            if (!isLive
                || !List.copyOf(names).equals(base.getErasureGuard(tableId).reservedNames())
                || names.stream()
                    .anyMatch(name -> end.hasRelation(name.schemaName(), name.name()))) {
              Securable object = Securable.of(table);
              obligations.add(
                  new ErasureObligation(
                      table,
                      ownerNames.getOrDefault(object, base.access.getList(object).ownerName()),
                      names,
                      hasErasedName,
                      heirIds.getOrDefault(tableId, List.of())));
            }
          });
      return obligations;
    }

    private void addChange(Change change) {
      if (change instanceof Change.CreateTable(TableDefinition table)) {
        definitions.put(table.id(), table);
      } else if (change instanceof Change.AlterTable(TableDefinition table)) {
        addCommittedTable(table.id());
        definitions.put(table.id(), table);
      } else if (change instanceof Change.DropTable(long tableId)) {
        addCommittedTable(tableId);
      } else if (change instanceof Change.SetOwner(Securable object, String ownerName)) {
        ownerNames.put(object, ownerName);
      } else if (change instanceof Change.Erase erase
          && (erase.keyCount() > 0 || erase.sourceId() != 0)) {
        addErasure(erase);
      }
    }

    private void addErasure(Change.Erase erase) {
      addCommittedTable(erase.tableId());
      addCommittedTable(erase.sourceId());
      TableDefinition table = requireNonNull(definitions.get(erase.tableId()));
      // The erasures of a domain do not concern the name of a member that is only a copy.
      if (TableDefinition.isTemporarySchema(table.schemaName())
          || (erase.sourceId() == 0 && EraseDomains.isDomainOrMember(table))) {
        return;
      }
      TableState last = end.findTable(table.id());
      if (last != null && erase.sourceId() != 0 && erase.sourceId() != table.id()) {
        heirIds.computeIfAbsent(erase.sourceId(), _ -> new ArrayList<>()).add(table.id());
        TableDefinition source = requireNonNull(definitions.get(erase.sourceId()));
        Name lastName = Name.of(last.definition);
        if (Name.of(source).equals(lastName)
            || findCommittedName(source.id()).filter(lastName::equals).isPresent()
            || erasedNames.getOrDefault(source.id(), Set.of()).contains(lastName)) {
          // The table replaces its source, so the erasures do not concern its staging name.
          return;
        }
      }
      erasedNames.computeIfAbsent(table.id(), _ -> new TreeSet<>()).add(Name.of(table));
    }

    private void addCommittedTable(long tableId) {
      TableState state = base.findTable(tableId);
      if (state == null || definitions.putIfAbsent(tableId, state.definition) != null) {
        return;
      }
      if (hasErasures(base, state.definition)
          && !(EraseDomains.isMember(state.definition)
              ? EraseDomains.isCopy(state.definition)
              : base.getErasureGuard(tableId).isReleased())
          && !TableDefinition.isTemporarySchema(state.definition.schemaName())) {
        Set<Name> names = new TreeSet<>(base.getErasureGuard(tableId).reservedNames());
        // Another relation's name must not make every later transaction fail.
        names.removeIf(name -> base.hasRelation(name.schemaName(), name.name()));
        names.add(Name.of(state.definition));
        erasedNames.put(tableId, names);
      }
    }

    private Optional<Name> findCommittedName(long tableId) {
      return Optional.ofNullable(base.findTable(tableId)).map(table -> Name.of(table.definition));
    }

    /** A member's successor must get the later erasures of the domain, even if it has none yet. */
    private static boolean hasErasures(Snapshot snapshot, TableDefinition table) {
      return EraseDomains.isDomainOrMember(table)
          || new DomainIndex(snapshot).countTombstones(TableKeys.listTombstoneSets(table)) > 0;
    }
  }
}
