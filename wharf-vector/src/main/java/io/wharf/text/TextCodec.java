package io.wharf.text;

import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.time.ZoneId;
/** PostgreSQL's text input and output. An instance is cheap, reuses its buffers and is not thread-safe. */
public final class TextCodec {
  public TextCodec(ZoneId timeZone) { this(timeZone, DateOrder.UNSPECIFIED); }

  public TextCodec(ZoneId timeZone, DateOrder dateOrder) {}

  /** Appends the value spelled by {@code data[start, end)}, or throws and appends nothing. */
  public void parse(Type type, byte[] data, int start, int end, ColumnBuilder output) { throw new UnsupportedOperationException(); }

  public Value parse(Type type, String text) { throw new UnsupportedOperationException(); }

  public static java.math.BigDecimal parseNumeric(String text) { throw new UnsupportedOperationException(); }

  /** Appends the text of the non-null value at {@code row}. */
  public void format(Type type, ColumnVector column, int row, TextBuffer output) { throw new UnsupportedOperationException(); }

  /** Returns the text of the non-null {@code value}. */
  public String format(Type type, Value value) { throw new UnsupportedOperationException(); }
}
