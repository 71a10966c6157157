package io.wharf.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One value in its physical representation: a literal, a parameter or a bound. Never on data paths.
 */
public sealed interface Value {
  Value NULL = new NullValue();
  Value TRUE = new LongValue(1);
  Value FALSE = new LongValue(0);

  static Value of(long value) {
    return new LongValue(value);
  }

  static Value of(boolean value) {
    return value ? TRUE : FALSE;
  }

  static Value of(String text) {
    return new BytesValue(text.getBytes(UTF_8));
  }

  // Not a default method: that would make the constants above a class initialization cycle.
  boolean isNull();

  /** SQL NULL. */
  record NullValue() implements Value {
    @Override
    public boolean isNull() {
      return true;
    }
  }

  /** A value of {@link PhysicalType#LONG}. */
  record LongValue(long value) implements Value {
    @Override
    public boolean isNull() {
      return false;
    }
  }

  /** A value of {@link PhysicalType#DOUBLE}. */
  record DoubleValue(double value) implements Value {
    @Override
    public boolean isNull() {
      return false;
    }
  }

  /** A value of {@link PhysicalType#INT128}. */
  record Int128Value(long high, long low) implements Value {
    @Override
    public boolean isNull() {
      return false;
    }
  }

  /** A value of {@link PhysicalType#BYTES}. The array is never modified. */
  record BytesValue(byte[] bytes) implements Value {
    @Override
    public boolean isNull() {
      return false;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof BytesValue value && Arrays.equals(bytes, value.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
      return new String(bytes, UTF_8);
    }
  }
}
