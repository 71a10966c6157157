package io.wharf.coordinator.settings;

import org.jspecify.annotations.Nullable;

/**
 * The three layers of a session's settings. Immutable, so a rollback restores an earlier value.
 *
 * @param startup what RESET returns to
 * @param session what remains after a commit: it lacks the effect of SET LOCAL
 * @param current what statements read
 */
public record SessionSettings(Settings startup, Settings session, Settings current) {
  public static SessionSettings of(Settings startup) {
    return new SessionSettings(startup, startup, startup);
  }

  /**
   * Sets {@code setting} to the canonical {@code value}, or to its start-up value if that is null.
   */
  public SessionSettings with(Setting setting, @Nullable String value, boolean local) {
    String newValue = value == null ? startup.get(setting) : value;
    return new SessionSettings(
        startup,
        // A custom setting stays defined after SET LOCAL.
        session.with(setting, local ? session.get(setting) : newValue),
        current.with(setting, newValue));
  }

  /** Gives a new transaction the session's default modes. */
  public SessionSettings beginTransaction() {
    return with(Setting.ISOLATION, session.get(Setting.DEFAULT_ISOLATION), true)
        .with(Setting.READ_ONLY, session.get(Setting.DEFAULT_READ_ONLY), true);
  }

  public SessionSettings endTransaction() {
    return new SessionSettings(startup, session, session);
  }
}
