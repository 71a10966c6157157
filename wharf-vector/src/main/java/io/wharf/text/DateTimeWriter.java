package io.wharf.text;

import static io.wharf.type.DateTimes.MICROSECONDS_PER_HOUR;
import static io.wharf.type.DateTimes.MICROSECONDS_PER_MINUTE;
import static io.wharf.type.DateTimes.MICROSECONDS_PER_SECOND;

import io.wharf.type.DateTimes;
import io.wharf.type.Intervals;
import io.wharf.type.TypeKind;
import io.wharf.type.ZoneConverter;
import java.time.LocalDate;

/** Writes dates and times with DateStyle ISO, and intervals with IntervalStyle postgres. */
public final class DateTimeWriter {
  private DateTimeWriter() {}

  /**
   * Writes a date, a timestamp, or a timestamptz in {@code zone}.
   *
   * @param isJson whether a T precedes the time, and the offset always has minutes
   */
  static void writeDateTime(
      TypeKind kind, long value, ZoneConverter zone, boolean isJson, TextBuffer output) {
    long offset = kind == TypeKind.TIMESTAMPTZ ? zone.getOffset(value) : 0;
    LocalDate date =
        LocalDate.ofEpochDay(kind == TypeKind.DATE ? value : DateTimes.getDate(value + offset));
    output.appendPadded(date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4);
    writeTwoDigits('-', date.getMonthValue(), output);
    writeTwoDigits('-', date.getDayOfMonth(), output);
    if (kind != TypeKind.DATE) {
      output.appendByte(isJson ? 'T' : ' ');
      writeTime(DateTimes.getTime(value + offset), output);
    }
    if (kind == TypeKind.TIMESTAMPTZ) {
      writeOffset(offset, output);
      if (isJson && offset % MICROSECONDS_PER_HOUR == 0) {
        writeTwoDigits(':', 0, output);
      }
    }
    if (date.getYear() <= 0) {
      output.append(" BC");
    }
  }

  /** Writes the magnitude of {@code microseconds} as hours, minutes and seconds. */
  static void writeTime(long microseconds, TextBuffer output) {
    output.appendPadded(Math.abs(microseconds / MICROSECONDS_PER_HOUR), 2);
    long withinHour = Math.abs(microseconds % MICROSECONDS_PER_HOUR);
    writeTwoDigits(':', withinHour / MICROSECONDS_PER_MINUTE, output);
    writeTwoDigits(':', withinHour / MICROSECONDS_PER_SECOND % 60, output);
    long fraction = withinHour % MICROSECONDS_PER_SECOND;
    if (fraction != 0) {
      int digitCount = 6;
      while (fraction % 10 == 0) {
        fraction /= 10;
        digitCount--;
      }
      output.appendByte('.');
      output.appendPadded(fraction, digitCount);
    }
  }

  /** Writes a UTC offset as {@code +HH[:MM[:SS]]}. */
  public static void writeOffset(long offsetMicroseconds, TextBuffer output) {
    long seconds = Math.abs(offsetMicroseconds / MICROSECONDS_PER_SECOND);
    writeTwoDigits(offsetMicroseconds < 0 ? '-' : '+', seconds / 3600, output);
    if (seconds % 3600 != 0) {
      writeTwoDigits(':', seconds / 60 % 60, output);
    }
    if (seconds % 60 != 0) {
      writeTwoDigits(':', seconds % 60, output);
    }
  }

  static void writeInterval(long high, long microseconds, TextBuffer output) {
    int months = Intervals.getMonths(high);
    int previous = writeIntervalField(months / 12, " year", 0, output);
    previous = writeIntervalField(months % 12, " mon", previous, output);
    previous = writeIntervalField(Intervals.getDays(high), " day", previous, output);
    if (microseconds != 0 || previous == 0) {
      if (previous != 0) {
        output.appendByte(' ');
      }
      if (microseconds < 0 || previous < 0) {
        output.appendByte(microseconds < 0 ? '-' : '+');
      }
      writeTime(microseconds, output);
    }
  }

  /**
   * Writes {@code value} unless it is zero, and returns the last value written, or 0 if none was.
   */
  private static int writeIntervalField(int value, String unit, int previous, TextBuffer output) {
    if (value == 0) {
      return previous;
    }
    if (previous != 0) {
      output.append(previous < 0 && value > 0 ? " +" : " ");
    }
    output.appendLong(value);
    output.append(value == 1 ? unit : unit + "s");
    return value;
  }

  private static void writeTwoDigits(char separator, long value, TextBuffer output) {
    byte[] data = output.reserve(3);
    int index = output.getLength();
    data[index] = (byte) separator;
    data[index + 1] = (byte) ('0' + value / 10);
    data[index + 2] = (byte) ('0' + value % 10);
    output.setLength(index + 3);
  }
}
