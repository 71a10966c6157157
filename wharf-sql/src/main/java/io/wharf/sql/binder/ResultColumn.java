package io.wharf.sql.binder;

import io.wharf.type.Type;

/** The name and type of one column of a result or a system table. */
public record ResultColumn(String name, Type type) {}
