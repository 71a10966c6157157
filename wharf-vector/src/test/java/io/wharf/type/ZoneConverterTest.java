package io.wharf.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import org.junit.jupiter.api.Test;

class ZoneConverterTest {
  @Test
  void agreesWithJavaTimeAroundEveryTransition() {
    for (String name :
        List.of(
            "America/New_York",
            "Europe/Dublin",
            "Australia/Lord_Howe",
            "Pacific/Apia",
            "America/Sao_Paulo")) {
      ZoneId zone = ZoneId.of(name);
      ZoneConverter converter = new ZoneConverter(zone);
      for (ZoneOffsetTransition transition : zone.getRules().getTransitions()) {
        for (int minutes = -1800; minutes <= 1800; minutes += 30) {
          LocalDateTime local = transition.getDateTimeBefore().plusMinutes(minutes);
          Instant instant = local.atZone(zone).withLaterOffsetAtOverlap().toInstant();
          assertThat(converter.toUtc(toMicroseconds(local.toInstant(ZoneOffset.UTC))))
              .as("%s in %s", local, name)
              .isEqualTo(toMicroseconds(instant));
          assertThat(converter.toLocal(toMicroseconds(instant)))
              .isEqualTo(
                  toMicroseconds(LocalDateTime.ofInstant(instant, zone).toInstant(ZoneOffset.UTC)));
        }
      }
    }
  }

  private static long toMicroseconds(Instant instant) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
  }
}
