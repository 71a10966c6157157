package io.wharf.schema;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.ArrayText;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The properties of a stored materialized view, which is a table that only REFRESH writes.
 *
 * <p>Invariant: no table with the id or the name of a live stored view's source has an erase key,
 * because an ERASE would not reach the view's rows.
 */
public final class StoredViews {
  private static final String QUERY = "materialized_view_query";
  private static final String DIALECT_VERSION = "materialized_view_dialect_version";

  /** With the offset of a FROM entry, the array of the column names that it had at creation. */
  private static final String COLUMNS_PREFIX = "materialized_view_columns_";

  /**
   * With the offset of a FROM entry, the array of its table's id and of its columns' ids. Log
   * format 4 did not record it.
   */
  private static final String FIELD_IDS_PREFIX = "materialized_view_field_ids_";

  /** Present after WITH NO DATA. */
  private static final String UNPOPULATED = "materialized_view_unpopulated";

  /** The live tables from which any version of the view derives. */
  private static final String SOURCE_IDS = "materialized_view_source_ids";

  /** The array of the qualified names that its sources have had, which a rebuilt table takes. */
  private static final String SOURCE_NAMES = "materialized_view_source_names";

  private StoredViews() {}

  public static boolean isStoredView(TableDefinition table) {
    return table.properties().containsKey(QUERY);
  }

  /** Returns false only for a stored view whose last CREATE or REFRESH had WITH NO DATA. */
  public static boolean isPopulated(TableDefinition table) {
    return !table.properties().containsKey(UNPOPULATED);
  }

  /** Returns the properties of a view that has no sources yet. */
  public static Map<String, String> encodeQuery(ViewDefinition view) {
    Map<String, String> properties = new HashMap<>();
    properties.put(QUERY, view.queryText());
    properties.put(DIALECT_VERSION, Integer.toString(view.dialectVersion()));
    for (ViewDefinition.Source source : requireNonNull(view.sources())) {
      properties.put(
          COLUMNS_PREFIX + source.offset(),
          ArrayText.format(new ArrayList<@Nullable String>(source.columnNames())));
      List<@Nullable String> ids = new ArrayList<>(List.of(Long.toString(source.tableId())));
      source.fieldIds().forEach(id -> ids.add(id.toString()));
      properties.put(FIELD_IDS_PREFIX + source.offset(), ArrayText.format(ids));
    }
    return properties;
  }

  /** Returns null unless {@code table} is a stored view. */
  public static @Nullable ViewDefinition findQuery(TableDefinition table) {
    String queryText = table.properties().get(QUERY);
    if (queryText == null) {
      return null;
    }
    List<ViewDefinition.Source> sources = new ArrayList<>();
    table
        .properties()
        .forEach(
            (name, _) -> {
              if (name.startsWith(COLUMNS_PREFIX)) {
                int offset = Integer.parseInt(name.substring(COLUMNS_PREFIX.length()));
                List<String> ids = parseList(table.properties(), FIELD_IDS_PREFIX + offset);
                sources.add(
                    new ViewDefinition.Source(
                        offset,
                        parseList(table.properties(), name),
                        List.of(),
                        ids.isEmpty() ? 0 : Long.parseLong(ids.getFirst()),
                        ids.stream().skip(1).map(Integer::valueOf).toList()));
              }
            });
    return new ViewDefinition(
        table.schemaName(),
        table.name(),
        List.of(),
        queryText,
        sources,
        Integer.parseInt(requireNonNull(table.properties().get(DIALECT_VERSION))),
        null);
  }

  /**
   * Returns the {@code properties} of a view after a CREATE or REFRESH. Earlier sources remain,
   * because time travel reads the earlier rows.
   *
   * @param sources the tables that the query reads; null for WITH NO DATA
   * @param isLive accepts the ids of the tables that exist
   */
  public static Map<String, String> recordSources(
      Map<String, String> properties,
      @Nullable Collection<TableDefinition> sources,
      LongPredicate isLive) {
    Map<String, String> next = new HashMap<>(properties);
    if (sources == null) {
      next.put(UNPOPULATED, "true");
      return Map.copyOf(next);
    }
    Set<String> ids = new TreeSet<>(parseList(properties, SOURCE_IDS));
    Set<String> names = new TreeSet<>(parseList(properties, SOURCE_NAMES));
    for (TableDefinition source : sources) {
      ids.add(Long.toString(source.id()));
      ids.addAll(parseList(source.properties(), SOURCE_IDS));
      names.add(formatName(source));
      names.addAll(parseList(source.properties(), SOURCE_NAMES));
    }
    ids.removeIf(id -> !isLive.test(Long.parseLong(id)));
    next.remove(UNPOPULATED);
    next.put(SOURCE_IDS, ArrayText.format(new ArrayList<@Nullable String>(ids)));
    next.put(SOURCE_NAMES, ArrayText.format(new ArrayList<@Nullable String>(names)));
    return Map.copyOf(next);
  }

  private static List<String> parseList(Map<String, String> properties, String name) {
    return ArrayText.parse(properties.getOrDefault(name, "{}")).stream()
        .map(Objects::requireNonNull)
        .toList();
  }

  private static String formatName(TableDefinition table) {
    return ArrayText.format(
        new ArrayList<@Nullable String>(List.of(table.schemaName(), table.name())));
  }

  /**
   * Throws 0A000 if the new definition {@code changed} and one of {@code tables} break the
   * invariant.
   */
  public static void checkErasableSources(TableDefinition changed, Stream<TableDefinition> tables) {
    if (isStoredView(changed) || TableKeys.findEraseKey(changed) != null) {
      tables.forEach(
          other -> {
            checkSource(changed, other);
            checkSource(other, changed);
          });
    }
  }

  /** Throws 0A000 if {@code view} is a stored view of {@code source}, which has an erase key. */
  public static void checkSource(TableDefinition view, TableDefinition source) {
    if (isStoredView(view)
        && TableKeys.findEraseKey(source) != null
        && (parseList(view.properties(), SOURCE_IDS).contains(Long.toString(source.id()))
            || parseList(view.properties(), SOURCE_NAMES).contains(formatName(source)))) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "materialized view \"%s\" cannot store rows of table \"%s\" while that has an erase_key, because an ERASE would not reach them: use an incremental materialized view, a view, or a table with its own erase_key",
          view.name(),
          source.name());
    }
  }
}
