package io.wharf.sql.binder;

import io.wharf.schema.TableDefinition;
import io.wharf.sql.plan.ConstantEvaluator;
import io.wharf.sql.plan.EvaluationContext.Conventions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The session state that binding reads. */
public interface BindContext {
  Catalog getCatalog();

  /** Returns the schema names of search_path. They need not exist. */
  List<String> getSearchPath();

  /** Returns the schema of the session's temporary tables, which is searched first. */
  String getTemporarySchemaName();

  /** Returns the role whose privileges apply: that of SET ROLE, or else of the login. */
  String getUserName();

  /** Returns the role that logged in. */
  String getSessionUserName();

  /** Returns the id of the role that logged in, or 0 outside a session. */
  default long getSessionUserId() {
    return 0;
  }

  /** Returns the privileges of the session's user. */
  AccessPolicy getAccessPolicy();

  /**
   * Makes the owner of {@code storedView} the current user and the session user for the rest of the
   * statement. Throws 42501 unless the session's user may act as that owner.
   */
  default void assumeOwner(TableDefinition storedView) {
    throw new UnsupportedOperationException("only a session refreshes " + storedView.name());
  }

  String getDatabaseName();

  /** Returns the result of {@code version()}. */
  String getVersionText();

  int getBackendProcessId();

  /** Returns the value of {@code statement_timestamp()}. */
  long getStatementMicroseconds();

  /** Returns null if there is no setting with the lower-case {@code name}. */
  @Nullable String findSetting(String name);

  /** Returns the lower-case names for which {@link #findSetting} has a value. */
  List<String> listSettingNames();

  /** Returns null if PREPARE has defined no statement with this {@code name}. */
  BoundStatement.@Nullable Prepare findPreparedStatement(String name);

  /** Returns the session's current time zone and date order. */
  Conventions getConventions();

  /** Returns null unless the client prepared the statement with a Parse message. */
  @Nullable Conventions findPreparedConventions();

  /** Returns the id of a table that the statement will create. */
  long allocateTableId();

  /** Returns the evaluator for the operands of AS OF and RETAIN. */
  ConstantEvaluator getConstantEvaluator();

  /** Hides the statement's stages from its user, because they count rows that a view omits. */
  void hideProgress();

  /** Declares that the table's statistics count rows which a policy hides from the user. */
  default void hideBounds(long tableId) {}

  /**
   * Declares that the read set of the table cannot express its row policies, so that a conflict on
   * a condition of the statement would reveal a hidden row's value.
   *
   * @param filter null unless the read set of one scan can express them once their subqueries have
   *     run
   */
  default void hideReadConditions(long tableId, @Nullable PolicyFilter filter) {}

  /**
   * Lists the files of a file function with the user's privileges, and returns their source. It
   * infers the columns if {@code declaredColumns} is empty.
   */
  Catalog.External openFiles(
      String pattern, Map<String, String> options, List<ResultColumn> declaredColumns);

  /** Charges what the plan holds beyond the statement's own text, or throws 53200. */
  default void reservePlanMemory(long byteCount) {}

  /** Throws unless the plan may expand views of {@code textLength} characters together. */
  default void requireViewMemory(int textLength) {}
}
