package io.wharf.sql.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A utility statement that names tables, types or other statements. */
public sealed interface Command extends Statement {
  /**
   * COPY FROM.
   *
   * @param location null for STDIN
   */
  record CopyFrom(
      QualifiedName table,
      List<String> columnNames,
      @Nullable String location,
      Map<String, String> options)
      implements Command {}

  /**
   * COPY TO. A table is represented by the query that selects it.
   *
   * @param location null for STDOUT
   */
  record CopyTo(Query query, @Nullable String location, Map<String, String> options)
      implements Command {}

  /** EXPLAIN. */
  record Explain(Statement statement, boolean analyze) implements Command {}

  /** PREPARE. */
  record Prepare(String name, List<TypeName> parameterTypes, Statement statement)
      implements Command {}

  /** EXECUTE. */
  record Execute(String name, List<Expr> arguments) implements Command {}

  /** TRUNCATE. */
  record Truncate(List<QualifiedName> tables) implements Command {}

  /** OPTIMIZE. */
  record Optimize(QualifiedName table, boolean purge, boolean full, @Nullable Expr condition)
      implements Command {}

  /** ERASE. */
  record Erase(QualifiedName table, Expr condition) implements Command {}

  /** ERASE of the keys that were erased from {@code source}. */
  record EraseLike(QualifiedName table, QualifiedName source) implements Command {}

  /** A statement on an erase domain. */
  sealed interface OnDomain extends Command {
    String domainName();
  }

  /** CREATE ERASE DOMAIN. */
  record CreateDomain(String domainName, TypeName type, boolean ifNotExists) implements OnDomain {}

  /** DROP ERASE DOMAIN. */
  record DropDomain(String domainName, boolean ifExists) implements OnDomain {}

  /** ALTER ERASE DOMAIN with ADD ERASURES FROM. */
  record ExtendDomain(String domainName, QualifiedName member) implements OnDomain {}

  /**
   * ERASE FROM DOMAIN.
   *
   * @param requestId null without REQUEST
   */
  record EraseFromDomain(String domainName, Expr condition, @Nullable Expr requestId)
      implements OnDomain {}

  /** REVERT TABLE. */
  record Revert(QualifiedName table, Expr version, Map<String, String> options)
      implements Command {}

  /** RESTORE TABLE. */
  record Restore(QualifiedName table, FromItem.AsOf asOf) implements Command {}

  /**
   * VACUUM.
   *
   * @param retention null without a RETAIN clause
   */
  record Vacuum(
      List<QualifiedName> tables, @Nullable Expr retention, boolean dryRun, boolean onlyDropped)
      implements Command {}

  /** ALTER SYSTEM. {@code value} is that of SET, or else 0. */
  record AlterSystem(Action action, int value) implements Command {
    /** What the administrator declares. */
    public enum Action {
      RESET_CLOCK,
      SET_QUERY_HISTORY_DAYS,
      SET_AUDIT_LOG_DAYS
    }
  }

  /** ANALYZE. */
  record Analyze(List<QualifiedName> tables) implements Command {}

  /** FORGET FILES. */
  record ForgetFiles(String location) implements Command {}

  /**
   * A statement whose WITH clause has an INSERT, UPDATE, DELETE or MERGE.
   *
   * @param main a query or a {@link DataChange}, which has the WITH queries after the last change
   */
  record ModifyingWith(List<CommonChange> changes, Statement main) implements Command {}

  /**
   * An entry of a WITH clause that changes rows.
   *
   * @param precedingQueries the entries between the previous such entry and this one
   */
  record CommonChange(
      List<Query.CommonTable> precedingQueries,
      String name,
      List<String> columnNames,
      DataChange change) {}
}
