package io.wharf.text;

import java.util.regex.Pattern;

/** How to read a date whose day and month are both numbers and precede the year. */
public enum DateOrder {
  /** Accepts 31/01/2026 and 01/31/2026, and refuses 01/02/2026. */
  UNSPECIFIED,
  MDY,
  DMY,
  /** Reads a two-digit year first, and a date that ends in a longer year as UNSPECIFIED does. */
  YMD;

  private static final Pattern SHORT_FIRST_FIELD =
      Pattern.compile("(?:^|[{,])\\D*+\\d{1,2}[-/.,\\s]");

  /**
   * Returns whether the order may decide the value of {@code text}, a date or an array of dates.
   */
  public static boolean affects(String text) {
    boolean startsWithYear =
        text.length() > 2
            && Character.isDigit(text.charAt(0))
            && Character.isDigit(text.charAt(1))
            && Character.isDigit(text.charAt(2));
    return (!startsWithYear || text.indexOf(',') >= 0 || text.indexOf('{') >= 0)
        && SHORT_FIRST_FIELD.matcher(text).find();
  }
}
