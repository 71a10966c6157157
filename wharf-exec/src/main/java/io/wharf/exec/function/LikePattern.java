package io.wharf.exec.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.text.TextBuffer;
import io.wharf.text.Utf8;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A LIKE pattern, split at each {@code %}. Taking the leftmost occurrence of each segment never
 * excludes a match, so matching does not backtrack.
 */
public final class LikePattern {
  /** Stands for {@code _}. It never occurs in UTF-8. */
  private static final byte ANY_CHARACTER = (byte) 0xFF;

  private static final int MIN_CHECKPOINT_LENGTH = 512;

  private record Segment(byte[] bytes, boolean literal) {}

  private final Segment[] segments;

  private LikePattern(String pattern) {
    List<Segment> parsed = new ArrayList<>();
    ByteArrayOutputStream segment = new ByteArrayOutputStream();
    boolean literal = true;
    boolean escaped = false;
    for (byte value : pattern.getBytes(UTF_8)) {
      if (!escaped && value == '%') {
        parsed.add(new Segment(segment.toByteArray(), literal));
        segment.reset();
        literal = true;
      } else if (!escaped && value == '_') {
        segment.write(ANY_CHARACTER);
        literal = false;
      } else if (escaped || value != '\\') {
        segment.write(value);
      }
      escaped = !escaped && value == '\\';
    }
    if (escaped) {
      throw WharfException.format(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "LIKE pattern \"%s\" must not end with the escape character",
          pattern);
    }
    parsed.add(new Segment(segment.toByteArray(), literal));
    segments = parsed.toArray(Segment[]::new);
  }

  static RowFunction createMatcher() {
    ParsedArgument<LikePattern> pattern = new ParsedArgument<>(1, LikePattern::new);
    return call ->
        call.returnBoolean(
            pattern.getValue(call).matches(call.getData(0), call.getStart(0), call.getEnd(0)));
  }

  static RowFunction createCaseInsensitiveMatcher() {
    ParsedArgument<LikePattern> pattern =
        new ParsedArgument<>(1, text -> new LikePattern(StringFunctions.mapCase(text, false)));
    return call -> {
      TextBuffer lowerCase = StringFunctions.writeWithCase(call, false);
      call.returnBoolean(
          pattern.getValue(call).matches(lowerCase.getData(), 0, lowerCase.getLength()));
    };
  }

  /** Matches a constant pattern against whole columns. */
  public interface ColumnMatcher {
    /** Stores 1 in {@code mask} for each row that matches, and 0 for the others. */
    void matchRows(BytesColumn column, int rowCount, long[] mask);
  }

  /** Returns a matcher that is not thread-safe, or throws 22025. */
  public static ColumnMatcher createColumnMatcher(String text, boolean ignoresCase) {
    LikePattern pattern =
        new LikePattern(ignoresCase ? StringFunctions.mapCase(text, false) : text);
    // A case-sensitive prefix or suffix is tested faster in its place.
    SubstringFilter filter =
        Arrays.stream(pattern.segments)
            .filter(segment -> segment.literal() && (ignoresCase || pattern.segments.length > 2))
            .map(Segment::bytes)
            .filter(bytes -> bytes.length > 0)
            .max(Comparator.comparingInt(bytes -> bytes.length))
            .map(bytes -> new SubstringFilter(bytes, ignoresCase))
            .orElse(null);
    TextBuffer lowerCase = ignoresCase ? new TextBuffer() : null;
    return (column, rowCount, mask) -> {
      if (filter == null) {
        Arrays.fill(mask, 0, rowCount, 1);
      } else {
        filter.markCandidates(column, rowCount, mask);
      }
      pattern.matchCandidates(column, rowCount, lowerCase, mask);
    };
  }

  /** {@code lowerCase} is null unless case is ignored. */
  private void matchCandidates(
      BytesColumn column, int rowCount, @Nullable TextBuffer lowerCase, long[] mask) {
    ByteRanges ranges = new ByteRanges(column);
    byte[] data = column.data();
    for (int row = 0; row < rowCount; row++) {
      if (mask[row] == 0) {
        continue;
      }
      int start = ranges.getStart(row);
      int end = ranges.getEnd(row);
      if (end - start >= MIN_CHECKPOINT_LENGTH) {
        TaskRuntime.checkpointCurrentTask();
      }
      if (lowerCase == null) {
        mask[row] = matches(data, start, end) ? 1 : 0;
      } else {
        StringFunctions.writeWithCase(data, start, end, false, lowerCase);
        mask[row] = matches(lowerCase.getData(), 0, lowerCase.getLength()) ? 1 : 0;
      }
    }
  }

  private boolean matches(byte[] data, int start, int end) {
    int index = matchPrefix(segments[0].bytes(), data, start, end);
    if (segments.length == 1) {
      return index == end;
    }
    for (int i = 1; i < segments.length - 1 && index >= 0; i++) {
      index = findSegmentEnd(segments[i], data, index, end);
    }
    return index >= 0 && matchesSuffix(segments[segments.length - 1].bytes(), data, index, end);
  }

  /** Returns the index after {@code segment} if it occurs at {@code start}, or -1. */
  private static int matchPrefix(byte[] segment, byte[] data, int start, int end) {
    int index = start;
    for (byte expected : segment) {
      if (index >= end || (expected != data[index] && expected != ANY_CHARACTER)) {
        return -1;
      }
      index += expected == ANY_CHARACTER ? Utf8.getSequenceLength(data[index]) : 1;
    }
    return index;
  }

  private static boolean matchesSuffix(byte[] segment, byte[] data, int start, int end) {
    int index = end;
    for (int i = segment.length - 1; i >= 0; i--) {
      if (--index < start || (segment[i] != data[index] && segment[i] != ANY_CHARACTER)) {
        return false;
      }
      while (segment[i] == ANY_CHARACTER && index > start && Utf8.isContinuation(data[index])) {
        index--;
      }
    }
    return true;
  }

  /** Returns the index after the first occurrence of {@code segment}, or -1. */
  private static int findSegmentEnd(Segment segment, byte[] data, int start, int end) {
    byte[] bytes = segment.bytes();
    if (segment.literal()) {
      int index = ByteSearch.findFirst(data, start, end, bytes, 0, bytes.length);
      return index < 0 ? -1 : index + bytes.length;
    }
    int segmentEnd = -1;
    for (int index = start;
        index < end && segmentEnd < 0;
        index += Utf8.getSequenceLength(data[index])) {
      ByteSearch.checkpointIfLong(bytes.length);
      segmentEnd = matchPrefix(bytes, data, index, end);
    }
    return segmentEnd;
  }
}
