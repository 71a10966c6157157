package io.wharf.exec.aggregate;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** An array of exact totals, initially zero, for the terms that fit no accumulator's words. */
final class DecimalTotals {
  /** The size of a BigDecimal and its BigInteger, without the digits. */
  private static final int OBJECT_BYTES = 96;

  private @Nullable BigDecimal[] totals = {};
  private long totalBytes;

  BigDecimal getTotal(int index) {
    BigDecimal total = index < totals.length ? totals[index] : null;
    return total == null ? BigDecimal.ZERO : total;
  }

  void addTerm(int index, BigDecimal term) {
    if (term.signum() != 0) {
      BigDecimal total = getTotal(index).add(term);
      totals = States.<@Nullable BigDecimal>grow(totals, index + 1L);
      totalBytes += computeSize(total) - computeSize(totals[index]);
      totals[index] = total;
    }
  }

  void negateTotals() {
    for (int index = 0; index < totals.length; index++) {
      BigDecimal total = totals[index];
      totals[index] = total == null ? null : total.negate();
    }
  }

  /** Returns the scale, the byte count and the two's complement of {@code total}. */
  static byte[] encodeTotal(BigDecimal total) {
    byte[] digits = total.unscaledValue().toByteArray();
    return ByteBuffer.allocate(2 * Integer.BYTES + digits.length)
        .putInt(total.scale())
        .putInt(digits.length)
        .put(digits)
        .array();
  }

  /** Consumes a result of {@link #encodeTotal}. */
  static BigDecimal decodeTotal(ByteBuffer input) {
    int scale = input.getInt();
    byte[] digits = new byte[input.getInt()];
    input.get(digits);
    return new BigDecimal(new BigInteger(digits), scale);
  }

  long getRetainedBytes() {
    return 8L * totals.length + totalBytes;
  }

  private static int computeSize(@Nullable BigDecimal total) {
    return total == null ? 0 : OBJECT_BYTES + total.unscaledValue().bitLength() / Byte.SIZE;
  }
}
