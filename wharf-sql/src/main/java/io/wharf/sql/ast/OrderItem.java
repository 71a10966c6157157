package io.wharf.sql.ast;

/** One component of an ORDER BY clause. */
public record OrderItem(Expr expression, boolean descending, boolean nullsFirst) {}
