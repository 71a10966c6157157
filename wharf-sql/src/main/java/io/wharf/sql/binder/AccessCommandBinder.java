package io.wharf.sql.binder;

import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.List;

/** Resolves the objects of a statement on privileges. Roles are resolved when it runs. */
final class AccessCommandBinder {
  private AccessCommandBinder() {}

  static BoundStatement bind(AccessCommand command, BindState state) {
    return new BoundStatement.ChangeAccess(
        command,
        switch (command) {
          case AccessCommand.GrantPrivileges grant -> resolveTarget(grant.target(), state);
          case AccessCommand.SetOwner change -> resolveTarget(change.target(), state);
          case AccessCommand.OnPolicies change -> resolveTarget(change.table(), state);
          case AccessCommand.RoleDefinition _,
              AccessCommand.SetRoleSetting _,
              AccessCommand.DropRoles _,
              AccessCommand.GrantRoles _,
              AccessCommand.ReassignOwned _,
              AccessCommand.DropOwned _ ->
              List.of();
        });
  }

  private static List<Catalog.Relation> resolveTarget(
      AccessCommand.Target target, BindState state) {
    RelationResolver resolver = state.getRelations();
    Catalog catalog = state.getContext().getCatalog();
    List<Catalog.Relation> relations = new ArrayList<>();
    switch (target) {
      case AccessCommand.Relations(List<QualifiedName> names, boolean ifExists) -> {
        for (QualifiedName name : names) {
          if (!ifExists || resolver.findRelation(name, catalog) != null) {
            RelationResolver.Match match = resolver.resolveRelation(name, catalog);
            RelationResolver.checkWritable(match.schemaName());
            relations.add(match.relation());
          }
        }
      }
      case AccessCommand.AllRelations all -> checkSchemas(all.schemaNames(), resolver);
      case AccessCommand.Schemas schemas -> checkSchemas(schemas.names(), resolver);
      case AccessCommand.FutureRelations future -> checkSchemas(future.schemaNames(), resolver);
      case AccessCommand.EraseDomain(String name) ->
          relations.add(new Catalog.Table(DomainBinder.resolveDomain(name, catalog)));
      case AccessCommand.Location _ -> {}
      case AccessCommand.Database database -> resolver.checkDatabase(database.name());
    }
    return relations;
  }

  private static void checkSchemas(List<String> schemaNames, RelationResolver resolver) {
    schemaNames.forEach(resolver::checkSchemaExists);
    schemaNames.forEach(RelationResolver::checkWritable);
  }
}
