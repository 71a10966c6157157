package io.wharf.schema;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The definitions of erase domains and of their members. A domain is stored as a table of {@link
 * TableKind#ERASE_DOMAIN}, which has no rows and whose only column is its erase key.
 *
 * <p>Invariant: a member has every {@link TombstoneSet} of its domain, and the same one first.
 */
public final class EraseDomains {
  /** The table option, and the property with the domain's name. */
  public static final String OPTION = "erase_domain";

  /** Each write of a member looks its keys up in every set. */
  private static final int MAX_SET_COUNT = 8;

  /** Present if the member is only a copy of another, so that its name needs no protection. */
  private static final String IS_COPY = "erase_domain_copy";

  private EraseDomains() {}

  public static TableDefinition createDomain(long id, String name, Type type) {
    Field key = Field.create(1, "value", type, true);
    TombstoneSet set = new TombstoneSet(id, UUID.randomUUID().toString());
    return new TableDefinition(
        id,
        TableKind.SYSTEM_SCHEMA,
        TableKind.ERASE_DOMAIN.getNamePrefix() + name,
        1,
        List.of(key),
        key.id(),
        PartitionSpecs.UNPARTITIONED,
        List.of(),
        List.of(),
        Map.of(
            OPTION,
            name,
            TableKeys.ERASE_FIELD_ID,
            String.valueOf(key.id()),
            TableKeys.ERASE_SECRET,
            set.secret(),
            TableKeys.TOMBSTONE_SETS,
            formatSets(name, List.of(set))));
  }

  public static boolean isDomain(TableDefinition table) {
    return TableKind.of(table) == TableKind.ERASE_DOMAIN;
  }

  public static boolean isMember(TableDefinition table) {
    return isDomainOrMember(table) && !isDomain(table);
  }

  public static boolean isDomainOrMember(TableDefinition table) {
    return table.properties().containsKey(OPTION);
  }

  /**
   * Returns whether LIKE or CREATE TABLE AS made the table a member, or a successor replaced it.
   */
  public static boolean isCopy(TableDefinition member) {
    return member.properties().containsKey(IS_COPY);
  }

  /** {@code table} is a domain or a member. */
  public static long getDomainId(TableDefinition table) {
    return TableKeys.listTombstoneSets(table).getFirst().id();
  }

  /** {@code table} is a domain or a member. */
  public static String getDomainName(TableDefinition table) {
    return requireNonNull(table.properties().get(OPTION));
  }

  /** Returns the sets of {@code source} that {@code table} lacks. */
  public static List<TombstoneSet> listMissingSets(TableDefinition table, TableDefinition source) {
    List<TombstoneSet> known = TableKeys.listTombstoneSets(table);
    return TableKeys.listTombstoneSets(source).stream()
        .filter(set -> !known.contains(set))
        .toList();
  }

  /** Returns whether equal keys of the two types have the same text, which a tombstone hashes. */
  public static boolean areCompatible(Type left, Type right) {
    if (left.isString()) {
      return right.isString() && !left.isBlankPadded() && !right.isBlankPadded();
    }
    return left.isInteger()
        ? right.isInteger()
        : left.kind() == TypeKind.UUID && right.kind() == TypeKind.UUID;
  }

  /** Makes {@code properties} those of a member of {@code domainName} with {@code sets}. */
  public static void putMembership(
      Map<String, String> properties, String domainName, List<TombstoneSet> sets, boolean isCopy) {
    properties.put(OPTION, domainName);
    properties.put(TableKeys.TOMBSTONE_SETS, formatSets(domainName, sets));
    properties.compute(IS_COPY, (_, _) -> isCopy ? "true" : null);
  }

  /**
   * Returns the next definition of a domain or a member, or {@code table} if it has {@code sets}.
   */
  public static TableDefinition addSets(TableDefinition table, List<TombstoneSet> sets) {
    return replaceMembership(
        table,
        Stream.concat(TableKeys.listTombstoneSets(table).stream(), sets.stream()).toList(),
        isCopy(table));
  }

  /** Returns the next definition of {@code member}, or itself if nothing changes. */
  public static TableDefinition withCopyFlag(TableDefinition member, boolean isCopy) {
    return replaceMembership(member, TableKeys.listTombstoneSets(member), isCopy);
  }

  /** Returns the next definition of a domain or a member, or {@code table} if nothing changes. */
  public static TableDefinition replaceMembership(
      TableDefinition table, List<TombstoneSet> sets, boolean isCopy) {
    Map<String, String> properties = new HashMap<>(table.properties());
    putMembership(properties, getDomainName(table), sets, isCopy);
    return properties.equals(table.properties()) ? table : table.withProperties(properties);
  }

  private static String formatSets(String domainName, List<TombstoneSet> sets) {
    List<String> texts =
        sets.stream().distinct().map(set -> set.id() + ":" + set.secret()).toList();
    if (texts.size() > MAX_SET_COUNT) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a member of erase domain \"%s\" would have the earlier erasures of more than %d tables: repeat them with ERASE FROM DOMAIN instead",
          domainName,
          MAX_SET_COUNT - 1);
    }
    return String.join(",", texts);
  }
}
