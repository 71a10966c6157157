package io.wharf.sql.ast;

import java.util.List;

/**
 * A type as written, with multi-word spellings reduced to PostgreSQL's internal names.
 *
 * @param array whether the name is followed by {@code []}
 */
public record TypeName(String name, List<Integer> modifiers, boolean array, int position) {}
