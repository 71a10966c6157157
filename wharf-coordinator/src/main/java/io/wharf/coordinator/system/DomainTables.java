package io.wharf.coordinator.system;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.system.SystemTable.Column;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.binder.ErasureRequestsView;
import io.wharf.table.DomainIndex;
import io.wharf.table.model.Securable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.List;

/** The system tables of erase domains. */
final class DomainTables {
  private record DomainRow(TableDefinition domain, String ownerName, int memberCount) {}

  private record MemberRow(TableDefinition table, boolean hasOwnErasures) {}

  private DomainTables() {}

  static SystemTable<?> createDomains() {
    return new SystemTable<DomainRow>(
        "system.erase_domains",
        session -> {
          DomainIndex index = new DomainIndex(session.getSnapshot());
          return index.listDomains().stream()
              .map(
                  domain ->
                      new DomainRow(
                          domain,
                          session
                              .getSnapshot()
                              .getAccess()
                              .getList(Securable.of(domain))
                              .ownerName(),
                          index.listMembers(domain.id()).size()))
              .toList();
        },
        List.of(
            Column.ofText("name", row -> EraseDomains.getDomainName(row.domain())),
            Column.ofText("type", row -> row.domain().fields().getFirst().type()),
            Column.ofText("owner", DomainRow::ownerName),
            Column.ofBigint("member_count", DomainRow::memberCount)));
  }

  static SystemTable<?> createMembers() {
    return new SystemTable<MemberRow>(
        "system.erase_domain_members",
        session -> {
          DomainIndex index = new DomainIndex(session.getSnapshot());
          return index.listDomains().stream()
              .flatMap(domain -> index.listMembers(domain.id()).stream())
              .map(member -> new MemberRow(member, index.hasOwnErasures(member)))
              .toList();
        },
        List.of(
            Column.ofText("domain_name", row -> EraseDomains.getDomainName(row.table())),
            Column.ofText("schema_name", row -> row.table().schemaName()),
            Column.ofText("table_name", row -> row.table().name()),
            Column.ofText(
                "column_name", row -> requireNonNull(TableKeys.findEraseKey(row.table())).name()),
            Column.ofBoolean("is_copy", row -> EraseDomains.isCopy(row.table())),
            Column.ofBoolean("has_own_erasures", MemberRow::hasOwnErasures)));
  }

  /** Returns {@link ErasureRequestsView#DOMAINS_SOURCE}. */
  static SystemTable<?> createAuditedDomains() {
    return new SystemTable<Value>(
        ErasureRequestsView.DOMAINS_SOURCE,
        session -> {
          Authorizer user = session.getAccessPolicy();
          return user.canMonitor()
              ? List.of(Value.NULL)
              : new DomainIndex(user.snapshot())
                  .listDomains().stream()
                      .filter(
                          domain ->
                              user.getAccess()
                                  .hasPrivilege(user.role(), Securable.of(domain), Privilege.ERASE))
                      .<Value>map(domain -> Value.of(domain.id()))
                      .toList();
        },
        List.of(new Column<>("domain_id", Type.BIGINT, id -> id)));
  }
}
