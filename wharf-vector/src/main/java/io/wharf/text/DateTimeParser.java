package io.wharf.text;

import static io.wharf.type.DateTimes.MICROSECONDS_PER_SECOND;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.DateTimes;
import io.wharf.type.TypeKind;
import io.wharf.type.ZoneConverter;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads dates, times and timestamps. ISO 8601 is read directly from bytes; other spellings are
 * split into tokens. Not thread-safe.
 */
final class DateTimeParser {
  private static final long ABSENT = Long.MIN_VALUE;
  private static final Pattern TOKEN =
      Pattern.compile(
          "[\\s,]+"
              + "|t?(?<hour>\\d{1,2}):(?<minute>\\d{1,2})(?::(?<second>\\d{1,2}(?:\\.\\d*)?))?"
              + "|t(?<compactTime>\\d{6}(?:\\.\\d*)?)"
              + "|(?<date>(?:\\d{1,9}|[a-z]{3,9})[-/.](?:\\d{1,2}|[a-z]{3,9})[-/.]\\d{1,9})"
              + "|(?<sign>[+-])(?<offsetHour>\\d{1,2}?)(?::?(?<offsetMinute>\\d\\d)(?::(?<offsetSecond>\\d\\d))?)?(?!\\d)"
              + "|(?<number>\\d{1,9})(?!\\d)(?:st|nd|rd|th)?"
              + "|(?<word>[a-z]+/[a-z0-9_+/-]+|(?:utc|gmt)[+-][\\d:]+|[a-z]+)\\.?");

  private final ZoneConverter sessionZone;
  private final DateOrder dateOrder;
  private long date;
  private long time;

  /** The zone that the text names, or null if it names none. */
  private @Nullable ZoneId zone;

  /** The name of {@link #zone}, if that is not an offset. */
  private String zoneName = "";

  DateTimeParser(ZoneConverter sessionZone, DateOrder dateOrder) {
    this.sessionZone = sessionZone;
    this.dateOrder = dateOrder;
  }

  long parse(TypeKind kind, byte[] data, int start, int end) {
    if (!tryParseIso(data, start, end)) {
      parseTokens(kind, Utf8.decode(data, start, end));
    }
    if ((kind == TypeKind.TIME ? time : date) == ABSENT) {
      throw createSyntaxError(kind, Utf8.decode(data, start, end));
    }
    if (kind == TypeKind.DATE || kind == TypeKind.TIME) {
      return kind == TypeKind.DATE ? date : time;
    }
    long timestamp = DateTimes.createTimestamp(date, time == ABSENT ? 0 : time);
    if (kind == TypeKind.TIMESTAMP) {
      return timestamp;
    }
    if (zone instanceof ZoneOffset offset) {
      return DateTimes.requireTimestamp(
          timestamp - offset.getTotalSeconds() * MICROSECONDS_PER_SECOND);
    }
    return (zone == null ? sessionZone : TimeZones.createConverter(zoneName)).toUtc(timestamp);
  }

  /** Reads {@code YYYY-MM-DD[ HH:MM:SS[.ffffff]][Z|+HH[:MM]]}, or returns false. */
  private boolean tryParseIso(byte[] data, int start, int end) {
    if (end - start < 10 || data[start + 4] != '-' || data[start + 7] != '-') {
      return false;
    }
    int century = readTwoDigits(data, start);
    int yearOfCentury = readTwoDigits(data, start + 2);
    int month = readTwoDigits(data, start + 5);
    int day = readTwoDigits(data, start + 8);
    if ((century | yearOfCentury | month | day) < 0 || century == 0) {
      return false;
    }
    time = ABSENT;
    zone = null;
    int index = start + 10;
    if (end - index >= 9
        && (data[index] == ' ' || data[index] == 'T')
        && data[index + 3] == ':'
        && data[index + 6] == ':') {
      int hour = readTwoDigits(data, index + 1);
      int minute = readTwoDigits(data, index + 4);
      int second = readTwoDigits(data, index + 7);
      if ((hour | minute | second) < 0) {
        return false;
      }
      long microseconds = second * MICROSECONDS_PER_SECOND;
      index += 9;
      if (index < end && data[index] == '.') {
        index++;
        for (int weight = 100_000;
            weight > 0 && index < end && isDigit(data[index]);
            weight /= 10) {
          microseconds += (long) (data[index++] - '0') * weight;
        }
      }
      time = DateTimes.createTime(hour, minute, microseconds);
    }
    if (index < end && !tryParseIsoOffset(data, index, end)) {
      return false;
    }
    date = DateTimes.createDate(century * 100 + yearOfCentury, month, day);
    return true;
  }

