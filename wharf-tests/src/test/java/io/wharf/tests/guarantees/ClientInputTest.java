package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Values that arrive as COPY rows or protocol parameters are converted as literals are. */
class ClientInputTest extends InProcessClusterTest {
  private static final String EXCESS_DIGITS = "0.0000123456789";

  @Test
  void copyRefusesDigitsThatPlainNumericCannotHold() throws Exception {
    first.execute("CREATE TABLE t (n numeric)");
    copyRows("2.49\n");
    assertOutOfRange(() -> copyRows("1\n" + EXCESS_DIGITS + "\n"));
    assertDurableResult("TABLE t", "2.49");
  }

  @ParameterizedTest
  @ValueSource(ints = {Types.NUMERIC, Types.OTHER})
  void parameterIsNotRoundedIntoPlainNumeric(int sqlType) throws SQLException {
    first.execute("CREATE TABLE t (n numeric)");
    insertParameter("2.49", sqlType);
    assertOutOfRange(() -> insertParameter(EXCESS_DIGITS, sqlType));
    assertDurableResult("TABLE t", "2.49");
  }

  @Test
  void copyHonoursDateStyleAndTimestampPrecision() throws Exception {
    first.execute("CREATE TABLE t (at timestamp(1))", "SET DateStyle = 'ISO, DMY'");
    copyRows("01/02/2026 10:00:00.16\n");
    assertDurableResult("SELECT at::text FROM t", "2026-02-01 10:00:00.2");
  }

  private void insertParameter(String text, int sqlType) throws SQLException {
    try (PreparedStatement insert =
        first.getConnection().prepareStatement("INSERT INTO t VALUES (?)")) {
      insert.setObject(1, sqlType == Types.NUMERIC ? new BigDecimal(text) : text, sqlType);
      insert.execute();
    }
  }

  private void copyRows(String rows) throws SQLException, IOException {
    first
        .getConnection()
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY t FROM STDIN", new StringReader(rows));
  }

  private static void assertOutOfRange(ThrowingCallable write) {
    assertThatThrownBy(write).hasFieldOrPropertyWithValue("SQLState", "22003");
  }
}
