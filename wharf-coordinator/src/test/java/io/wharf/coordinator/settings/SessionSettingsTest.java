package io.wharf.coordinator.settings;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SessionSettingsTest {
  private final SessionSettings initial =
      SessionSettings.of(Settings.DEFAULTS.with(Setting.LOCK_TIMEOUT, "1s"));

  @Test
  void commitDropsLocalValueAndResetRestoresStartupValue() {
    SessionSettings settings =
        initial.with(Setting.LOCK_TIMEOUT, "2s", false).with(Setting.LOCK_TIMEOUT, "3s", true);
    assertThat(settings.current().lockTimeout).hasSeconds(3);
    assertThat(settings.endTransaction().current().lockTimeout).hasSeconds(2);
    assertThat(settings.with(Setting.LOCK_TIMEOUT, null, false).current().lockTimeout)
        .hasSeconds(1);
  }

  @Test
  void defaultModeAppliesFromTheNextTransaction() {
    SessionSettings settings = initial.with(Setting.DEFAULT_READ_ONLY, "on", false);
    assertThat(settings.current().isOn(Setting.READ_ONLY)).isFalse();
    assertThat(settings.endTransaction().beginTransaction().current().isOn(Setting.READ_ONLY))
        .isTrue();
  }

  @Test
  void keepsLetterCaseOfStoredSearchPath() {
    Settings settings =
        Settings.DEFAULTS.withRoleDefault(Setting.SEARCH_PATH, "$user, Raw Data, \"a,b\"");

    assertThat(settings.searchPath).containsExactly("$user", "Raw Data", "a,b");
  }
}
