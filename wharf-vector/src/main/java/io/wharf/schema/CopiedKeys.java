package io.wharf.schema;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The columns of a table outside the erase domains that were given the keys of a member. A
 * temporary table keeps this record for its own copies. A permanent table has it only until its
 * transaction commits, which makes the table join or fails.
 */
public final class CopiedKeys {
  /** Followed by a field id, a dot and an origin: a domain's name, or nothing for other values. */
  private static final String ORIGIN_PREFIX = "key_origin.";

  /** The properties of a table whose owner has set {@code erase_domain = ''}. */
  public static final Map<String, String> DECLINED = Map.of("erase_domain_declined", "true");

  private CopiedKeys() {}

  /** Returns whether {@code table} is a member, or stays outside by its owner's choice. */
  public static boolean isDecided(TableDefinition table) {
    return EraseDomains.isDomainOrMember(table)
        || table.properties().keySet().containsAll(DECLINED.keySet());
  }

  /** Returns the origins by field id, which are empty once the table {@link #isDecided}. */
  public static Map<Integer, Set<String>> getOrigins(TableDefinition table) {
    Map<Integer, Set<String>> origins = new TreeMap<>();
    for (String key : isDecided(table) ? Set.<String>of() : table.properties().keySet()) {
      if (key.startsWith(ORIGIN_PREFIX)) {
        String[] parts = key.substring(ORIGIN_PREFIX.length()).split("\\.", 2);
        origins.computeIfAbsent(Integer.valueOf(parts[0]), _ -> new TreeSet<>()).add(parts[1]);
      }
    }
    origins.keySet().removeIf(fieldId -> !table.hasField(fieldId));
    return origins;
  }

  /** Returns the properties that record {@code originsByFieldId}. */
  public static Map<String, String> describeOrigins(Map<Integer, Set<String>> originsByFieldId) {
    Map<String, String> properties = new HashMap<>();
    originsByFieldId.forEach(
        (fieldId, origins) ->
            origins.forEach(origin -> properties.put(ORIGIN_PREFIX + fieldId + "." + origin, "")));
    return properties;
  }
}
