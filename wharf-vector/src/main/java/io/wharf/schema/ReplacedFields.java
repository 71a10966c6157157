package io.wharf.schema;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records which column replaced which. A column replaces the one whose name it takes, and is then
 * linked to it by field id, so that later renames do not affect the link.
 */
public final class ReplacedFields {
  /** Followed by a name that no column has; lists its last holder and that one's predecessors. */
  private static final String VACATED_NAME_PREFIX = "vacated_name.";

  /** Followed by a field id; lists the ids of the fields that it replaced, the latest first. */
  private static final String PREDECESSORS_PREFIX = "predecessors.";

  /** The highest field id that the table was created with. Log formats 1 to 4 lack it. */
  private static final String LAST_INITIAL_FIELD_ID = "last_initial_field_id";

  private ReplacedFields() {}

  /**
   * Records in {@code properties} that a table is created with the ids up to {@code lastFieldId}.
   */
  public static void recordInitialFields(Map<String, String> properties, int lastFieldId) {
    properties.put(LAST_INITIAL_FIELD_ID, Integer.toString(lastFieldId));
  }

  /** Returns whether {@code table} has a record of every replacement since its creation. */
  public static boolean hasCompleteRecord(TableDefinition table) {
    return table.properties().containsKey(LAST_INITIAL_FIELD_ID);
  }

  /** Returns false only if {@code table} is recorded to have been created with {@code field}. */
  public static boolean mayHaveBeenAdded(TableDefinition table, Field field) {
    return field.id()
        > Integer.parseInt(table.properties().getOrDefault(LAST_INITIAL_FIELD_ID, "0"));
  }

  /** Records in {@code properties} that {@code field} is renamed, or else {@code isDropped}. */
  public static void vacateName(Map<String, String> properties, Field field, boolean isDropped) {
    String key = PREDECESSORS_PREFIX + field.id();
    properties.put(
        VACATED_NAME_PREFIX + field.name(),
        formatIds(Stream.concat(Stream.of(field.id()), parseIds(properties.get(key)))));
    if (isDropped) {
      properties.remove(key);
    }
  }

  /**
   * Records in {@code properties} that the field {@code fieldId} gets {@code name}, beside {@code
   * fields}.
   */
  public static void takeName(
      Map<String, String> properties, int fieldId, String name, List<Field> fields) {
    String holderIds = properties.remove(VACATED_NAME_PREFIX + name);
    if (holderIds == null) {
      return;
    }
    String key = PREDECESSORS_PREFIX + fieldId;
    // A live column whose name the field had only for a while, such as "new", was not replaced.
    Stream<Integer> knownIds =
        parseIds(properties.get(key))
            .takeWhile(id -> fields.stream().noneMatch(field -> field.id() == id));
    properties.put(key, formatIds(Stream.concat(parseIds(holderIds), knownIds)));
  }

  /**
   * Returns the columns of {@code past} that {@code field} of the later definition {@code table} is
   * recorded to have replaced, the latest first.
   */
  public static List<Field> listPredecessors(
      TableDefinition table, Field field, TableDefinition past) {
    return listPredecessorIds(table, field).stream()
        .filter(id -> id != field.id() && past.hasField(id))
        .map(past::getField)
        .toList();
  }

  /** Returns the first of {@link #listPredecessors}, or null. */
  public static @Nullable Field findPredecessor(
      TableDefinition table, Field field, TableDefinition past) {
    return listPredecessors(table, field, past).stream().findFirst().orElse(null);
  }

  public static List<Integer> listPredecessorIds(TableDefinition table, Field field) {
    return parseIds(table.properties().get(PREDECESSORS_PREFIX + field.id())).toList();
  }

  private static Stream<Integer> parseIds(@Nullable String text) {
    return text == null ? Stream.empty() : Stream.of(text.split(",")).map(Integer::valueOf);
  }

  private static String formatIds(Stream<Integer> ids) {
    return ids.distinct().map(String::valueOf).collect(Collectors.joining(","));
  }
}
