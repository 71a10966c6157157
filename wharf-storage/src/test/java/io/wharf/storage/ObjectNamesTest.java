package io.wharf.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ObjectNames.Kind;
import io.wharf.storage.ObjectNames.ParsedName;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ObjectNamesTest {
  @Test
  void anIndexHasTheTableAndAgeOfItsDataFile() {
    String name = ObjectNames.create(7, Long.MAX_VALUE, Kind.PARQUET);

    assertThat(name).isNotEqualTo(ObjectNames.create(7, Long.MAX_VALUE, Kind.PARQUET));
    assertThat(ObjectNames.parse(name)).isEqualTo(new ParsedName(7, Long.MAX_VALUE, Kind.PARQUET));
    assertThat(ObjectNames.parse(ObjectNames.getIndexName(name)))
        .isEqualTo(new ParsedName(7, Long.MAX_VALUE, Kind.INDEX));
  }

  @Test
  void otherNamesAreNotTableObjects() {
    assertThat(
            List.of(
                "log/1",
                "data/1/notes.txt",
                "data/1/2-ab.csv",
                "data/1/9999999999999999999-ab.map"))
        .allSatisfy(name -> assertThat(ObjectNames.parse(name)).isNull());
  }

  @Test
  void spreadsNamesOfOneStatementOverPrefixes() {
    Random random = new Random(1);
    assertThat(
            Stream.generate(() -> ObjectNames.create(7, 12, Kind.PARQUET, random))
                .limit(5000)
                .map(name -> name.substring(0, "data/7/".length() + 2))
                .distinct())
        .hasSize(256);
  }

  @Test
  void parsesNamesWithAndWithoutRandomPrefix() {
    assertThat(List.of("data/7/12-34.parquet", "data/7/99-12-34.parquet"))
        .map(ObjectNames::parse)
        .containsOnly(new ParsedName(7, 12, Kind.PARQUET));
  }
}
