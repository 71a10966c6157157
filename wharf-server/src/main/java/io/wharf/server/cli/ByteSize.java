package io.wharf.server.cli;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** A size in the JVM's notation: bytes, or a number with the binary suffix k, m, g or t. */
record ByteSize(long bytes) {
  private static final Pattern SYNTAX = Pattern.compile("(?i)(\\d+)([kmgt]?)");

  static ByteSize parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException("'" + text + "' is not a size such as 512m or 16g");
    }
    String suffix = matcher.group(2).toLowerCase(Locale.ROOT);
    int exponent = suffix.isEmpty() ? 0 : "kmgt".indexOf(suffix) + 1;
    return new ByteSize(
        Math.multiplyExact(Long.parseLong(matcher.group(1)), 1L << (10 * exponent)));
  }

  @Override
  public String toString() {
    return Long.toString(bytes);
  }
}
