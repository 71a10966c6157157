package io.wharf.schema;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A rule of CREATE POLICY.
 *
 * @param isPermissive false if rows must satisfy it besides one of the permissive policies
 * @param command SELECT, INSERT, UPDATE or DELETE, or null for all of them
 * @param roleNames may hold "public"
 * @param using the condition on existing rows, or null
 * @param check the condition on new rows; if it is null, {@code using} applies to them
 */
public record RowPolicy(
    String name,
    boolean isPermissive,
    @Nullable Privilege command,
    List<String> roleNames,
    @Nullable Condition using,
    @Nullable Condition check) {
  /**
   * An expression, which is bound again at each use, like a view.
   *
   * @param text has the expression as its query, and the names that the table and the columns that
   *     it uses had at its creation
   * @param fieldIds one for each of those columns
   * @param sourceIds the tables that its subqueries read at its creation, also through views
   * @param sourceOwnerIds the roles that owned those tables and views. Log format 4 recorded
   *     neither list
   */
  public record Condition(
      ViewDefinition text,
      List<Integer> fieldIds,
      List<Long> sourceIds,
      List<Long> sourceOwnerIds) {
    private Condition replaceSourceOwners(List<Long> formerIds, long ownerId) {
      return new Condition(
          text,
          fieldIds,
          sourceIds,
          sourceOwnerIds.stream()
              .map(id -> formerIds.contains(id) ? ownerId : id)
              .distinct()
              .toList());
    }
  }

  /**
   * Returns the policy after the role {@code ownerId} has got all relations of {@code formerIds}.
   */
  public RowPolicy replaceSourceOwners(List<Long> formerIds, long ownerId) {
    return new RowPolicy(
        name,
        isPermissive,
        command,
        roleNames,
        using == null ? null : using.replaceSourceOwners(formerIds, ownerId),
        check == null ? null : check.replaceSourceOwners(formerIds, ownerId));
  }

  public boolean appliesTo(Privilege statement) {
    return command == null || command == statement;
  }

  public Stream<Condition> streamConditions() {
    return Stream.concat(Stream.ofNullable(using), Stream.ofNullable(check));
  }

  public RowPolicy withRoleNames(List<String> newRoleNames) {
    return new RowPolicy(name, isPermissive, command, newRoleNames, using, check);
  }
}
