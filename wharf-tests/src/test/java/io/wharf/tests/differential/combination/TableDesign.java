package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.Column;
import io.wharf.tests.differential.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * What the generator knows of a table. It only guides the choice of statements: it can be out of
 * date after a rollback or a refusal, and no expected result depends on it.
 */
final class TableDesign {
  final String name;
  final int rowCount;

  /** The column that is, or may become, the erase key. Every table of this name has the same. */
  final Column eraseKey;

  final List<String> options = new ArrayList<>();

  /** They follow the creation, with {@code $TABLE} for the table's name at that time. */
  final List<Statement> setUpStatements = new ArrayList<>();

  /** The greatest id that a load has used. */
  int lastId;

  TableDesign(String name, int rowCount, Column eraseKey) {
    this.name = name;
    this.rowCount = rowCount;
    this.eraseKey = eraseKey;
  }

  /** Returns the table for the generators of statements, which call it {@code reference}. */
  Table toTable(String reference) {
    return new Table(reference, "", rowCount, 0);
  }

  String formatOptions() {
    return options.isEmpty() ? "" : " WITH (" + String.join(", ", options) + ")";
  }

  static Column pickKeyColumn(Choices choices) {
    return choices.nextChance(25)
        ? Table.COLUMNS.getFirst()
        : choices.pickElement(
            Table.COLUMNS.stream().filter(column -> column.type().canBeKey()).toList());
  }
}
