package io.wharf.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.DateTimes;
import io.wharf.type.Decimals;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TextCodecTest {
  private final Random random = new Random(1);
  private final TextCodec codec = new TextCodec(ZoneId.of("America/St_Johns"));

  @Test
  void parsesItsOwnOutput() {
    for (int i = 0; i < 10_000; i++) {
      long timestamp =
          random.nextLong(-200_000_000_000_000_000L, 9_000_000_000_000_000_000L)
              >> random.nextInt(12);
      assertRoundTrip(Type.BIGINT, Value.of(random.nextLong() >> random.nextInt(64)));
      assertRoundTrip(
          Type.DOUBLE, new Value.DoubleValue(Double.longBitsToDouble(random.nextLong())));
      assertRoundTrip(Type.DOUBLE, new Value.DoubleValue(random.nextInt() / 1000.0));
      assertRoundTrip(Type.REAL, new Value.DoubleValue(Float.intBitsToFloat(random.nextInt())));
      assertRoundTrip(Type.REAL, new Value.DoubleValue(random.nextInt(1_000_000) / 100f));
      assertRoundTrip(Type.DATE, Value.of(DateTimes.getDate(timestamp)));
      assertRoundTrip(Type.TIME, Value.of(DateTimes.getTime(timestamp)));
      assertRoundTrip(Type.TIMESTAMP, Value.of(timestamp));
      assertRoundTrip(Type.TIMESTAMPTZ, Value.of(timestamp));
      assertRoundTrip(Type.UUID, new Value.Int128Value(random.nextLong(), random.nextLong()));
      assertRoundTrip(
          Type.INTERVAL,
          new Value.Int128Value(
              Intervals.packHigh(random.nextInt(-30, 30), random.nextInt(-2, 3)),
              random.nextLong() >> random.nextInt(64)));
    }
  }

  @Test
  void writesDecimalsAsBigDecimalDoes() {
    for (int i = 0; i < 10_000; i++) {
      BigInteger magnitude = new BigInteger(random.nextInt(126), random);
      BigDecimal decimal =
          new BigDecimal(random.nextBoolean() ? magnitude : magnitude.negate(), random.nextInt(39));
      Type type = Decimals.inferType(decimal);
      assertThat(codec.format(type, Decimals.toValue(type, decimal)))
          .isEqualTo(decimal.toPlainString());
      assertRoundTrip(type, Decimals.toValue(type, decimal));
    }
  }

  @Test
  void refusesAnAmbiguousDateUnlessTheOrderIsGiven() {
    assertThat(codec.parse(Type.DATE, "31/01/2026"))
        .isEqualTo(codec.parse(Type.DATE, "01/31/2026"));
    for (String ambiguous : List.of("01/02/2026", "13/01/26")) {
      assertThatThrownBy(() -> codec.parse(Type.DATE, ambiguous))
          .hasFieldOrPropertyWithValue("sqlState", SqlState.INVALID_DATETIME_FORMAT)
          .hasMessageContaining(ambiguous);
    }
    assertThat(new TextCodec(ZoneOffset.UTC, DateOrder.MDY).parse(Type.DATE, "01/02/2026"))
        .isEqualTo(codec.parse(Type.DATE, "2026-01-02"));
    assertThat(new TextCodec(ZoneOffset.UTC, DateOrder.DMY).parse(Type.DATE, "01.02.26"))
        .isEqualTo(codec.parse(Type.DATE, "2026-02-01"));
  }

  @Test
  void reportsRandomInputOnlyAsDataErrors() {
    List<String> fragments =
        List.of(
            "-",
            "+",
            ":",
            ".",
            "/",
            " ",
            "T",
            "P",
            "e",
            "0",
            "1",
            "12",
            "2026",
            "999999999",
            "2026-01-31",
            "10:20:30",
            "jan",
            "pm",
            "bc",
            "day",
            "ago",
            "utc",
            "\\",
            "x",
            "é",
            "_",
            ",");
    for (int i = 0; i < 5000; i++) {
      String text =
          random
              .ints(random.nextInt(7), 0, fragments.size())
              .mapToObj(fragments::get)
              .collect(Collectors.joining());
      for (TypeKind kind : TypeKind.listVisibleKinds()) {
        try {
          assertThat(
                  codec
                      .parse(kind == TypeKind.DECIMAL ? Type.decimal(12, 2) : Type.of(kind), text)
                      .isNull())
              .isFalse();
        } catch (WharfException e) {
          assertThat(e.getSqlState().getCode()).as("%s as %s", text, kind).startsWith("22");
        }
      }
    }
  }

  @Test
  void acceptsExactlyTheUtf8ThatTheJdkDecodes() {
    byte[] alphabet = HexFormat.of().parseHex("41808f909fa0bfc0c2dfe0e1edeff0f4f5");
    for (int i = 0; i < 30_000; i++) {
      byte[] bytes = new byte[random.nextInt(1, 5)];
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] = alphabet[random.nextInt(alphabet.length)];
      }
      boolean valid = true;
      try {
        Utf8.validate(bytes, 0, bytes.length);
      } catch (WharfException _) {
        valid = false;
      }
      assertThat(valid)
          .isNotEqualTo(
              UTF_8
                  .newDecoder()
                  .decode(ByteBuffer.wrap(bytes), CharBuffer.allocate(4), true)
                  .isError());
    }
  }

  private void assertRoundTrip(Type type, Value value) {
    assertThat(codec.parse(type, codec.format(type, value))).isEqualTo(value);
  }
}
