package io.wharf.coordinator.system;

import io.wharf.exec.function.FormatFunctions;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats a table's options in the syntax that CREATE TABLE and ALTER TABLE accept. */
final class TableOptions {
  private TableOptions() {}

  /**
   * Returns the text of an array of {@code name=value} for the options that are set, or null if
   * none is.
   */
  static @Nullable String formatArray(TableDefinition table) {
    List<String> options = new ArrayList<>();
    addOption(
        options,
        "partitioning",
        table.partitioning().stream().map(field -> formatPartitionField(table, field)));
    addColumns(options, "sorted_by", table.sortFieldIds().stream().map(table::getField));
    addColumns(options, "index_columns", table.indexFieldIds().stream().map(table::getField));
    addColumns(options, "unique_key", TableKeys.getUniqueKey(table).stream());
    addColumns(options, "erase_key", Stream.ofNullable(TableKeys.findEraseKey(table)));
    addOption(
        options,
        EraseDomains.OPTION,
        Stream.ofNullable(table.properties().get(EraseDomains.OPTION))
            .map(FormatFunctions::quoteIdentifier));
    for (TableProperty<?> property : TableProperty.ALL) {
      addOption(
          options, property.name(), Stream.ofNullable(table.properties().get(property.name())));
    }
    return options.isEmpty()
        ? null
        : options.stream()
            .map(option -> '"' + option.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
            .collect(Collectors.joining(",", "{", "}"));
  }

  private static void addColumns(List<String> options, String name, Stream<Field> fields) {
    addOption(options, name, fields.map(field -> FormatFunctions.quoteIdentifier(field.name())));
  }

  private static void addOption(List<String> options, String name, Stream<String> entries) {
    String value = entries.collect(Collectors.joining(", "));
    if (!value.isEmpty()) {
      options.add(name + "=" + value);
    }
  }

  private static String formatPartitionField(TableDefinition table, PartitionField field) {
    String column = FormatFunctions.quoteIdentifier(table.getField(field.fieldId()).name());
    return switch (field.transform()) {
      case IDENTITY -> column;
      case HOUR, DAY, MONTH, YEAR ->
          field.transform().name().toLowerCase(Locale.ROOT) + "(" + column + ")";
      case BUCKET -> "bucket(" + column + ", " + field.bucketCount() + ")";
    };
  }
}
