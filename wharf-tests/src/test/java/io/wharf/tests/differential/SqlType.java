package io.wharf.tests.differential;

import java.util.Arrays;
import java.util.List;

/**
 * The types of generated expressions. A type's letter names its column in every table, and its
 * placeholder in templates.
 */
public enum SqlType {
  BOOLEAN('b', "bool", "true|false", "true|false"),
  SMALLINT('s', "int2", "0|1|2|3|-1|7", "32767|-32768|15|16|-100"),
  INTEGER(
      'i',
      "int4",
      "0|1|2|3|5|-4|10|17|42|100|250|-77",
      "2147483647|-2147483648|46341|31|32|-1|12|2024"),
  BIGINT(
      'l',
      "int8",
      "0|1|2|5|-3|17|100|5000000000|-5000000000",
      "9223372036854775807|-9223372036854775808|3037000500|-1|2147483648|9007199254740993"),
  REAL('r', "float4", "0|1|0.5|-2.25|3|NaN|Infinity", "-0|0.1|3.4e38|1e-38|-Infinity|16777216|2.5"),
  DOUBLE(
      'f',
      "float8",
      "0|-0|1|2|0.25|-1.5|17|100.75|NaN|Infinity|-Infinity",
      "0.1|2.5|3.5|1.7e308|5e-324|1e15|1e-5|123456789.123456789|9.223372036854775807e18|2147483647.5"),
  NUMERIC(
      'n',
      "numeric",
      "0.00|1.00|2.00|2.50|-0.01|17.00|99.99|-1234.56",
      "9999999999.99|-9999999999.99|0.50|-2.50|32767.50"),
  WIDE_NUMERIC(
      'w',
      "numeric",
      "0.0000|1.0000|2.5000|-0.0001|17.0000|12345678901234567890.1234|-98765432109876543210.0000",
      "9223372036854775807.5000|-9223372036854775808.0000|0.9999"),
  WHOLE_NUMERIC('o', "numeric(12,0)", "0|1|2|5|17|42|-4", "999999999999|-999999999999|2147483648"),
  TEXT(
      't',
      "text",
      "|a|ab|abc|B|b|a b|10|2|é|日本|a long value with a common prefix 1|a long value with a common prefix 2",
      " a |%|a_c|\\|'|😀x|-7|1.5|true|2024-02-29|a,b,c|\""),
  /** A second string column, so that keys and expressions can combine dictionaries. */
  LABEL('c', "text", "a|ab|k1|k2|k3|k5|k8|k13|k21|k34", "|k1 "),
  BYTEA('y', "bytea", "\\x|\\x00|\\x6162|\\xff00|\\x80", "\\x5c27|\\x000102030405060708090a"),
  UUID(
      'u',
      "uuid",
      "00000000-0000-0000-0000-000000000000|80000000-0000-0000-0000-000000000001|00000000-0000-0000-8000-000000000000|ffffffff-ffff-ffff-ffff-ffffffffffff",
      "7fffffff-ffff-4fff-bfff-ffffffffffff"),
  DATE(
      'd',
      "date",
      "2024-01-31|2024-02-29|2024-03-10|2024-11-03|1969-12-31|2023-12-31|2011-12-30",
      "0001-01-01|1582-10-10|2021-01-03|1900-03-01|9999-12-31"),
  TIME('m', "time", "00:00:00|01:30:00|12:00:00.5|23:59:59.999999", "02:30:00|13:05:09.000123"),
  TIMESTAMP(
      'p',
      "timestamp",
      "2024-01-31 00:00:00|2024-02-29 12:00:00.5|2024-03-10 00:00:00|2024-11-03 12:30:00|1969-12-31 23:59:59.999999",
      "2024-03-10 02:30:00|2024-11-03 01:30:00|0001-01-01 00:00:00|9999-12-31 23:59:59|2000-12-31 12:00:00"),
  TIMESTAMPTZ(
      'z',
      "timestamptz",
      "2024-01-31 05:00:00+00|2024-02-29 23:30:00-08|2024-03-10 07:00:00+00|2024-11-03 05:30:00+00|2024-11-03 06:30:00+00|1969-12-31 23:59:59+00|2011-12-30 10:00:00+00",
      "1900-01-01 00:00:00+00|2100-07-01 12:00:00.25+05:30"),
  INTERVAL(
      'v',
      "interval",
      "00:00:00|1 day|-2 days|01:30:00|1 mon 1 day|1 year 3 days 00:00:00.5",
      "1 mon|30 days|24:00:00|-1 mons +2 days -03:00:00|100000:00:00|00:00:00.000001|170000000 years"),
  JSONB(
      'j',
      "jsonb",
"""
null|true|2|10|-1.5|"a"|[]|[1, "a", null]|[[1], {"a": 2}]|{}|{"a": 2}|{"a": {"b": [1, 2]}, "ab": "é"}|{"b": null, "10": "a b"}""",
"""
2.0|1e2|-0|"\\"\\\\\\u00e9"|[2.00, [], {}]|{"a": 1, "a": 2.0}|{"": 0, "\\\\": 1, "é": 2}|12345678901234567890.123456789|2147483647.5"""),
  INTEGER_ARRAY(
      'a',
      "int4[]",
      "{}|{1}|{2,1}|{10}|{1,NULL,3}|{-4,0,0}|{NULL}",
      "{2147483647,-2147483648}|{ 1 , 2 }"),
  TIMESTAMPTZ_ARRAY(
      'k',
      "timestamptz[]",
"""
{}|{"2024-01-31 05:00:00+00"}|{"2024-03-10 07:00:00+00",NULL}|{"2024-11-03 05:30:00+00","2024-11-03 06:30:00+00"}""",
"""
{"2100-07-01 12:00:00.25+05:30"}"""),
  TEXT_ARRAY(
      'x',
      "text[]",
"""
{}|{a}|{a,b}|{a,b,0}|{1,a}|{"a b",NULL}|{""}|{é,10}""",
"""
{"NULL"}|{"\\\\","\\"",","}|{-1}|{a,b,-9}|{2,5}""");

