package io.wharf.coordinator.access;

import static java.util.Objects.requireNonNullElse;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Privilege;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.StoredViews;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.binder.BindContext;
import io.wharf.sql.binder.Catalog;
import io.wharf.sql.binder.RowPolicies;
import io.wharf.sql.collection.Lists;
import io.wharf.table.access.AccessControl;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import io.wharf.table.model.RowSecurity;
import java.util.ArrayList;
import java.util.List;

/**
 * Authorizes the statements on row policies, which need the table's ownership, and returns their
 * changes.
 */
public record PolicyCommands(Authorizer user, BindContext context) {
  private static final int MAX_POLICY_COUNT = 1000;

  /** {@code relations} is empty if the statement has IF EXISTS, and there is no such table. */
  public List<Change> planChange(
      AccessCommand.OnPolicies command, List<Catalog.Relation> relations) {
    if (relations.isEmpty()) {
      return List.of();
    }
    if (!(relations.getFirst() instanceof Catalog.Table(TableDefinition table))
        || StoredViews.isStoredView(table)) {
      throw WharfException.format(
          SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a table", command.table().names().getFirst());
    }
    PrivilegeCommands.requirePermanent(table.schemaName(), table.name());
    user.requireOwner(table);

    RowSecurity security = user.getAccess().getRowSecurity(table.id());
    RowSecurity next =
        switch (command) {
          case AccessCommand.SetRowSecurity set ->
              new RowSecurity(
                  security.version() + 1,
                  requireNonNullElse(set.isEnabled(), security.isEnabled()),
                  requireNonNullElse(set.isForced(), security.isForced()),
                  security.policies());
          case AccessCommand.CreatePolicy create ->
              addPolicy(
                  security.policies(),
                  security,
                  applyClauses(
                      new RowPolicy(
                          create.name(),
                          create.isPermissive(),
                          create.command(),
                          List.of(Role.PUBLIC),
                          null,
                          null),
                      create.name(),
                      create.clauses(),
                      table),
                  table);
          case AccessCommand.AlterPolicy alter ->
              addPolicy(
                  listOtherPolicies(security, alter.name()),
                  security,
                  applyClauses(
                      getPolicy(security, alter.name(), table),
                      requireNonNullElse(alter.newName(), alter.name()),
                      alter.clauses(),
                      table),
                  table);
          case AccessCommand.DropPolicy drop ->
              security.withPolicies(
                  listOtherPolicies(
                      security,
                      drop.table().ifExists()
                          ? drop.name()
                          : getPolicy(security, drop.name(), table).name()));
        };
    return List.of(new Change.SetRowSecurity(table.id(), next));
  }

  /**
   * Returns the changes that remove {@code roleNames} from all policies, and drop those that have
   * no other role.
   */
  static List<Change> planRoleRemoval(List<String> roleNames, AccessControl access) {
    List<Change> changes = new ArrayList<>();
    access
        .getStoredRowSecurity()
        .forEach(
            (tableId, security) -> {
              if (roleNames.stream().anyMatch(security::namesRole)) {
                changes.add(
                    new Change.SetRowSecurity(
                        tableId,
                        security.withPolicies(
                            security.policies().stream()
                                .map(
                                    policy ->
                                        policy.withRoleNames(
                                            policy.roleNames().stream()
                                                .filter(name -> !roleNames.contains(name))
                                                .toList()))
                                .filter(policy -> !policy.roleNames().isEmpty())
                                .toList())));
              }
            });
    return changes;
  }

  private RowPolicy applyClauses(
      RowPolicy policy, String name, AccessCommand.PolicyClauses clauses, TableDefinition table) {
    Privilege command = policy.command();
    if (clauses.usingText() != null && command == Privilege.INSERT) {
      throw new WharfException(
          SqlState.SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT");
    }
    if (clauses.checkText() != null
        && (command == Privilege.SELECT || command == Privilege.DELETE)) {
      throw new WharfException(
          SqlState.SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE");
    }
    return new RowPolicy(
        name,
        policy.isPermissive(),
        command,
        clauses.roleNames() == null ? policy.roleNames() : resolveRoleNames(clauses.roleNames()),
        clauses.usingText() == null
            ? policy.using()
            : RowPolicies.resolveCondition(clauses.usingText(), table, context),
        clauses.checkText() == null
            ? policy.check()
            : RowPolicies.resolveCondition(clauses.checkText(), table, context));
  }

  private List<String> resolveRoleNames(List<String> names) {
    return names.contains(Role.PUBLIC)
        ? List.of(Role.PUBLIC)
        : names.stream().map(name -> user.resolveRole(name).name()).distinct().sorted().toList();
  }

  private static RowSecurity addPolicy(
      List<RowPolicy> others, RowSecurity security, RowPolicy policy, TableDefinition table) {
    if (others.stream().anyMatch(other -> other.name().equals(policy.name()))) {
      throw WharfException.format(
          SqlState.DUPLICATE_OBJECT,
          "policy \"%s\" for table \"%s\" already exists",
          policy.name(),
          table.name());
    }
    if (others.size() >= MAX_POLICY_COUNT) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "table \"%s\" has %d policies, which is the limit: let one policy look users up in a table",
          table.name(),
          MAX_POLICY_COUNT);
    }
    return security.withPolicies(Lists.concatenate(others, List.of(policy)));
  }

  private static List<RowPolicy> listOtherPolicies(RowSecurity security, String name) {
    return security.policies().stream().filter(policy -> !policy.name().equals(name)).toList();
  }

  private static RowPolicy getPolicy(RowSecurity security, String name, TableDefinition table) {
    RowPolicy policy = security.findPolicy(name);
    if (policy == null) {
      throw WharfException.format(
          SqlState.UNDEFINED_OBJECT,
          "policy \"%s\" for table \"%s\" does not exist",
          name,
          table.name());
    }
    return policy;
  }
}
