package io.wharf.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** INSERT, UPDATE, DELETE or MERGE. A null {@code where} means that there is no WHERE clause. */
public sealed interface DataChange extends Statement {
  List<Query.CommonTable> with();

  FromItem.Named target();

  List<SelectItem> returning();

  /** {@code column = value}, or {@code (columns) = value} if {@code parenthesized}. */
  record SetClause(List<String> columnNames, boolean parenthesized, Expr value) {}

  /**
   * The ON CONFLICT clause.
   *
   * @param columnNames empty unless the conflict target is a column list
   * @param indexPredicate null unless the column list has a WHERE clause
   * @param constraintName null without ON CONSTRAINT
   * @param assignments empty for DO NOTHING
   */
  record OnConflict(
      List<String> columnNames,
      @Nullable Expr indexPredicate,
      @Nullable String constraintName,
      List<SetClause> assignments,
      @Nullable Expr where) {
    public boolean hasTarget() {
      return !columnNames.isEmpty() || constraintName != null;
    }

    public boolean updatesRow() {
      return !assignments.isEmpty();
    }
  }

  /**
   * INSERT. DEFAULT VALUES is a VALUES list of one empty row.
   *
   * @param onConflict null without ON CONFLICT
   */
  record Insert(
      List<Query.CommonTable> with,
      FromItem.Named target,
      List<String> columnNames,
      Query source,
      @Nullable OnConflict onConflict,
      List<SelectItem> returning)
      implements DataChange {}

  /** UPDATE. */
  record Update(
      List<Query.CommonTable> with,
      FromItem.Named target,
      List<SetClause> assignments,
      List<FromItem> from,
      @Nullable Expr where,
      List<SelectItem> returning)
      implements DataChange {}

  /** DELETE. */
  record Delete(
      List<Query.CommonTable> with,
      FromItem.Named target,
      List<FromItem> using,
      @Nullable Expr where,
      List<SelectItem> returning)
      implements DataChange {}

  /** MERGE. */
  record Merge(
      List<Query.CommonTable> with,
      FromItem.Named target,
      FromItem source,
      Expr condition,
      List<MergeClause> clauses,
      List<SelectItem> returning)
      implements DataChange {}

  /** The joined rows that a WHEN clause applies to. */
  enum MatchKind {
    MATCHED,
    NOT_MATCHED_BY_SOURCE,
    NOT_MATCHED_BY_TARGET
  }

  /**
   * One WHEN clause.
   *
   * @param condition null without AND
   */
  record MergeClause(MatchKind kind, @Nullable Expr condition, MergeAction action) {}

  /** What follows THEN. */
  sealed interface MergeAction {}

  /** THEN UPDATE. */
  record UpdateAction(List<SetClause> assignments) implements MergeAction {}

  /** THEN INSERT. DEFAULT VALUES has no values. */
  record InsertAction(List<String> columnNames, List<Expr> values) implements MergeAction {}

  /** THEN DELETE. */
  record DeleteAction() implements MergeAction {}

  /** THEN DO NOTHING. */
  record NoAction() implements MergeAction {}
}
