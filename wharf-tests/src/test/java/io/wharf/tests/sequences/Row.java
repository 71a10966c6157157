package io.wharf.tests.sequences;

import java.util.List;
import java.util.stream.Stream;

/** Each {@code id} originates in one file or INSERT, so rows with equal ids are copies. */
record Row(long id, long customer) {
  /** Parses the result of {@link #toString}. */
  static Row parseText(String text) {
    int separator = text.indexOf(',');
    return new Row(
        Long.parseLong(text.substring(1, separator)),
        Long.parseLong(text.substring(separator + 1, text.length() - 1)));
  }

  static List<Row> parseList(String text) {
    return Stream.of(text.split(", ")).map(Row::parseText).toList();
  }

  @Override
  public String toString() {
    return "(" + id + "," + customer + ")";
  }
}
