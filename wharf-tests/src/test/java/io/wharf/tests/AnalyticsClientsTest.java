package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the BI and data tools that have a package against one cluster. {@code bin/test} installs
 * them.
 */
@Tag("tools")
final class AnalyticsClientsTest {
  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(directory.resolve("cluster"), 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void adbcAsyncpgIbisOdbcAndPgBouncerWork() throws Exception {
    runPythonTests("analytics", "test_analytics_clients.py");
  }

  @Test
  void supersetWorks() throws Exception {
    runPythonTests("superset", "test_superset.py");
  }

  @Test
  void dbtBuildsAndRebuildsProject() throws Exception {
    buildDbtProject();
    buildDbtProject();

    assertThat(
            ClientPrograms.runPsql(
                cluster,
                "SET search_path = dbt_parcels",
                "TABLE light_lanes",
                "SELECT tags FROM parcels WHERE id = 3",
                "SELECT obj_description('parcels'::regclass), col_description('light_lanes'::regclass, 1)",
                "SELECT indkey, indisunique, indisprimary FROM pg_index WHERE indrelid = 'parcels'::regclass ORDER BY 2, 3"))
        .containsExactly(
            "north|{1,2}",
            "{south,parcel}",
            "Each parcel's last scan|The lane",
            "2|f|f",
            "1|t|f",
            "1|t|t");

    ClientPrograms.runPsql(
        cluster,
        "ALTER TABLE dbt_parcels.parcels SET (erase_key = 'id')",
        "ERASE FROM dbt_parcels.parcels WHERE id = 3");
    buildDbtProject();
    assertThat(
            ClientPrograms.runPsql(
                cluster,
                "SELECT id FROM dbt_parcels.parcels WHERE id IN (1, 3)",
                "SELECT sum(parcel_count) = (SELECT count(*) FROM dbt_parcels.parcels) FROM dbt_parcels.lane_counts",
                "SELECT count(*) = (SELECT count(*) FROM dbt_parcels.lanes) FROM dbt_parcels.lane_names",
                "SELECT name, kind FROM system.materialized_views WHERE schema_name = 'dbt_parcels' ORDER BY 1"))
        .containsExactly("1", "t", "t", "lane_counts|incremental", "lane_names|stored");
  }

  private static void buildDbtProject() throws Exception {
    Path project = ClientPrograms.SCRIPTS.resolve("dbt/project");
    ClientPrograms.runProgram(
        cluster,
        "analytics/bin/dbt",
        List.of(
            "build",
            "--project-dir=" + project,
            "--profiles-dir=" + project,
            "--target-path=" + directory.resolve("dbt-target"),
            "--log-path=" + directory.resolve("dbt-logs")));
  }

  private static void runPythonTests(String environmentName, String scriptName) throws Exception {
    ClientPrograms.runProgram(
        cluster,
        environmentName + "/bin/python",
        List.of(ClientPrograms.SCRIPTS.resolve(scriptName).toString()));
  }
}