  private boolean tryParseIsoOffset(byte[] data, int start, int end) {
    int length = end - start;
    if (length == 1 && data[start] == 'Z') {
      zone = ZoneOffset.UTC;
      return true;
    }
    if ((data[start] != '+' && data[start] != '-')
        || (length != 3 && (length != 6 || data[start + 3] != ':'))) {
      return false;
    }
    int hours = readTwoDigits(data, start + 1);
    int minutes = length == 3 ? 0 : readTwoDigits(data, start + 4);
    if ((hours | minutes) < 0 || minutes > 59) {
      return false;
    }
    zone = TimeZones.createOffset((data[start] == '-' ? -60 : 60) * (hours * 60 + minutes));
    return true;
  }

  private static boolean isDigit(byte value) {
    return value >= '0' && value <= '9';
  }

  /** Returns -1 unless both bytes are digits. */
  private static int readTwoDigits(byte[] data, int index) {
    return isDigit(data[index]) && isDigit(data[index + 1])
        ? (data[index] - '0') * 10 + data[index + 1] - '0'
        : -1;
  }

  private void parseTokens(TypeKind kind, String text) {
    String lowerCase = text.strip().toLowerCase(Locale.ROOT);
    if (lowerCase.matches("[+-]?infinity")) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "infinite value \"%s\" is not supported for type %s",
          text,
          kind.getSqlName());
    }
    date = ABSENT;
    time = ABSENT;
    zone = null;
    List<String> dateFields = new ArrayList<>();
    boolean beforeCommonEra = false;
    Matcher token = TOKEN.matcher(lowerCase.equals("epoch") ? "1970-01-01 z" : lowerCase);
    while (token.regionStart() < token.regionEnd()) {
      if (!token.lookingAt()) {
        throw createSyntaxError(kind, text);
      }
      String word = token.group("word");
      if (token.group("date") != null) {
        dateFields.addAll(List.of(token.group("date").split("[-/.]")));
      } else if (token.group("number") != null
          && token.group("number").length() == 6
          && time == ABSENT
          && (kind == TypeKind.TIME || !dateFields.isEmpty())
          && dateFields.size() != 2) {
        time = createCompactTime(token.group("number"));
      } else if (token.group("number") != null) {
        dateFields.add(token.group("number"));
      } else if (token.group("hour") != null && time == ABSENT) {
        time =
            createTime(
                token.group("hour"),
                token.group("minute"),
                Objects.requireNonNullElse(token.group("second"), "0"));
      } else if (token.group("compactTime") != null && time == ABSENT) {
        time = createCompactTime(token.group("compactTime"));
      } else if (token.group("sign") != null && zone == null) {
        zone = createOffset(token, text);
      } else if ("bc".equals(word) || "ad".equals(word)) {
        beforeCommonEra = word.equals("bc");
      } else if (("am".equals(word) || "pm".equals(word)) && time != ABSENT) {
        applyMeridiem(word.equals("pm"), text);
      } else if (word != null && findName(Month.values(), word) > 0) {
        dateFields.add(word);
      } else if (word != null && findName(DayOfWeek.values(), word) == 0 && zone == null) {
        zoneName = word;
        zone = word.contains("/") ? TimeZones.parse(word) : TimeZones.find(word);
        if (zone == null) {
          throw createSyntaxError(kind, text);
        }
      } else if (word == null
          ? !token.group().replace(',', ' ').isBlank()
          : findName(DayOfWeek.values(), word) == 0) {
        throw createSyntaxError(kind, text);
      }
      token.region(token.end(), token.regionEnd());
    }
    if (!dateFields.isEmpty()) {
      date = resolveDate(dateFields, beforeCommonEra, kind, text);
    }
  }

  private static long createCompactTime(String digits) {
    return createTime(digits.substring(0, 2), digits.substring(2, 4), digits.substring(4));
  }

  private static long createTime(String hour, String minute, String second) {
    return DateTimes.createTime(
        Integer.parseInt(hour),
        Integer.parseInt(minute),
        (long) Math.rint(Double.parseDouble(second) * MICROSECONDS_PER_SECOND));
  }

  private static ZoneOffset createOffset(Matcher token, String text) {
    int minutes = Integer.parseInt(Objects.requireNonNullElse(token.group("offsetMinute"), "0"));
    int seconds = Integer.parseInt(Objects.requireNonNullElse(token.group("offsetSecond"), "0"));
    if (minutes > 59 || seconds > 59) {
      throw WharfException.format(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"%s\"",
          text);
    }
    int total = Integer.parseInt(token.group("offsetHour")) * 3600 + minutes * 60 + seconds;
    return TimeZones.createOffset(token.group("sign").equals("-") ? -total : total);
  }

  private void applyMeridiem(boolean afternoon, String text) {
    long halfDay = 12 * DateTimes.MICROSECONDS_PER_HOUR;
    if (time >= halfDay + DateTimes.MICROSECONDS_PER_HOUR) {
      throw createOverflowError(text);
    }
    time = time % halfDay + (afternoon ? halfDay : 0);
  }

  /** Returns the 1-based index of the name that {@code word} is or abbreviates, or 0. */
  private static int findName(Enum<?>[] names, String word) {
    for (int i = 0; i < names.length && word.length() >= 3; i++) {
      if (names[i].name().regionMatches(true, 0, word, 0, word.length())) {
        return i + 1;
      }
    }
    return 0;
  }

  private long resolveDate(
      List<String> dateFields, boolean beforeCommonEra, TypeKind kind, String text) {
    List<String> fields = new ArrayList<>(dateFields);
    String first = fields.getFirst();
    if (fields.size() == 1 && first.length() == 8 && isNumber(first)) {
      fields =
          new ArrayList<>(
              List.of(first.substring(0, 4), first.substring(4, 6), first.substring(6)));
    }
    List<String> words = fields.stream().filter(field -> !isNumber(field)).toList();
    if (fields.size() != 3
        || words.size() > 1
        || (words.size() == 1 && findName(Month.values(), words.getFirst()) == 0)) {
      throw createSyntaxError(kind, text);
    }
    fields.removeAll(words);
    boolean yearFirst =
        fields.getFirst().length() > 2
            || (dateOrder == DateOrder.YMD && fields.getLast().length() <= 2);
    String yearText = yearFirst ? fields.removeFirst() : fields.removeLast();
    int month;
    int day;
    if (words.isEmpty()) {
      int left = Integer.parseInt(fields.getFirst());
      int right = Integer.parseInt(fields.getLast());
      boolean monthFirst = yearFirst || isMonthFirst(left, right, yearText.length() <= 2, text);
      month = monthFirst ? left : right;
      day = monthFirst ? right : left;
    } else {
      month = findName(Month.values(), words.getFirst());
      day = Integer.parseInt(fields.getFirst());
    }
    int year = Integer.parseInt(yearText);
    if (yearText.length() <= 2 && !beforeCommonEra) {
      year += year < 70 ? 2000 : 1900;
    }
    if (year == 0) {
      throw createOverflowError(text);
    }
    return DateTimes.createDate(beforeCommonEra ? 1 - year : year, month, day);
  }

  private boolean isMonthFirst(int left, int right, boolean twoDigitYear, String text) {
    if (dateOrder == DateOrder.MDY || dateOrder == DateOrder.DMY) {
      return dateOrder == DateOrder.MDY;
    }
    // With a two-digit year, 13/01/26 could also start with the year.
    if (right <= 12 && (left <= 12 ? left != right || twoDigitYear : twoDigitYear)) {
      throw WharfException.format(
          SqlState.INVALID_DATETIME_FORMAT,
          "date \"%s\" is ambiguous: write it as YYYY-MM-DD, or specify the field order MDY or DMY",
          text);
    }
    return left <= 12;
  }

  private static boolean isNumber(String field) {
    return Character.isDigit(field.charAt(0));
  }

  private static WharfException createOverflowError(String text) {
    return WharfException.format(
        SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"%s\"", text);
  }

  private static WharfException createSyntaxError(TypeKind kind, String text) {
    return TextCodec.createSyntaxError(SqlState.INVALID_DATETIME_FORMAT, kind, text);
  }
}
