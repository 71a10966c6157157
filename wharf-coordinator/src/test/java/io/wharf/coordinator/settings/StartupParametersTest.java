package io.wharf.coordinator.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StartupParametersTest {
  @Test
  void acceptsEachSpellingOfAnOption() {
    Settings settings =
        applyOptions(
            " --default-transaction-read-only=on -c search_path=a,\\ b  -cwharf.idempotency_key=x=\\\\");

    assertThat(settings.isOn(Setting.DEFAULT_READ_ONLY)).isTrue();
    assertThat(settings.searchPath).containsExactly("a", "b");
    assertThat(settings.get(Setting.IDEMPOTENCY_KEY)).isEqualTo("x=\\");
  }

  @Test
  void refusesArgumentsThatAreNotAssignments() {
    for (String options : new String[] {"-c statement_timeout 5s", "statement_timeout=5s", "-c"}) {
      assertThatThrownBy(() -> applyOptions(options))
          .isInstanceOfSatisfying(
              WharfException.class,
              error -> assertThat(error.getSqlState()).isEqualTo(SqlState.SYNTAX_ERROR));
    }
  }

  @Test
  void prefersAParameterToAnOptionInAnyLetterCase() {
    for (String name : new String[] {"TimeZone", "timezone"}) {
      Settings settings =
          Settings.DEFAULTS.withStartupParameters(
              Map.of("TimeZone", "Asia/Tokyo", "options", "-c " + name + "=UTC"));

      assertThat(settings.get(Setting.TIME_ZONE)).isEqualTo("Asia/Tokyo");
    }
  }

  private static Settings applyOptions(String options) {
    return Settings.DEFAULTS.withStartupParameters(Map.of("user", "wharf", "options", options));
  }
}
