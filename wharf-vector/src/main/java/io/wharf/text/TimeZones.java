package io.wharf.text;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.ZoneConverter;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.joda.time.DateTimeZone;
import org.joda.time.tz.DateTimeZoneBuilder;
import org.jspecify.annotations.Nullable;

/** Resolves time zone names, in any letter case. */
public final class TimeZones {
  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?:[a-z]*|<[^>]*>)([+-]?)(\\d{1,2})(?::(\\d\\d)(?::(\\d\\d))?)?");
  private static final Pattern ISO_OFFSET =
      Pattern.compile("[+-](\\d{1,9})(?::(\\d{0,9})(?::(\\d{0,9}))?)?");
  private static final int MAX_ISO_OFFSET_HOURS = 15;
  private static final Pattern GREENWICH_ID = Pattern.compile("(Etc/)?(GMT([+-]?0)?|Greenwich)");
  private static final String ABBREVIATIONS =
      "z=Z utc=Z ut=Z gmt=Z wet=Z west=+01 bst=+01 cet=+01 cest=+02 eet=+02 eest=+03 msk=Europe/Moscow sast=+02 sgt=Asia/Singapore hkt=+08 jst=+09 kst=+09"
          + " awst=+08 acst=+09:30 aest=+10 aedt=+11 nzst=+12 nzdt=+13 ast=-04 adt=-03 brt=-03 est=-05 edt=-04 cst=-06 cdt=-05 mst=-07 mdt=-06"
          + " pst=-08 pdt=-07 akst=-09 akdt=-08 hst=-10"
          + " met=+01 mest=+02 mez=+01 mesz=+02 ist=+02 idt=+03 wat=+01 eat=+03 pkt=+05 npt=+05:45 ict=+07 myt=+08 pht=+08"
          + " acdt=+10:30 nst=-03:30 ndt=-02:30 brst=-02 cot=-05";

  /** MSK is Moscow's standard time, which was UTC+4 from March 2011 to October 2014. */
  private static final DateTimeZone MOSCOW_STANDARD_TIME =
      new DateTimeZoneBuilder()
          .setStandardOffset((int) TimeUnit.HOURS.toMillis(3))
          .setFixedSavings("MSK", 0)
          .addCutover(2011, 'w', 3, 27, 0, false, (int) TimeUnit.HOURS.toMillis(2))
          .setStandardOffset((int) TimeUnit.HOURS.toMillis(4))
          .setFixedSavings("MSK", 0)
          .addCutover(2014, 'w', 10, 26, 0, false, (int) TimeUnit.HOURS.toMillis(2))
          .setStandardOffset((int) TimeUnit.HOURS.toMillis(3))
          .setFixedSavings("MSK", 0)
          .toDateTimeZone("MSK", false);

  private static final Map<String, String> IDS_BY_NAME = new HashMap<>();
  private static final Map<String, String> IDS_BY_ABBREVIATION = new HashMap<>();

  static {
    ZoneId.getAvailableZoneIds().forEach(id -> IDS_BY_NAME.put(id.toLowerCase(Locale.ROOT), id));
    // The JDK omits these links of the IANA database.
    IDS_BY_NAME.putAll(
        Map.of(
            "est",
            "America/Panama",
            "mst",
            "America/Phoenix",
            "hst",
            "Pacific/Honolulu",
            "gmt+0",
            "GMT",
            "gmt-0",
            "GMT"));
    for (String entry : ABBREVIATIONS.split(" ", -1)) {
      IDS_BY_ABBREVIATION.put(
          entry.substring(0, entry.indexOf('=')), entry.substring(entry.indexOf('=') + 1));
    }
  }

  private TimeZones() {}

  /**
   * Resolves an IANA name, a common abbreviation or a POSIX offset such as {@code UTC+3}, which is
   * west of Greenwich. Returns null if {@code name} is none of these.
   */
  public static @Nullable ZoneId find(String name) {
    String lowerCase = name.toLowerCase(Locale.ROOT);
    String id = IDS_BY_ABBREVIATION.getOrDefault(lowerCase, IDS_BY_NAME.get(lowerCase));
    if (id != null) {
      return ZoneId.of(id);
    }
    Matcher offset = POSIX_OFFSET.matcher(lowerCase);
    if (!offset.matches()) {
      return null;
    }
    int seconds =
        parseOffsetField(offset.group(2)) * 3600
            + parseOffsetField(offset.group(3)) * 60
            + parseOffsetField(offset.group(4));
    return createOffset(offset.group(1).equals("-") ? seconds : -seconds);
  }

  /** Returns the zone that {@link #find} does, or throws 22023. */
  public static ZoneId parse(String name) {
    ZoneId zone = find(name);
    if (zone == null) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "time zone \"%s\" not recognized", name);
    }
    return zone;
  }

  /** Returns the conversions of the zone that {@link #parse} resolves. */
  public static ZoneConverter createConverter(String name) {
    ZoneId zone = parse(name);
    return name.equalsIgnoreCase("msk")
        ? new ZoneConverter(zone, MOSCOW_STANDARD_TIME)
        : new ZoneConverter(zone);
  }

  /**
   * Like {@link #createConverter}, but a numeric {@code name} is an ISO 8601 offset such as {@code
   * +0530}: it needs a sign, and is east of Greenwich if positive.
   */
  public static ZoneConverter createIsoConverter(String name) {
    if (!name.isEmpty() && Character.isDigit(name.charAt(0))) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "numeric time zone \"%s\" must start with + or -",
          name);
    }
    Matcher offset = ISO_OFFSET.matcher(name);
    if (!offset.matches()) {
      return createConverter(name);
    }
    int firstField = parseOffsetField(offset.group(1));
    boolean isCompact = offset.group(2) == null && offset.group(1).length() > 2;
    int hours = isCompact ? firstField / 100 : firstField;
    int minutes = isCompact ? firstField % 100 : parseOffsetField(offset.group(2));
    int seconds = parseOffsetField(offset.group(3));
    if (hours > MAX_ISO_OFFSET_HOURS || minutes > 59 || seconds > 59) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "numeric time zone \"%s\" out of range", name);
    }
    int totalSeconds = hours * 3600 + minutes * 60 + seconds;
    return new ZoneConverter(createOffset(name.startsWith("-") ? -totalSeconds : totalSeconds));
  }

  private static int parseOffsetField(@Nullable String digits) {
    return digits == null || digits.isEmpty() ? 0 : Integer.parseInt(digits);
  }

  /**
   * Returns PostgreSQL's name of {@code offset}, such as {@code <-08>+08}, which {@link #find}
   * reads.
   */
  public static String formatPosixName(ZoneOffset offset) {
    String magnitude =
        offset.equals(ZoneOffset.UTC) ? "00" : offset.getId().substring(1).replaceFirst(":00$", "");
    return offset.getTotalSeconds() < 0
        ? "<-" + magnitude + ">+" + magnitude
        : "<+" + magnitude + ">-" + magnitude;
  }

  /**
   * Resolves a session's zone. Unlike in {@link #parse}, a name such as CET is the IANA zone, which
   * has daylight saving time, and not the abbreviation.
   */
  public static ZoneId parseSessionZone(String name) {
    String id = IDS_BY_NAME.get(name.toLowerCase(Locale.ROOT));
    if (id == null) {
      return parse(name);
    }
    // An offset cannot tell GMT from UTC, and to_char writes their names.
    return isGreenwichZone(id) ? ZoneId.of(id) : ZoneId.of(id).normalized();
  }

  /** Returns whether {@code name} is an abbreviation such as PST, and not also an IANA name. */
  public static boolean isOnlyAbbreviation(String name) {
    String lowerCase = name.toLowerCase(Locale.ROOT);
    return IDS_BY_ABBREVIATION.containsKey(lowerCase) && !IDS_BY_NAME.containsKey(lowerCase);
  }

  /** Returns whether the IANA zone {@code id} is an alias of {@code Etc/GMT}. */
  public static boolean isGreenwichZone(String id) {
    return GREENWICH_ID.matcher(id).matches();
  }

  public static ZoneOffset createOffset(int secondsEast) {
    try {
      return ZoneOffset.ofTotalSeconds(secondsEast);
    } catch (DateTimeException e) {
      throw new WharfException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement of " + secondsEast + " seconds is out of range",
          e);
    }
  }
}
