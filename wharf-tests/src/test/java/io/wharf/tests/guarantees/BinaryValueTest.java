package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Parameters and results in the binary format, which pgjdbc uses with a negative threshold. */
class BinaryValueTest {
  private static InProcessCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = new InProcessCluster(directory);
    connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:"
                + cluster.getClientPort(0)
                + "/wharf?user=wharf&prepareThreshold=-1");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    connection.close();
    cluster.close();
  }

  @Test
  void sendsPlainNumericWithoutTrailingZeros() throws SQLException {
    execute("CREATE TABLE rates (rate numeric, fixed numeric(12, 3))");
    execute(
        "INSERT INTO rates VALUES (-0.00012, 0), (0, 1), (1.5, 1.5), (1.000000001, 2), (20000, 3)");

    assertThat(execute("SELECT rate FROM rates ORDER BY rate"))
        .containsExactly("-0.00012", "0", "1.000000001", "1.5", "20000");
    assertThat(execute("SELECT fixed FROM rates WHERE rate = 1.5")).containsExactly("1.500");
  }

  @Test
  void roundsAndComparesExpansionOfDouble() throws SQLException {
    execute("CREATE TABLE charges (charge numeric(12, 2), plain numeric)");
    execute(
        "INSERT INTO charges (charge) VALUES (?), (?), (?), (0.1)",
        expandDouble(19.99),
        expandDouble(1.005),
        expandDouble(123456.78));

    assertThat(execute("SELECT charge FROM charges ORDER BY 1"))
        .containsExactly("0.10", "1.00", "19.99", "123456.78");
    assertThat(execute("SELECT count(*) FROM charges WHERE charge >= ?", expandDouble(0.1)))
        .containsExactly("3");
    assertThat(
            execute(
                "SELECT round(max(charge) * ? + ?, 2) FROM charges",
                expandDouble(1.19),
                expandDouble(0.1)))
        .containsExactly("146913.67");
    assertThatThrownBy(() -> execute("UPDATE charges SET plain = ?", expandDouble(19.99)))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("22003"));
  }

  @Test
  void keepsSideOfTieWhenShorteningParameter() throws SQLException {
    BigDecimal offset = BigDecimal.ONE.movePointLeft(60);
    BigDecimal tie = new BigDecimal("0.125");

    assertThat(execute("SELECT round(?, 2)", tie.subtract(offset))).containsExactly("0.12");
    assertThat(execute("SELECT (? > 0.125)::text", tie.add(offset))).containsExactly("true");
    assertThatThrownBy(() -> execute("SELECT ?", offset))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("22003"));
  }

  @Test
  void ignoresPaddingInCharacterArrayParameter() throws SQLException {
    Object codes = connection.createArrayOf("bpchar", new String[] {"DE  ", "FR"});

    assertThat(execute("SELECT ('DE' = ANY (?))::text", codes)).containsExactly("true");
  }

  private static BigDecimal expandDouble(double value) {
    return new BigDecimal(value);
  }

  /** Returns the first column of the result, if there is one. */
  private static List<String> execute(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      List<String> values = new ArrayList<>();
      if (statement.execute()) {
        try (ResultSet rows = statement.getResultSet()) {
          while (rows.next()) {
            values.add(rows.getString(1));
          }
        }
      }
      return values;
    }
  }
}
