package io.wharf.coordinator.history;

import io.wharf.schema.TableDefinition;
import io.wharf.sql.parser.LiteralRemover;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A statement's text with its literals, and the stored tables that it names.
 *
 * @param isBound whether all of its words are keywords or resolved names
 * @param otherNames further words that are known to be no values
 */
public record RecordedText(
    String text, List<TableDefinition> tables, boolean isBound, List<String> otherNames) {
  private static final int MAX_INPUT_LENGTH = 16_384;
  private static final int MAX_OUTPUT_LENGTH = 4096;

  public RecordedText {
    text = text.substring(0, Math.min(text.length(), MAX_INPUT_LENGTH));
  }

  /** A name that was not resolved may be a value without its quotes, and is removed too. */
  String removeValues() {
    return LiteralRemover.removeLiterals(
        text,
        name ->
            isBound
                || otherNames.contains(name)
                || tables.stream().anyMatch(table -> hasName(table, name)),
        MAX_OUTPUT_LENGTH);
  }

  /** Returns null if the statement names no table. */
  @Nullable String formatTableNames() {
    return tables.isEmpty()
        ? null
        : tables.stream()
            .map(table -> table.schemaName() + "." + table.name())
            .distinct()
            .sorted()
            .collect(Collectors.joining(", "));
  }

  private static boolean hasName(TableDefinition table, String name) {
    return table.name().equals(name)
        || table.schemaName().equals(name)
        || table.findField(name) != null;
  }
}
