package io.wharf.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContext;
import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.SessionService;
import io.wharf.table.model.Role;
import io.wharf.text.TextBuffer;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.ColumnBuilder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PSQLException;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PostgresServerTest {
  private static final String TEXT = "binaryTransfer=false";
  private static final String BINARY = "prepareThreshold=-1";
  private static final short NONE = 0;

  private final BlockingQueue<FakeSession> sessions = new LinkedBlockingQueue<>();
  private PostgresServer server = startServer(null, null, 100);

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {TEXT, BINARY})
  void returnsEveryTypeAsItWasSent(String options) throws SQLException {
    Map<Object, TypeKind> values =
        new HashMap<>(
            Map.of(
                true,
                TypeKind.BOOLEAN,
                Short.MIN_VALUE,
                TypeKind.SMALLINT,
                -7,
                TypeKind.INTEGER,
                Long.MIN_VALUE,
                TypeKind.BIGINT,
                0.1f,
                TypeKind.REAL,
                -1e-300,
                TypeKind.DOUBLE,
                "Zoë 😀",
                TypeKind.TEXT,
                new UUID(-1, 2),
                TypeKind.UUID));
    values.putAll(
        Map.of(
            LocalDate.of(1969, 12, 31),
            TypeKind.DATE,
            LocalTime.of(23, 59, 1, 1000),
            TypeKind.TIME,
            LocalDateTime.of(1999, 1, 2, 3, 4, 5, 6000),
            TypeKind.TIMESTAMP,
            OffsetDateTime.parse("2026-03-04T05:06:07.000008Z"),
            TypeKind.TIMESTAMPTZ,
            "1 year 2 mons -3 days +04:05:06.5",
            TypeKind.INTERVAL,
            new byte[] {0, -1, '\\'},
            TypeKind.BYTEA));
    try (Connection connection = connect(options)) {
      for (Map.Entry<Object, TypeKind> entry : values.entrySet()) {
        try (PreparedStatement statement =
            connection.prepareStatement("SELECT ?, ? AS " + entry.getValue())) {
          if (entry.getValue() == TypeKind.REAL || entry.getValue() == TypeKind.INTERVAL) {
            statement.setObject(
                1,
                entry.getKey().toString(),
                Types.OTHER); // The driver would widen or look up these types.
          } else {
            statement.setObject(1, entry.getKey());
          }
          statement.setObject(2, null);
          ResultSet rows = queryRow(statement);
          Object actual =
              switch (entry.getKey()) {
                case byte[] _ -> rows.getBytes(1);
                case String _ -> rows.getString(1);
                default -> rows.getObject(1, entry.getKey().getClass());
              };
          assertThat(actual).isEqualTo(entry.getKey());
          assertThat(rows.getString(2)).isNull();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {TEXT, BINARY})
  void preservesEveryDigitOfNumerics(String options) throws SQLException {
    Random random = new Random(1);
    try (Connection connection = connect(options)) {
      for (int i = 0; i < 400; i++) {
        BigInteger unscaled =
            new BigInteger(random.nextInt(100), random)
                .multiply(BigInteger.TEN.pow(random.nextInt(8)));
        BigDecimal value =
            new BigDecimal(random.nextBoolean() ? unscaled : unscaled.negate(), random.nextInt(39));
        try (PreparedStatement statement =
            connection.prepareStatement("SELECT ? scaled" + value.scale())) {
          statement.setBigDecimal(1, value);
          assertThat(queryRow(statement).getBigDecimal(1)).isEqualTo(value);
        }
      }
    }
  }

  @Test
  void decodesTheBinaryDatesAndIntervalsThatItEncodes() {
    Map<Type, Value> values =
        Map.of(
            Type.DATE,
            Value.of(-5),
            Type.TIME,
            Value.of(7),
            Type.TIMESTAMPTZ,
            Value.of(-9),
            Type.INTERVAL,
            new Value.Int128Value(Intervals.packHigh(-1, 2), 3));
    values.forEach(
        (type, value) -> {
          ColumnBuilder column = new ColumnBuilder(type);
          column.appendValue(value);
          TextBuffer buffer = new TextBuffer();
          new BinaryCodec().encode(type, column.getView(), 0, buffer);
          assertThat(
                  BinaryCodec.decode(
                      type.kind(), ByteBuffer.wrap(buffer.getData(), 0, buffer.getLength())))
              .isEqualTo(value);
        });
    assertThatThrownBy(
            () ->
                BinaryCodec.decode(
                    TypeKind.TIMESTAMP, ByteBuffer.allocate(8).putLong(0, Long.MAX_VALUE)))
        .hasMessageContaining("out of range");
  }

  @Test
  void commitsABatchAtomicallyAndReportsAFailedCommit() throws Exception {
    try (Connection connection = connect("");
        PreparedStatement statement = connection.prepareStatement("INSERT INTO t VALUES (?)")) {
      assertSqlState(() -> executeBatch(statement, 1, -1, 2), "23502");
      assertSqlState(() -> executeBatch(statement, 3, -2), "40001");
      assertThat(executeBatch(statement, 4, 5)).containsExactly(1, 1);
      assertThat(sessions.take().committedValues).containsExactly(Value.of(4), Value.of(5));
    }
  }

  @Test
  void acceptsTheLargestParameterCount() throws Exception {
    try (Connection connection = connect("");
        PreparedStatement statement =
            connection.prepareStatement("INSERT INTO t VALUES (?)" + ",(?)".repeat(65_534))) {
      for (int i = 1; i <= 65_535; i++) {
        statement.setLong(i, i);
      }
      statement.execute();
      assertThat(sessions.take().committedValues).hasSize(65_535).endsWith(Value.of(65_535));
    }
  }

  @Test
  void fetchesOnlyTheRequestedRows() throws Exception {
    try (Connection connection = connect("");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(300);
      ResultSet rows = statement.executeQuery("SELECT series5");
      assertThat(sessions.take().producedRowCount).hasValue(1000);
      for (long expected = 0; expected < 5000; expected++) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getLong(1)).isEqualTo(expected);
      }
      assertThat(rows.next()).isFalse();
    }
  }

  @Test
  void streamsAnEndlessResultUntilTheClientDisconnects() throws Exception {
    try (RawClient client = RawClient.connect(server.getPort())) {
      client.send('Q', "SELECT series1000000000000");
      for (int i = 0; i < 50_000; i++) {
        assertThat(client.readUntil("D")).endsWith("D");
      }
    }
    FakeSession session = sessions.take();
    session.closed.await();
    assertThat(session.producedRowCount).hasValueLessThan(3_000_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"preferQueryMode=simple", "preferQueryMode=extended"})
  void reportsPositionsNoticesAndSettings(String options) throws SQLException {
    try (Connection connection = connect(options);
        Statement statement = connection.createStatement()) {
      assertThatThrownBy(() -> statement.execute("SELECT 1 FROM FROM"))
          .isInstanceOfSatisfying(
              PSQLException.class,
              e -> assertThat(e.getServerErrorMessage().getPosition()).isEqualTo(15));
      statement.execute("SET application_name = 'test'");
      assertThat(statement.getWarnings().getMessage()).isEqualTo("a notice");
      assertThat(connection.unwrap(PGConnection.class).getParameterStatus("application_name"))
          .isEqualTo("test");
      assertThat(connection.isValid(0)).isTrue();
    }
  }

  @Test
  void cancelsOnRequestAndOnDisconnect() throws Exception {
    try (Connection connection = connect("");
        Statement statement = connection.createStatement()) {
      CompletableFuture<Void> blocked =
          CompletableFuture.runAsync(
              () -> assertSqlState(() -> statement.execute("SELECT blocked"), "57014"));
      sessions.take().blockedStatements.acquire();
      statement.cancel();
      blocked.join();
    }
    FakeSession session;
    try (RawClient client = RawClient.connect(server.getPort())) {
      client.send('Q', "SELECT blocked");
      session = sessions.take();
      session.blockedStatements.acquire();
    }
    session.closed.await();
  }

  @Test
  void copiesInAndOutAndSurvivesFailedCopies() throws Exception {
    byte[] bytes = new byte[5 << 20];
    new Random(1).nextBytes(bytes);
    try (Connection connection = connect("")) {
      CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
      assertThat(copies.copyIn("COPY t FROM STDIN", new ByteArrayInputStream(bytes)))
          .isEqualTo(bytes.length);
      assertSqlState(
          () -> copies.copyIn("COPY refusing FROM STDIN", new ByteArrayInputStream(bytes)),
          "22P04");
      CopyIn copy = copies.copyIn("COPY t FROM STDIN");
      copy.writeToCopy(bytes, 0, 10);
      copy.cancelCopy();
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      copies.copyOut("COPY t TO STDOUT", output);
      assertThat(Arrays.equals(output.toByteArray(), bytes)).isTrue();
    }
  }

  @Test
  void skipsToSyncAfterAnErrorAndEndsPortalsWithTheTransaction() throws IOException {
    try (RawClient client = RawClient.connect(server.getPort())) {
      client.send('P', "s", "SELECT series1", NONE);
      client.send('D', 'S', "s");
      client.send('B', "p", "s", NONE, NONE, NONE);
      client.send('E', "p", 2);
      client.send('H');
      assertThat(client.readUntil("s")).isEqualTo("1tT2DDs");
      client.send('S');
      client.send('E', "p", 2);
      client.send('Q', "SELECT series1");
      client.send('S');
      client.send('Q', "");
      assertThat(client.readUntil("I")).isEqualTo("ZE[34000]ZI");
    }
  }

  @Test
  void negotiatesANewerProtocolAndRefusesOversizedMessages() throws IOException {
    try (RawClient client = new RawClient(server.getPort())) {
      client.send('\0', 80877104);
      assertThat(client.socket.getInputStream().read()).isEqualTo('N');
      client.send('\0', (3 << 16) + 2, "user", "wharf", "_pq_.x", "1", "");
      assertThat(client.readUntil("Z")).startsWith("vRK");
      client
          .socket
          .getOutputStream()
          .write(ByteBuffer.allocate(5).put((byte) 'Q').putInt(Integer.MAX_VALUE).array());
      assertThat(client.readUntil("")).isEqualTo("E[54000]");
    }
  }

  @Test
  void messageAboveTheLimitFailsOnlyItsStatement() throws Exception {
    try (Connection connection = connect("");
        Statement statement = connection.createStatement()) {
      String query = "SELECT 1 -- " + "x".repeat(FrameDecoder.MAX_MESSAGE_BYTES);

      assertSqlState(() -> statement.execute(query), "54000");

      assertThat(connection.isValid(0)).isTrue();
    }
  }

  @Test
  void requiresThePasswordAndLimitsConnections() throws Exception {
    server.close();
    server = startServer("pässword", null, 1);
    assertSqlState(() -> connect("password=other"), "28P01");
    try (RawClient client = new RawClient(server.getPort())) {
      client.send('\0', 3 << 16, "user", "wharf", "");
      client.send('Q', "SELECT series1");
      assertThat(client.readUntil("")).isEqualTo("RE[08P01]");
    }
    assertThat(sessions).isEmpty();
    try (Connection connection = connect("password=pässword")) {
      assertSqlState(() -> connect("password=pässword"), "53300");
      assertThat(connection.isValid(0)).isTrue();
    }
    assertThatThrownBy(() -> new ServerOptions(new InetSocketAddress(0), null, false, null, 1))
        .hasMessageContaining("password");
  }

  @Test
  void requiresTlsOnceItIsConfigured(@TempDir Path directory) throws Exception {
    assertSqlState(() -> connect("sslmode=require"), "08004");
    server.close();
    server =
        startServer(
            "secret",
            TestCertificates.createServerContext(TestCertificates.createKeyStore(directory)),
            10);
    assertSqlState(() -> connect("sslmode=disable&password=secret"), "28000");
    try (Connection connection = connect("sslmode=require&password=secret");
        PreparedStatement statement = connection.prepareStatement("SELECT series100")) {
      assertThat(queryRow(statement).getLong(1)).isZero();
    }
  }

  @Test
  void survivesSeededRandomInput() throws Exception {
    Random random = new Random(1);
    int[] oids =
        TypeKind.listVisibleKinds().stream()
            .mapToInt(kind -> TypeOids.getOid(Type.of(kind)))
            .toArray();
    try (RawClient client = RawClient.connect(server.getPort())) {
      for (int i = 0; i < 1500; i++) {
        byte[] value = new byte[2 * random.nextInt(9)];
        for (int j = 0; j < value.length; j++) {
          value[j] = (byte) (random.nextBoolean() ? random.nextInt(2) : random.nextInt());
        }
        client.send('P', "", "SELECT $1", (short) 1, oids[random.nextInt(oids.length)]);
        client.send(
            'B',
            "",
            "",
            (short) 1,
            (short) random.nextInt(2),
            (short) 1,
            value.length,
            value,
            (short) 1,
            (short) random.nextInt(2));
        client.send('E', "", 0);
        client.send("BCDEHPdcfp".charAt(random.nextInt(10)), (Object) value);
        client.send('S');
        assertThat(client.readUntil("Z")).endsWith("Z").doesNotContain("XX000");
      }
    }
    for (int i = 0; i < 200; i++) {
      try (RawClient client =
          i % 2 == 0 ? new RawClient(server.getPort()) : RawClient.connect(server.getPort())) {
        byte[] bytes = new byte[random.nextInt(64)];
        random.nextBytes(bytes);
        client
            .socket
            .getOutputStream()
            .write(i % 4 < 2 ? bytes : RawClient.encode(i % 2 == 0 ? '\0' : 'Q', (Object) bytes));
        client.socket.shutdownOutput();
        assertThat(client.readUntil("")).doesNotContain("XX000");
      } catch (SocketException e) {
        assertThat(e).hasMessageContaining("reset");
      }
    }
    try (Connection connection = connect("")) {
      assertThat(connection.isValid(0)).isTrue();
    }
  }

  private PostgresServer startServer(String password, SslContext tlsContext, int maxConnections) {
    return new PostgresServer(
        new ServerOptions(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            password,
            false,
            tlsContext,
            maxConnections),
        new SessionService() {
          private volatile FakeSession lastSession;

          @Override
          public Role findRole(String name) {
            return Role.BUILT_IN;
          }

          @Override
          public ClientSession openSession(
              String user, Map<String, String> parameters, ClientChannel channel) {
            FakeSession session = new FakeSession(channel);
            lastSession = session;
            sessions.add(session);
            return session;
          }

          @Override
          public void cancelStatement(int processId, int cancelSecret) {
            if (cancelSecret == FakeSession.CANCEL_SECRET) {
              lastSession.cancel();
            }
          }
        });
  }

  private Connection connect(String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + server.getPort() + "/wharf?user=wharf&" + options);
  }

  private static ResultSet queryRow(PreparedStatement statement) throws SQLException {
    ResultSet rows = statement.executeQuery();
    assertThat(rows.next()).isTrue();
    return rows;
  }

  private static int[] executeBatch(PreparedStatement statement, long... values)
      throws SQLException {
    for (long value : values) {
      statement.setLong(1, value);
      statement.addBatch();
    }
    return statement.executeBatch();
  }

  private static void assertSqlState(ThrowingCallable action, String sqlState) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as(e.toString()).isEqualTo(sqlState));
  }
}
