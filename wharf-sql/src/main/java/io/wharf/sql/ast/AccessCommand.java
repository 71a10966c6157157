package io.wharf.sql.ast;

import io.wharf.schema.Privilege;
import io.wharf.schema.RoleAttribute;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement that changes roles, owners or privileges. */
public sealed interface AccessCommand extends Statement {
  /** The role name that CURRENT_USER and CURRENT_ROLE are parsed to. */
  String CURRENT_USER = "current_user";

  String commandTag();

  /** The argument of PASSWORD: a password, a verifier, or "" for NULL. */
  record Password(String text) {
    @Override
    public String toString() {
      return "<redacted>";
    }
  }

  /**
   * The options of CREATE ROLE or ALTER ROLE. Each is null or absent unless the statement names it.
   */
  record RoleOptions(
      @Nullable Boolean isAdministrator,
      @Nullable Boolean canLogin,
      @Nullable Password password,
      @Nullable String validUntil,
      @Nullable Integer connectionLimit,
      Map<RoleAttribute, Boolean> attributes) {}

  /** A statement with the options of one role. */
  sealed interface RoleDefinition extends AccessCommand {
    String name();

    RoleOptions options();
  }

  /** CREATE ROLE, USER or GROUP. {@code groupNames} are those of IN ROLE. */
  record CreateRole(String name, boolean isUser, RoleOptions options, List<String> groupNames)
      implements RoleDefinition {
    @Override
    public String commandTag() {
      return "CREATE ROLE";
    }
  }

  /** ALTER ROLE with options. */
  record AlterRole(String name, RoleOptions options) implements RoleDefinition {
    @Override
    public String commandTag() {
      return "ALTER ROLE";
    }
  }

  /**
   * ALTER ROLE with SET or RESET.
   *
   * @param settingName null for RESET ALL
   * @param values empty for RESET
   */
  record SetRoleSetting(String name, @Nullable String settingName, List<String> values)
      implements AccessCommand {
    @Override
    public String commandTag() {
      return "ALTER ROLE";
    }
  }

  /** DROP ROLE. */
  record DropRoles(List<String> names, boolean ifExists) implements AccessCommand {
    @Override
    public String commandTag() {
      return "DROP ROLE";
    }
  }

  /**
   * GRANT or REVOKE of roles. {@code namesAdminOption} stands for WITH ADMIN OPTION or ADMIN OPTION
   * FOR.
   */
  record GrantRoles(
      boolean isGranted,
      List<String> groupNames,
      List<String> memberNames,
      boolean namesAdminOption)
      implements AccessCommand {
    @Override
    public String commandTag() {
      return isGranted ? "GRANT ROLE" : "REVOKE ROLE";
    }
  }

  /**
   * GRANT, REVOKE or ALTER DEFAULT PRIVILEGES.
   *
   * @param privileges those on whole objects: empty for ALL, and null if each has a column list
   */
  record GrantPrivileges(
      boolean isGranted,
      @Nullable Set<Privilege> privileges,
      List<ColumnPrivileges> columnPrivileges,
      Target target,
      List<String> granteeNames)
      implements AccessCommand {
    @Override
    public String commandTag() {
      if (target instanceof FutureRelations) {
        return "ALTER DEFAULT PRIVILEGES";
      }
      return isGranted ? "GRANT" : "REVOKE";
    }
  }

  /** Privileges with a column list. {@code privileges} is empty for ALL. */
  record ColumnPrivileges(Set<Privilege> privileges, List<String> columnNames) {}

  /** A statement on the row policies of one table. */
  sealed interface OnPolicies extends AccessCommand {
    Relations table();
  }

  /** ALTER TABLE with ROW LEVEL SECURITY. Each flag is null unless the statement names it. */
  record SetRowSecurity(Relations table, @Nullable Boolean isEnabled, @Nullable Boolean isForced)
      implements OnPolicies {
    @Override
    public String commandTag() {
      return "ALTER TABLE";
    }
  }

  /** The clauses TO, USING and WITH CHECK. Each is null unless the statement has it. */
  record PolicyClauses(
      @Nullable List<String> roleNames, @Nullable String usingText, @Nullable String checkText) {}

  /** CREATE POLICY. {@code command} is null for ALL. */
  record CreatePolicy(
      String name,
      Relations table,
      boolean isPermissive,
      @Nullable Privilege command,
      PolicyClauses clauses)
      implements OnPolicies {
    @Override
    public String commandTag() {
      return "CREATE POLICY";
    }
  }

  /** ALTER POLICY. {@code newName} is null without RENAME TO. */
  record AlterPolicy(String name, Relations table, @Nullable String newName, PolicyClauses clauses)
      implements OnPolicies {
    @Override
    public String commandTag() {
      return "ALTER POLICY";
    }
  }

  /** DROP POLICY. Its IF EXISTS is that of {@code table}. */
  record DropPolicy(String name, Relations table) implements OnPolicies {
    @Override
    public String commandTag() {
      return "DROP POLICY";
    }
  }

  /** ALTER TABLE, VIEW or SCHEMA with OWNER TO. */
  record SetOwner(String commandTag, Target target, String ownerName) implements AccessCommand {}

  /** REASSIGN OWNED. */
  record ReassignOwned(List<String> names, String ownerName) implements AccessCommand {
    @Override
    public String commandTag() {
      return "REASSIGN OWNED";
    }
  }

  /** DROP OWNED. */
  record DropOwned(List<String> names) implements AccessCommand {
    @Override
    public String commandTag() {
      return "DROP OWNED";
    }
  }

  /** The objects that a statement names. */
  sealed interface Target {}

  /** Tables and views. */
  record Relations(List<QualifiedName> names, boolean ifExists) implements Target {}

  /** ALL TABLES IN SCHEMA, which includes views. */
  record AllRelations(List<String> schemaNames) implements Target {}

  /** Schemas. */
  record Schemas(List<String> names) implements Target {}

  /** An erase domain. */
  record EraseDomain(String name) implements Target {}

  /** A directory or an S3 prefix. */
  record Location(String prefix) implements Target {}

  /** The database. */
  record Database(String name) implements Target {}

  /** The tables and views that roles will create, in any schema if {@code schemaNames} is empty. */
  record FutureRelations(List<String> creatorNames, List<String> schemaNames) implements Target {}
}
