package io.wharf.schema;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The columns of a table outside the erase domains that were given the keys of a member, or values
 * computed from them. A temporary table keeps this record for its own copies. A permanent table has
 * it only until its transaction commits, which makes the table join or fails.
 *
 * <p>Invariant: the origins of a recorded column cover every value in it.
 */
public final class CopiedKeys {
  /** Followed by a field id, a dot and an origin: a domain's name, or nothing for other values. */
  private static final String ORIGIN_PREFIX = "key_origin.";

  /** Like {@link #ORIGIN_PREFIX}, for values that were computed from a domain's keys. */
  private static final String INPUT_PREFIX = "key_input.";

  /** Precedes a domain's name in the origin of computed values. No name has this character. */
  private static final String COMPUTED_MARKER = "\0";

  /** The shortest {@code purge_deadline_days} of the tables that the keys came from. */
  private static final String DEADLINE_DAYS = "key_origin_deadline_days";

  /** The properties of a table whose owner has set {@code erase_domain = ''}. */
  public static final Map<String, String> DECLINED = Map.of("erase_domain_declined", "true");

  private CopiedKeys() {}

  /** Returns whether {@code table} is a member, or stays outside by its owner's choice. */
  public static boolean isDecided(TableDefinition table) {
    return EraseDomains.isDomainOrMember(table)
        || table.properties().keySet().containsAll(DECLINED.keySet());
  }

  /** Returns the origin of values that were computed from those of {@code origin}. */
  public static String toComputedOrigin(String origin) {
    return origin.isEmpty() || isComputed(origin) ? origin : COMPUTED_MARKER + origin;
  }

  /** Returns the domain of {@code origin}, or an empty string for other values. */
  public static String getDomainName(String origin) {
    return isComputed(origin) ? origin.substring(COMPUTED_MARKER.length()) : origin;
  }

  /** Returns whether a column with {@code origins} may hold a member's keys unchanged. */
  public static boolean hasUnchangedKeys(Set<String> origins) {
    return origins.stream().anyMatch(origin -> !origin.isEmpty() && !isComputed(origin));
  }

  private static boolean isComputed(String origin) {
    return origin.startsWith(COMPUTED_MARKER);
  }

  /** Returns the origins by field id, which are empty once the table {@link #isDecided}. */
  public static Map<Integer, Set<String>> getOrigins(TableDefinition table) {
    Map<Integer, Set<String>> origins = new TreeMap<>();
    for (String key : isDecided(table) ? Set.<String>of() : table.properties().keySet()) {
      if (key.startsWith(ORIGIN_PREFIX) || key.startsWith(INPUT_PREFIX)) {
        String[] parts = key.split("\\.", 3);
        origins
            .computeIfAbsent(Integer.valueOf(parts[1]), _ -> new TreeSet<>())
            .add(key.startsWith(INPUT_PREFIX) ? toComputedOrigin(parts[2]) : parts[2]);
      }
    }
    origins.keySet().removeIf(fieldId -> !table.hasField(fieldId));
    return origins;
  }

  /** Returns the shortest {@code purge_deadline_days} that applies to the keys in {@code table}. */
  public static int getDeadlineDays(TableDefinition table) {
    String days = isDecided(table) ? null : table.properties().get(DEADLINE_DAYS);
    return days == null
        ? table.getProperty(TableProperty.PURGE_DEADLINE_DAYS)
        : Integer.parseInt(days);
  }

  /** Returns whether {@code table} is a member that got a member's keys before it joined. */
  public static boolean hasJoinedAsCopy(TableDefinition table) {
    return EraseDomains.isMember(table)
        && EraseDomains.isCopy(table)
        && table.properties().containsKey(DEADLINE_DAYS);
  }

  /** Returns the properties of {@code table}, with a record of only {@code originsByFieldId}. */
  public static Map<String, String> replaceOrigins(
      TableDefinition table, Map<Integer, Set<String>> originsByFieldId, int deadlineDays) {
    Map<String, String> properties = new HashMap<>(table.properties());
    properties
        .keySet()
        .removeIf(
            key ->
                key.startsWith(ORIGIN_PREFIX)
                    || key.startsWith(INPUT_PREFIX)
                    || key.equals(DEADLINE_DAYS));
    originsByFieldId.forEach(
        (fieldId, origins) ->
            origins.forEach(
                origin ->
                    properties.put(
                        (isComputed(origin) ? INPUT_PREFIX : ORIGIN_PREFIX)
                            + fieldId
                            + "."
                            + getDomainName(origin),
                        "")));
    if (!originsByFieldId.isEmpty()) {
      properties.put(DEADLINE_DAYS, Integer.toString(deadlineDays));
    }
    return Map.copyOf(properties);
  }
}
