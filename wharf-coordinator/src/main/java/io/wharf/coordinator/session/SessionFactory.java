package io.wharf.coordinator.session;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.coordinator.access.SessionUser;
import io.wharf.coordinator.catalog.CatalogSources;
import io.wharf.coordinator.catalog.TemporarySchemas;
import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.history.HistoryWriter;
import io.wharf.coordinator.history.SessionHistory;
import io.wharf.coordinator.monitoring.Monitoring;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.settings.Settings;
import io.wharf.coordinator.statement.SessionContext;
import io.wharf.coordinator.statement.SessionObjects;
import io.wharf.coordinator.statement.StatementLifecycle;
import io.wharf.coordinator.statement.StatementRunner;
import io.wharf.coordinator.transaction.IdempotencyKeyScope;
import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.coordinator.workload.AdmissionQueue;
import io.wharf.coordinator.workload.LoadShedder;
import io.wharf.coordinator.workload.RoleLimits;
import io.wharf.coordinator.workload.SessionAdmission;
import io.wharf.coordinator.workload.SessionDirectory;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.admin.SessionMessages;
import io.wharf.table.model.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Assembles sessions from the coordinator's services. Thread-safe. */
public final class SessionFactory {
  private final CommitService commits;
  private final CatalogSources catalogSources;
  private final TemporarySchemas temporarySchemas;
  private final StatementRunner runner;
  private final AdmissionQueue admissionQueue;
  private final SessionDirectory directory;
  private final Monitoring monitoring;
  private final HistoryWriter history;
  private final LoadingCache<String, LoadShedder> loadSheddersByUser =
      Caffeine.newBuilder()
          .expireAfterAccess(Duration.ofDays(1))
          .build(userName -> new LoadShedder(userName, System::nanoTime));

  public SessionFactory(
      CommitService commits,
      CatalogSources catalogSources,
      TemporarySchemas temporarySchemas,
      StatementRunner runner,
      AdmissionQueue admissionQueue,
      SessionDirectory directory,
      Monitoring monitoring,
      HistoryWriter history) {
    this.history = history;
    this.commits = commits;
    this.catalogSources = catalogSources;
    this.temporarySchemas = temporarySchemas;
    this.runner = runner;
    this.admissionQueue = admissionQueue;
    this.directory = directory;
    this.monitoring = monitoring;
  }

  /** Opens the session of an authenticated client. */
  public ClientSession openSession(
      String userName, Map<String, String> startupParameters, ClientChannel channel) {
    if (commits.defersToPeer()) {
      throw new WharfException(
          SqlState.CANNOT_CONNECT_NOW,
          "the coordinator's process is suspended for most of the time: connect to another coordinator");
    }
    requireDatabase(startupParameters.getOrDefault("database", ""), userName);
    SessionUser user = new SessionUser(commits, userName);
    TransactionController transactions =
        new TransactionController(
            commits, history, channel, user, createSettings(user.getRole(), startupParameters));
    SessionMessages.Key key = directory.createKey();
    SessionContext context =
        new SessionContext(
            key.processId(),
            user,
            transactions,
            new SessionObjects(temporarySchemas, userName, channel),
            channel,
            new SessionHistory(
                history,
                user,
                channel.getClientAddress(),
                key.processId(),
                transactions::getSettings));
    SessionAdmission admission =
        new SessionAdmission(
            admissionQueue, () -> loadSheddersByUser.get(userName), transactions::holdsReservation);
    Session session =
        new Session(
            context,
            new StatementLifecycle(context, catalogSources, admission, runner),
            new SessionActivity(monitoring, context, admission),
            directory,
            key);
    try {
      directory.register(key, user.getRole(), session);
    } catch (WharfException e) {
      session.close();
      throw e;
    }
    return session;
  }

  /** Accepts the names that clients send when none is configured, besides the real one. */
  private static void requireDatabase(String name, String userName) {
    if (!List.of("wharf", "", "postgres", userName).contains(name)) {
      throw WharfException.format(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist: the only database is \"wharf\"",
          name);
    }
  }

  /** The client's settings override the role's. */
  private static Settings createSettings(Role role, Map<String, String> startupParameters) {
    Settings settings = Settings.DEFAULTS;
    for (Map.Entry<String, String> entry : role.settings().entrySet()) {
      if (!RoleLimits.NAMES.contains(entry.getKey())) {
        settings = settings.withRoleDefault(Setting.get(entry.getKey()), entry.getValue());
      }
    }
    if (role.isAdministrator()) {
      // A stored role may have a key, and an administrator must be able to connect to reset it.
      settings = settings.with(Setting.IDEMPOTENCY_KEY, "");
    }
    settings = settings.withStartupParameters(startupParameters);
    RoleLimits.requireAllowedTempFileLimit(role, settings.get(Setting.TEMP_FILE_LIMIT));
    if (!settings.get(Setting.IDEMPOTENCY_KEY).isEmpty()) {
      throw IdempotencyKeyScope.createScopeError(
          "wharf.idempotency_key cannot be a start-up parameter or a role's default");
    }
    return settings;
  }
}