  public final char letter;
  final String sqlName;

  private final String ordinaryValues;
  private final String edgeValues;

  SqlType(char letter, String sqlName, String ordinaryValues, String edgeValues) {
    this.letter = letter;
    this.sqlName = sqlName;
    this.ordinaryValues = ordinaryValues;
    this.edgeValues = edgeValues;
  }

  /** Returns values on which no total template fails, and whose sums are exact in any order. */
  public List<String> listOrdinaryValues() {
    return List.of(ordinaryValues.split("\\|"));
  }

  /** Returns the ordinary values, and those at the type's limits. */
  List<String> listAllValues() {
    return List.of((ordinaryValues + "|" + edgeValues).split("\\|"));
  }

  public static SqlType fromLetter(char letter) {
    return Arrays.stream(values()).filter(type -> type.letter == letter).findFirst().orElseThrow();
  }

  public boolean canBeKey() {
    return "jakx".indexOf(letter) < 0;
  }

  boolean isNumber() {
    return "silrfnw".indexOf(letter) >= 0;
  }

  public String getColumnType() {
    return switch (this) {
      case NUMERIC -> "numeric(12,2)";
      case WIDE_NUMERIC -> "numeric(30,4)";
      default -> sqlName;
    };
  }

  /** Returns a constant that {@link Outcome} sends as a literal or as a parameter. */
  public String formatConstant(String value) {
    return "«" + letter + value + "»";
  }

  public String formatLiteral(String value) {
    return switch (this) {
      case BOOLEAN -> value;
      case INTEGER, NUMERIC, WIDE_NUMERIC -> "(" + value + ")";
      default -> "'" + value.replace("'", "''") + "'::" + sqlName;
    };
  }
}
