package io.wharf.sql.binder;

import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;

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
        public boolean canMonitor() {
          return true;
        }

        @Override
        public void requireOwner(ViewDefinition view) {}

        @Override
        public AccessPolicy enterView(ViewDefinition view) {
          return this;
        }
      };

  void requirePrivilege(TableDefinition table, Privilege privilege);

  /** Returns whether the role may see the rows of {@code table}, and statistics about them. */
  boolean canSelect(TableDefinition table);

  /**
   * Returns whether the role may see the statements of all users and the statistics of all tables.
   */
  boolean canMonitor();

  void requireOwner(ViewDefinition view);

  /** Requires SELECT on {@code view}, and returns the policy for its query: that of its owner. */
  AccessPolicy enterView(ViewDefinition view);
}
