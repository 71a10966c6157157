package io.wharf.schema;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.ArrayText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The properties of a stored materialized view, which is a table that only REFRESH writes.
 *
 * <p>Invariant: no table among the sources of a live stored view has an erase key, because an ERASE
 * would not reach the view's rows.
 */
public final class StoredViews {
  private static final String QUERY = "materialized_view_query";
  private static final String DIALECT_VERSION = "materialized_view_dialect_version";

  /** With the offset of a FROM entry, the array of the column names that it had at creation. */
  private static final String COLUMNS_PREFIX = "materialized_view_columns_";

  /** The tables from which the rows derive. It is absent after WITH NO DATA. */
  private static final String SOURCE_IDS = "materialized_view_source_ids";

  private StoredViews() {}

  public static boolean isStoredView(TableDefinition table) {
    return table.properties().containsKey(QUERY);
  }

  /** Returns false only for a stored view whose last CREATE or REFRESH had WITH NO DATA. */
  public static boolean isPopulated(TableDefinition table) {
    return !isStoredView(table) || table.properties().containsKey(SOURCE_IDS);
  }

  /** Returns the properties of a view that is not populated. */
  public static Map<String, String> encodeQuery(ViewDefinition view) {
    Map<String, String> properties = new HashMap<>();
    properties.put(QUERY, view.queryText());
    properties.put(DIALECT_VERSION, Integer.toString(view.dialectVersion()));
    for (ViewDefinition.Source source : requireNonNull(view.sources())) {
      properties.put(
          COLUMNS_PREFIX + source.offset(),
          ArrayText.format(new ArrayList<@Nullable String>(source.columnNames())));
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
            (name, value) -> {
              if (name.startsWith(COLUMNS_PREFIX)) {
                sources.add(
                    new ViewDefinition.Source(
                        Integer.parseInt(name.substring(COLUMNS_PREFIX.length())),
                        ArrayText.parse(value).stream().map(Objects::requireNonNull).toList(),
                        List.of(),
                        0,
                        List.of()));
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

  public static List<Long> listSourceIds(TableDefinition table) {
    String ids = table.properties().getOrDefault(SOURCE_IDS, "");
    return ids.isEmpty() ? List.of() : Arrays.stream(ids.split(",")).map(Long::valueOf).toList();
  }

  /** Returns {@code properties} with {@code sourceIds}, which are null if there is no data. */
  public static Map<String, String> setSourceIds(
      Map<String, String> properties, @Nullable Set<Long> sourceIds) {
    Map<String, String> next = new HashMap<>(properties);
    next.compute(
        SOURCE_IDS,
        (_, _) ->
            sourceIds == null
                ? null
                : sourceIds.stream()
                    .sorted()
                    .map(String::valueOf)
                    .collect(Collectors.joining(",")));
    return Map.copyOf(next);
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
    if (listSourceIds(view).contains(source.id()) && TableKeys.findEraseKey(source) != null) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "materialized view \"%s\" cannot store rows of table \"%s\" while that has an erase_key, because an ERASE would not reach them: use an incremental materialized view, a view, or a table with its own erase_key",
          view.name(),
          source.name());
    }
  }
}
