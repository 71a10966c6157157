package io.wharf.sql.binder;

import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which rows one role may read and change. A refusal is an error with SQLSTATE 42501. */
public interface AccessPolicy {
  /** For binding that executes nothing, such as the description of a view's columns. */
  AccessPolicy UNRESTRICTED =
      new AccessPolicy() {
        @Override
        public void requirePrivilege(TableDefinition table, Privilege privilege) {}

        @Override
        public boolean canSelect(TableDefinition table) {
          return true;
        }

        @Override
        public void requireGrant(
            TableDefinition table, Privilege privilege, @Nullable Field column) {}

        @Override
        public boolean hasGrant(
            TableDefinition table, Privilege privilege, @Nullable Field column) {
          return true;
        }

        @Override
        public @Nullable List<RowPolicy> findRowPolicies(TableDefinition table) {
          return null;
        }

        @Override
        public boolean canMonitor() {
          return true;
        }

        @Override
        public void requireOwner(ViewDefinition view) {}

        @Override
        public void requireSchemaUsage(String schemaName) {}

        @Override
        public void recordAccessLookup(
            @Nullable String roleName,
            boolean includesPrivileges,
            @Nullable List<Catalog.Relation> relations) {}

        @Override
        public long getOwnerId(Catalog.Relation relation) {
          return 0;
        }

        @Override
        public void requireOwnerOfBoth(Catalog.Relation source, TableDefinition table) {}

        @Override
        public AccessPolicy enterView(ViewDefinition view) {
          return this;
        }
      };

  /**
   * Requires {@code privilege} on all columns and rows, so it refuses a role under row policies.
   */
  void requirePrivilege(TableDefinition table, Privilege privilege);

  /**
   * Requires {@code privilege} on {@code column}, or on the table if that is null. The caller must
   * apply the {@link #findRowPolicies row policies}.
   */
  void requireGrant(TableDefinition table, Privilege privilege, @Nullable Field column);

  /** Returns whether {@link #requireGrant} would succeed. */
  boolean hasGrant(TableDefinition table, Privilege privilege, @Nullable Field column);

  /**
   * Returns the policies that apply to the role now, in every version of the table, or null if it
   * is exempt.
   */
  @Nullable List<RowPolicy> findRowPolicies(TableDefinition table);

  /**
   * Returns whether the role may see all columns and rows of {@code table}, and statistics about
   * them.
   */
  boolean canSelect(TableDefinition table);

  /**
   * Returns whether the role may see the statements of all users and the statistics of all tables.
   */
  boolean canMonitor();

  void requireOwner(ViewDefinition view);

  void requireSchemaUsage(String schemaName);

  /**
   * Has a write validate at its commit the memberships that a row policy reads, and the privileges
   * too if {@code includesPrivileges}. They are those of {@code roleName}, or of all roles if that
   * is null.
   *
   * @param relations the only tables and views whose privileges count, or null for all
   */
  void recordAccessLookup(
      @Nullable String roleName,
      boolean includesPrivileges,
      @Nullable List<Catalog.Relation> relations);

  /** Returns the id of the role that owns {@code relation}, which is a table or a view. */
  long getOwnerId(Catalog.Relation relation);

  /**
   * Requires that the owner of {@code source}, which a policy of {@code table} reads, owns both.
   */
  void requireOwnerOfBoth(Catalog.Relation source, TableDefinition table);

  /** Requires SELECT on {@code view}, and returns the policy for its query: that of its owner. */
  AccessPolicy enterView(ViewDefinition view);
}
