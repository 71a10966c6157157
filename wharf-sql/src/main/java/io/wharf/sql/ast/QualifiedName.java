package io.wharf.sql.ast;

import org.jspecify.annotations.Nullable;

/**
 * The name of a table or view.
 *
 * @param databaseName null unless the name has three parts
 * @param schemaName null if the search path decides
 */
public record QualifiedName(
    @Nullable String databaseName, @Nullable String schemaName, String name, int position) {
  @Override
  public String toString() {
    return schemaName == null ? name : schemaName + "." + name;
  }
}
