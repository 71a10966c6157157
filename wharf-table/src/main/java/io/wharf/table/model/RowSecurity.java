package io.wharf.table.model;

import io.wharf.schema.RowPolicy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row policies of a table.
 *
 * @param version increases with every change, so that concurrent changes conflict
 * @param isForced whether the policies also apply to the table's owner
 */
public record RowSecurity(
    int version, boolean isEnabled, boolean isForced, List<RowPolicy> policies) {
  public static final RowSecurity INITIAL = new RowSecurity(0, false, false, List.of());

  /** Returns null if there is no such policy. */
  public @Nullable RowPolicy findPolicy(String name) {
    return policies.stream().filter(policy -> policy.name().equals(name)).findFirst().orElse(null);
  }

  public boolean namesRole(String roleName) {
    return policies.stream().anyMatch(policy -> policy.roleNames().contains(roleName));
  }

  /** Returns the next version. */
  public RowSecurity withPolicies(List<RowPolicy> newPolicies) {
    return new RowSecurity(version + 1, isEnabled, isForced, newPolicies);
  }
}
