package io.wharf.coordinator.system;

import io.wharf.coordinator.system.SystemTable.Column;
import io.wharf.schema.ViewDefinition;
import io.wharf.table.model.Securable;
import java.util.List;

/** {@code system.functions}: the functions of CREATE FUNCTION. */
final class FunctionsTable {
  private record Row(ViewDefinition function, String ownerName) {
    String getName() {
      // Log format 4 let ALTER VIEW give a function any name.
      return function.name().replaceFirst("/\\d+$", "");
    }
  }

  private FunctionsTable() {}

  static SystemTable<?> create() {
    return new SystemTable<Row>(
        "system.functions",
        session ->
            session.getSnapshot().getViews().stream()
                .filter(
                    view ->
                        view.isFunction()
                            && (!view.isTemporary()
                                || view.schemaName().equals(session.getTemporarySchemaName())))
                .map(
                    view ->
                        new Row(
                            view,
                            session
                                .getSnapshot()
                                .getAccess()
                                .getList(Securable.ofView(view))
                                .ownerName()))
                .toList(),
        List.of(
            Column.ofText("schema_name", row -> row.function().schemaName()),
            Column.ofText("name", Row::getName),
            Column.ofText("owner", Row::ownerName),
            Column.ofText("definition", row -> row.function().queryText())));
  }
}
