package io.wharf.sql.plan;

import io.wharf.type.Type;

/**
 * A column of a plan node's output.
 *
 * @param id unique in a statement, and the same whenever the same statement is planned
 * @param name for EXPLAIN only
 */
public record Variable(int id, String name, Type type) implements Expression {}
