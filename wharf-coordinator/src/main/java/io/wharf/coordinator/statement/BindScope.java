package io.wharf.coordinator.statement;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.catalog.SnapshotCatalog;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.settings.Settings;
import io.wharf.coordinator.system.SessionView;
import io.wharf.exec.copy.RejectedRow;
import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.Catalog;
import io.wharf.sql.binder.PolicyFilter;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.sql.plan.ConstantEvaluator;
import io.wharf.sql.plan.EvaluationContext.Conventions;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Role;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the binder and the system tables see of one statement and its session.
 *
 * @param startMicroseconds the value of {@code statement_timestamp()}
 * @param viewOwner empty unless {@link #assumeOwner} has replaced the session's roles
 */
record BindScope(
    SessionContext session,
    SourceStatement source,
    long startMicroseconds,
    SnapshotCatalog catalog,
    AtomicReference<Authorizer> viewOwner)
    implements SessionView {
  BindScope withCatalog(SnapshotCatalog other) {
    return new BindScope(session, source, startMicroseconds, other, viewOwner);
  }

  @Override
  public long getStatementMicroseconds() {
    return startMicroseconds;
  }

  @Override
  public Catalog getCatalog() {
    return catalog;
  }

  @Override
  public List<String> getSearchPath() {
    return session.getSettings().searchPath.stream()
        .map(name -> name.equals("$user") ? getUserName() : name)
        .toList();
  }

  @Override
  public String getTemporarySchemaName() {
    return session.objects().getTemporarySchemaName();
  }

  @Override
  public List<RejectedRow> listRejectedRows() {
    return isOtherSessionUser() ? List.of() : session.objects().getRejectedRows();
  }

  @Override
  public void sendNotice(String message) {
    session.channel().sendNotice(message);
  }

  @Override
  public Snapshot getSnapshot() {
    return catalog.getSnapshot();
  }

  @Override
  public Map<String, String> listSettings() {
    return Setting.ALL.stream()
        .collect(Collectors.toMap(Setting::name, session.getSettings()::get));
  }

  @Override
  public String getUserName() {
    return getAccessPolicy().role().name();
  }

  @Override
  public String getSessionUserName() {
    return getSessionRole().name();
  }

  @Override
  public long getSessionUserId() {
    return getSessionRole().id();
  }

  @Override
  public Authorizer getAccessPolicy() {
    Authorizer owner = viewOwner.get();
    return owner != null ? owner : session.user().getAuthorizer();
  }

  @Override
  public void assumeOwner(TableDefinition storedView) {
    viewOwner.set(session.user().getAuthorizer().enterStoredView(storedView));
  }

  private Role getSessionRole() {
    Authorizer owner = viewOwner.get();
    return owner != null ? owner.role() : session.user().getRole();
  }

  /** The session's cursors and rejected rows belong to the role that logged in. */
  private boolean isOtherSessionUser() {
    return getSessionUserId() != session.user().getRole().id();
  }

  @Override
  public String getDatabaseName() {
    return "wharf";
  }

  @Override
  public String getVersionText() {
    return "PostgreSQL " + Setting.SERVER_VERSION.defaultValue() + " (Wharf)";
  }

  @Override
  public int getBackendProcessId() {
    return session.processId();
  }

  @Override
  public List<String> listSettingNames() {
    return session.getSettings().listDefined().stream()
        .map(setting -> setting.name().toLowerCase(Locale.ROOT))
        .toList();
  }

  @Override
  public @Nullable String findSetting(String name) {
    catalog.getLookups().addSetting(name);
    return findSetting(session.getSettings(), name);
  }

  /** Returns null if {@code settings} do not define {@code name}. */
  static @Nullable String findSetting(Settings settings, String name) {
    Setting setting = Setting.find(name);
    return setting == null || !settings.isDefined(setting) ? null : settings.get(setting);
  }

  @Override
  public BoundStatement.@Nullable Prepare findPreparedStatement(String name) {
    SessionObjects.Prepared prepared = session.objects().findPrepared(name);
    return prepared == null ? null : prepared.statement();
  }

  @Override
  public Conventions getConventions() {
    return session.getSettings().getConventions();
  }

  @Override
  public @Nullable Conventions findPreparedConventions() {
    return source.preparedConventions();
  }

  @Override
  public long allocateTableId() {
    return UUID.randomUUID().getLeastSignificantBits() & Long.MAX_VALUE;
  }

  @Override
  public ConstantEvaluator getConstantEvaluator() {
    return new ChargingEvaluator(
        ExpressionCompiler.createConstantEvaluator(session.transactions().getEvaluationContext()),
        session.objects().getStatementMemory(),
        source.text().length());
  }

  @Override
  public Catalog.External openFiles(
      String pattern, Map<String, String> options, List<ResultColumn> declaredColumns) {
    return FileFunctions.openFiles(this, pattern, options, declaredColumns);
  }

  @Override
  public void reservePlanMemory(long byteCount) {
    session.objects().getStatementMemory().addBytes(byteCount);
  }

  @Override
  public void requireViewMemory(int textLength) {
    session.objects().getViewMemory().requireTextLength(textLength);
  }

  @Override
  public void hideReadConditions(long tableId, @Nullable PolicyFilter filter) {
    catalog.getLookups().hideReadConditions(tableId, filter);
  }

  @Override
  public void hideBounds(long tableId) {
    catalog.getLookups().hideBounds(tableId);
  }

  @Override
  public void hideProgress() {
    StatementProgress.hideFromUser();
  }

  @Override
  public List<SessionCommand.DeclareCursor> listCursors() {
    return isOtherSessionUser()
        ? List.of()
        : session.transactions().getCursors().listDeclarations();
  }
}
