package io.wharf.coordinator.statement;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.TableSuccession;
import io.wharf.table.access.AccessList;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Securable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Describes the grants and the row security that a table lacks after it takes another's name. */
final class ReplacedTableNotices {
  private ReplacedTableNotices() {}

  /** {@code transaction} is about to commit, so it has had the chance to repeat them. */
  static List<String> listNotices(Transaction transaction) {
    Snapshot base = transaction.getBase();
    List<String> notices = new ArrayList<>();
    for (TableSuccession succession : TableSuccession.listAll(base, transaction.listChanges())) {
      Snapshot end = transaction.beginStatement(base);
      TableState predecessor = base.findTable(succession.predecessorId());
      TableState successor = end.findTable(succession.successorId());
      if (predecessor == null || successor == null) {
        continue;
      }
      Set<String> granteeNames =
          findLostGrantees(base, predecessor.getDefinition(), end, successor.getDefinition());
      if (!granteeNames.isEmpty()) {
        notices.add(
            "table \"%s\" lacks privileges that the table it replaces granted to %s: repeat the GRANT"
                .formatted(succession.name(), String.join(", ", granteeNames)));
      }
      if (base.getAccess().getRowSecurity(succession.predecessorId()).isEnabled()
          && !end.getAccess().getRowSecurity(succession.successorId()).isEnabled()) {
        notices.add(
            "table \"%s\" lacks the row security of the table it replaces, so each grant covers all rows: enable it, and create the policies again"
                .formatted(succession.name()));
      }
    }
    return notices;
  }

  private static Set<String> findLostGrantees(
      Snapshot base, TableDefinition predecessor, Snapshot end, TableDefinition successor) {
    AccessList tableList = end.getAccess().getList(Securable.ofTable(successor.id()));
    Set<String> names = new TreeSet<>();
    addLostGrantees(
        base.getAccess().getList(Securable.ofTable(predecessor.id())), tableList, tableList, names);
    for (Field field : predecessor.fields()) {
      Field namesake = successor.findField(field.name());
      if (namesake != null) {
        addLostGrantees(
            base.getAccess().getList(Securable.ofColumn(predecessor.id(), field.id())),
            end.getAccess().getList(Securable.ofColumn(successor.id(), namesake.id())),
            tableList,
            names);
      }
    }
    return names;
  }

  /** A grantee keeps a privilege that it has in {@code next} or in the successor's own list. */
  private static void addLostGrantees(
      AccessList previous, AccessList next, AccessList tableList, Set<String> names) {
    previous
        .grants()
        .forEach(
            (name, privileges) -> {
              if (!name.equals(tableList.ownerName())
                  && !next.withPrivileges(name, tableList.getPrivileges(name), true)
                      .getPrivileges(name)
                      .containsAll(privileges)) {
                names.add(name);
              }
            });
  }
}
