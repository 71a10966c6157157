package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.driver.Session;
import io.wharf.tests.guarantees.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A benchmark's session does not wait forever for a coordinator that has lost power. */
class BenchSessionTest {
  @Test
  void limitsSilenceUnlessUrlHasItsOwnTimeout(@TempDir Path directory)
      throws IOException, SQLException {
    try (InProcessCluster cluster = new InProcessCluster(directory)) {
      String url =
          "jdbc:postgresql://127.0.0.1:%d/wharf?user=wharf".formatted(cluster.getClientPort(0));
      Session.Endpoints endpoints =
          new Session.Endpoints(List.of(url, url + "&socketTimeout=7"), Map.of());
      try (Session defaults = new Session(endpoints, 0);
          Session overridden = new Session(endpoints, 1);
          Statement statement = defaults.getConnection().createStatement();
          ResultSet interval = statement.executeQuery("SHOW wharf.progress_interval")) {
        assertThat(defaults.getConnection().getNetworkTimeout()).isEqualTo(60_000);
        assertThat(overridden.getConnection().getNetworkTimeout()).isEqualTo(7000);
        assertThat(interval.next()).isTrue();
        assertThat(interval.getString(1)).isEqualTo("10s");
      }
    }
  }
}
