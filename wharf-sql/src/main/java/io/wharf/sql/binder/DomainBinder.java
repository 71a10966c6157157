package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.ast.Command;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the statements on erase domains. */
final class DomainBinder {
  private DomainBinder() {}

  static BoundStatement bind(Command.OnDomain command, BindState state) {
    Catalog catalog = state.getContext().getCatalog();
    String name = command.domainName();
    return switch (command) {
      case Command.CreateDomain create -> bindCreate(create, state);
      case Command.DropDomain drop ->
          drop.ifExists() && catalog.findDomain(name) == null
              ? new BoundStatement.NoOperation("DROP ERASE DOMAIN")
              : new BoundStatement.DropDomain(resolveDomain(name, catalog));
      case Command.ExtendDomain extend -> {
        TableDefinition domain = resolveDomain(name, catalog);
        List<TableDefinition> members = catalog.listMembers(domain);
        TableDefinition source = state.getRelations().resolveTable(extend.member());
        if (!members.contains(source)) {
          throw WharfException.format(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "table \"%s\" is not a member of erase domain \"%s\": first set its option erase_domain",
              source.name(),
              name);
        }
        yield new BoundStatement.ExtendDomain(domain, members, source);
      }
      case Command.EraseFromDomain erase -> bindErase(erase, state);
    };
  }

  static TableDefinition resolveDomain(String name, Catalog catalog) {
    TableDefinition domain = catalog.findDomain(name);
    if (domain == null) {
      throw WharfException.format(
          SqlState.UNDEFINED_OBJECT, "erase domain \"%s\" does not exist", name);
    }
    return domain;
  }

  /** Returns null if {@code table} is no member, or if its domain has been dropped. */
  static @Nullable TableDefinition findDomainOf(TableDefinition table, Catalog catalog) {
    TableDefinition domain =
        EraseDomains.isMember(table) ? catalog.findDomain(EraseDomains.getDomainName(table)) : null;
    return domain != null && domain.id() == EraseDomains.getDomainId(table) ? domain : null;
  }

  private static BoundStatement bindCreate(Command.CreateDomain create, BindState state) {
    String name = create.domainName();
    if (state.getContext().getCatalog().findDomain(name) != null) {
      if (create.ifNotExists()) {
        return new BoundStatement.NoOperation("CREATE ERASE DOMAIN");
      }
      throw WharfException.format(
          SqlState.DUPLICATE_OBJECT, "erase domain \"%s\" already exists", name);
    }
    Type type = TypeResolver.resolveType(create.type());
    if (!EraseDomains.areCompatible(type, type)) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "erase domain \"%s\" is of type %s, not an integer, text, varchar or uuid",
          name,
          type);
    }
    return new BoundStatement.CreateDomain(
        EraseDomains.createDomain(state.getContext().allocateTableId(), name, type));
  }

  private static BoundStatement bindErase(Command.EraseFromDomain erase, BindState state) {
    Catalog catalog = state.getContext().getCatalog();
    TableDefinition domain = resolveDomain(erase.domainName(), catalog);
    Projection projection =
        Projection.extend(
            EraseBinder.bindDistinctKeys(erase.condition(), domain.fields().getFirst(), state),
            state);
    projection.append(
        "request_id",
        erase.requestId() == null
            ? PlanBuilders.createNull(Type.TEXT)
            : Coercions.coerce(
                ExpressionBinder.bindConstant(erase.requestId(), state),
                Type.TEXT,
                CastContext.ASSIGNMENT));
    return new BoundStatement.EraseFromDomain(
        domain,
        catalog.listMembers(domain),
        new LogicalStatement.Query(
            projection.build(), List.of("value", "request_id"), state.getNextVariableId()),
        state.getParameters().getTypes());
  }
}
