package io.wharf.exec.copy;

import java.nio.charset.Charset;
import java.util.Locale;

/** PostgreSQL's encodings as Java's charsets. Some names mean another mapping in Java. */
final class Encodings {
  private static final String EUC_JP = "x-eucJP-Open";

  /**
   * The characters that Java's EUC-JP decodes, and those that PostgreSQL has for the same bytes.
   */
  private static final String JAVA_CHARACTERS = "\u2014\u301c\u2016\u2212\u00a2\u00a3\u00ac";

  private static final String POSTGRES_CHARACTERS = "\u2015\uff5e\u2225\uff0d\uffe0\uffe1\uffe2";

  private Encodings() {}

  /** Accepts PostgreSQL's and Java's names, or throws {@link IllegalArgumentException}. */
  static Charset findCharset(String name) {
    return Charset.forName(
        switch (name.toUpperCase(Locale.ROOT).replaceAll("[-_]", "")) {
          case "UNICODE" -> "UTF-8";
          case "SJIS", "SHIFTJIS", "MSKANJI" -> "windows-31j";
          case "EUCJP" -> EUC_JP;
          case "GBK" -> "x-mswin-936";
          default -> name.replaceFirst("(?i)^win(?=\\d)", "windows-");
        });
  }

  /** Replaces in place the characters that {@code charset} has decoded unlike PostgreSQL. */
  static void correctDecoded(Charset charset, char[] text, int start, int end) {
    replaceCharacters(charset, text, start, end, JAVA_CHARACTERS, POSTGRES_CHARACTERS);
  }

  /** The inverse of {@link #correctDecoded}. */
  static void prepareEncoding(Charset charset, char[] text, int start, int end) {
    replaceCharacters(charset, text, start, end, POSTGRES_CHARACTERS, JAVA_CHARACTERS);
  }

  private static void replaceCharacters(
      Charset charset, char[] text, int start, int end, String sources, String targets) {
    if (!charset.name().equals(EUC_JP)) {
      return;
    }
    for (int index = start; index < end; index++) {
      int position = sources.indexOf(text[index]);
      if (position >= 0) {
        text[index] = targets.charAt(position);
      }
    }
  }
}
