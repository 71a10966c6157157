package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.TextBuffer;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Functions that build text from values of any type, and quote it for SQL. */
public final class FormatFunctions {
  private static final Pattern SPECIFIER =
      Pattern.compile(
          "%(?:(?<position>\\d{1,9})\\$)?(?<leftAligned>-*)(?<width>\\d{0,9})(?<type>.?)",
          Pattern.DOTALL);
  private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");

  /** The keywords that PostgreSQL does not list as unreserved. */
  private static final Set<String> QUOTED_KEYWORDS =
      Set.of(
          ("all analyse analyze and any array as asc asymmetric authorization between"
                  + " bigint binary bit boolean both case cast char character check coalesce collate"
                  + " collation column concurrently constraint create cross current_catalog"
                  + " current_date current_role current_schema current_time current_timestamp"
                  + " current_user dec decimal default deferrable desc distinct do else end except"
                  + " exists extract false fetch float for foreign freeze from full grant greatest"
                  + " group grouping having ilike in initially inner inout int integer intersect"
                  + " interval into is isnull join json json_array json_arrayagg json_exists"
                  + " json_object json_objectagg json_query json_scalar json_serialize json_table"
                  + " json_value lateral leading least left like limit localtime localtimestamp"
                  + " merge_action national natural nchar none normalize not notnull null nullif"
                  + " numeric offset on only or order out outer overlaps overlay placing position"
                  + " precision primary real references returning right row select session_user"
                  + " setof similar smallint some substring symmetric system_user table tablesample"
                  + " then time timestamp to trailing treat trim true union unique user using values"
                  + " varchar variadic verbose when where window with xmlattributes xmlconcat"
                  + " xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot"
                  + " xmlserialize xmltable")
              .split(" "));

  private FormatFunctions() {}

  static void concatenateAll(Invocation call) {
    call.startBuffer();
    for (int i = 0; i < call.getArgumentCount(); i++) {
      if (!call.isNull(i)) {
        call.appendText(i);
      }
    }
    call.returnBuffer();
  }

  static void concatenateWithSeparator(Invocation call) {
    if (call.isNull(0)) {
      call.returnNull();
      return;
    }
    call.startBuffer();
    int valueCount = 0;
    for (int i = 1; i < call.getArgumentCount(); i++) {
      if (!call.isNull(i)) {
        if (valueCount++ > 0) {
          call.appendBytes(0);
        }
        call.appendText(i);
      }
    }
    call.returnBuffer();
  }

  static void format(Invocation call) {
    if (call.isNull(0)) {
      call.returnNull();
      return;
    }
    String template = call.getString(0);
    TextBuffer result = call.startBuffer();
    Matcher specifier = SPECIFIER.matcher(template);
    int copiedEnd = 0;
    int index = 0;
    while (specifier.find()) {
      result.append(template.substring(copiedEnd, specifier.start()));
      copiedEnd = specifier.end();
      if (specifier.group().equals("%%")) {
        result.appendByte('%');
        continue;
      }
      index =
          specifier.group("position") == null
              ? index + 1
              : Integer.parseInt(specifier.group("position"));
      String text = formatArgument(call, index, specifier.group("type"));
      int width =
          specifier.group("width").isEmpty() ? 0 : Integer.parseInt(specifier.group("width"));
      String padding = " ".repeat(Math.max(width - text.codePointCount(0, text.length()), 0));
      result.append(specifier.group("leftAligned").isEmpty() ? padding + text : text + padding);
    }
    result.append(template.substring(copiedEnd));
    call.returnBuffer();
  }

  private static String formatArgument(Invocation call, int index, String type) {
    if (index < 1 || index >= call.getArgumentCount()) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "format() has no argument %d", index);
    }
    String text =
        call.isNull(index)
            ? null
            : call.getCodec()
                .format(call.getType(index), call.getColumn(index).getValue(call.getRow()));
    return switch (type) {
      case "s" -> text == null ? "" : text;
      case "L" -> text == null ? "NULL" : quoteLiteral(text);
      case "I" -> {
        if (text == null) {
          throw new WharfException(
              SqlState.NULL_VALUE_NOT_ALLOWED,
              "null values cannot be formatted as an SQL identifier");
        }
        yield quoteIdentifier(text);
      }
      default ->
          throw WharfException.format(
              SqlState.INVALID_PARAMETER_VALUE,
              "unrecognized format() type specifier \"%s\"",
              type);
    };
  }

  public static String quoteIdentifier(String name) {
    return PLAIN_IDENTIFIER.matcher(name).matches() && !QUOTED_KEYWORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }
}
