package io.wharf.coordinator.erasure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbsenceCheckTest {
  private final List<String> listedLocations = new ArrayList<>();
  private final AbsenceCheck check = new AbsenceCheck(this::listAbsentLocations);

  @Test
  void looksForSharedOriginalOnce() throws IOException {
    assertThat(check.selectAbsent(List.of("absent 1", "stored"))).containsExactly("absent 1");
    assertThat(check.selectAbsent(List.of("absent 1", "absent 2", "stored")))
        .containsExactly("absent 1", "absent 2");

    assertThat(listedLocations).containsExactly("absent 1", "stored", "absent 2");
  }

  @Test
  void failureForOneTableLeavesOriginalsOfNextToCheck() throws IOException {
    assertThatIOException().isThrownBy(() -> check.selectAbsent(List.of("absent", "denied")));

    assertThat(check.selectAbsent(List.of("absent"))).containsExactly("absent");
  }

  private List<String> listAbsentLocations(List<String> locations) throws IOException {
    if (locations.contains("denied")) {
      throw new IOException("access denied");
    }
    listedLocations.addAll(locations);
    return locations.stream().filter(location -> location.startsWith("absent")).toList();
  }
}
