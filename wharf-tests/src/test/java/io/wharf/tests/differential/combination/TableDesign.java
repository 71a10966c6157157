package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.Column;
import io.wharf.tests.differential.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

  /** What the model runs after the creation, with {@code $TABLE} for the table's name. */
  final List<String> modelStatements = new ArrayList<>();

  /** The files that have been loaded into the table. */
  final List<String> fileNames = new ArrayList<>();

  /** A name that a column has had, by its present name. */
  final Map<String, String> formerNames = new HashMap<>();

  /** Whether the table has joined the erase domain of its name. */
  boolean isDomainMember;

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

  /**
   * Returns the model's statements that must follow the creation of the table as {@code tableName}.
   */
  String formatModelSetUp(String tableName) {
    return Stream.concat(
            Stream.of("CALL model.register_table('$TABLE', '" + eraseKey.sql() + "')"),
            modelStatements.stream())
        .map(sql -> "; " + sql.replace("$TABLE", tableName))
        .collect(Collectors.joining());
  }
}
