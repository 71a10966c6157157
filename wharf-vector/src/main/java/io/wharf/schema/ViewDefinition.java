package io.wharf.schema;

import java.util.List;

/**
 * A view, which is bound again from {@code queryText} at each use.
 *
 * @param columnNames the names that replace those of the query's first columns
 */
public record ViewDefinition(
    String schemaName, String name, List<String> columnNames, String queryText) {}
