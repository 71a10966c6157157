package io.wharf.sql.function;

import java.util.List;

/**
 * Scalar functions and operators, with their SQL names and signatures.
 *
 * <p>Signatures are separated by semicolons, and name types as {@code pg_type} does. A signature
 * with {@code I} stands for one for each integer type, and one with {@code N} for one for each
 * numeric type. {@code J} is json or jsonb. {@code any...} accepts the remaining arguments
 * unconverted. The precision and scale of a {@code numeric} result come from {@code
 * NumericResultTypes}.
 */
public enum ScalarFunction {
  ADD(
      "+",
      "N N -> N; float4 float8 -> float8; float8 float4 -> float8; date int4 -> date; int4 date -> date;"
          + "date interval -> timestamp; interval date -> timestamp; date time -> timestamp; time date -> timestamp;"
          + "timestamp interval -> timestamp; interval timestamp -> timestamp; timestamptz interval -> timestamptz;"
          + "interval timestamptz -> timestamptz; time interval -> time; interval time -> time; interval interval -> interval"),
  SUBTRACT(
      "-",
      "N N -> N; float4 float8 -> float8; float8 float4 -> float8; date int4 -> date; date date -> int4;"
          + "date interval -> timestamp; timestamp interval -> timestamp; timestamptz interval -> timestamptz;"
          + "timestamp timestamp -> interval; timestamptz timestamptz -> interval; time interval -> time;"
          + "time time -> interval; interval interval -> interval"),
  MULTIPLY(
      "*",
      "N N -> N; float4 float8 -> float8; float8 float4 -> float8; interval float8 -> interval; float8 interval -> interval"),
  DIVIDE(
      "/",
      "N N -> N; float4 float8 -> float8; float8 float4 -> float8; interval float8 -> interval"),
  /** Adds two {@code float8} values as IEEE 754 does, so an overflow gives an infinity. */
  ADD_UNCHECKED("add_unchecked", ""),
  MODULO("% mod", "I I -> I; numeric numeric -> numeric"),
  NEGATE("-", "N -> N; interval -> interval"),
  BIT_AND("&", "I I -> I"),
  BIT_OR("|", "I I -> I"),
  BIT_XOR("#", "I I -> I"),
  BIT_NOT("~", "I -> I"),
  SHIFT_LEFT("<<", "I int4 -> I"),
  SHIFT_RIGHT(">>", "I int4 -> I"),

  ABS("abs @", "N -> N"),
  SIGN("sign", "float8 -> float8; numeric -> numeric"),
  ROUND("round", "float8 -> float8; numeric -> numeric; numeric int4 -> numeric"),
  TRUNC("trunc", "float8 -> float8; numeric -> numeric; numeric int4 -> numeric"),
  CEIL("ceil ceiling", "float8 -> float8; numeric -> numeric"),
  FLOOR("floor", "float8 -> float8; numeric -> numeric"),
  /** Rounds a DECFLOAT to a scale, unless that would leave too few digits for a result. */
  ROUND_UNLESS_UNDERFLOW("round_unless_underflow", ""),
  /** Rounds a DECFLOAT to a scale, or to 16 significant digits if those are more. */
  ROUND_SIGNIFICANT("round_significant", ""),
  /** Like {@link #ROUND_SIGNIFICANT}, but zero for a value that rounds to zero at the scale. */
  ROUND_DIFFERENCE("round_difference", ""),
  /** Rounds a DECFLOAT to a column's scale, unless the last three digits would be zeros. */
  ROUND_AS_STORED("round_as_stored", ""),
  DIV("div", "numeric numeric -> numeric"),
  GCD("gcd", "int4 int4 -> int4; int8 int8 -> int8"),
  POWER("^ power pow", "float8 float8 -> float8; numeric numeric -> numeric"),
  SQRT("sqrt |/", "float8 -> float8; numeric -> numeric"),
  CBRT("cbrt ||/", "float8 -> float8"),
  EXP("exp", "float8 -> float8; numeric -> numeric"),
  LN("ln", "float8 -> float8; numeric -> numeric"),
  LOG10("log10 log", "float8 -> float8; numeric -> numeric"),
  LOG("log", "numeric numeric -> numeric"),
  PI("pi", "-> float8"),
  DEGREES("degrees", "float8 -> float8"),
  RADIANS("radians", "float8 -> float8"),
  SIN("sin", "float8 -> float8"),
  COS("cos", "float8 -> float8"),
  TAN("tan", "float8 -> float8"),
  COT("cot", "float8 -> float8"),
  ASIN("asin", "float8 -> float8"),
  ACOS("acos", "float8 -> float8"),
  ATAN("atan", "float8 -> float8"),
  ATAN2("atan2", "float8 float8 -> float8"),
  SIND("sind", "float8 -> float8"),
  COSD("cosd", "float8 -> float8"),
  SINH("sinh", "float8 -> float8"),
  COSH("cosh", "float8 -> float8"),
  TANH("tanh", "float8 -> float8"),
  WIDTH_BUCKET(
      "width_bucket", "float8 float8 float8 int4 -> int4; numeric numeric numeric int4 -> int4"),
  RANDOM("random", "-> float8; int4 int4 -> int4; int8 int8 -> int8"),
  /** The arguments and the result have their common type. */
  GREATEST("greatest", "any... -> unknown"),
  /** The arguments and the result have their common type. */
  LEAST("least", "any... -> unknown"),

  CONCATENATE("||", "text text -> text; bytea bytea -> bytea"),
  CONCAT("concat", "any... -> text"),
  CONCAT_WS("concat_ws", "text any... -> text"),
  FORMAT("format", "text -> text; text any... -> text"),
  LENGTH("length char_length character_length", "text -> int4; bytea -> int4"),
  OCTET_LENGTH("octet_length", "text -> int4; bytea -> int4"),
  LOWER("lower", "text -> text"),
  UPPER("upper", "text -> text"),
  INITCAP("initcap", "text -> text"),
  SUBSTRING(
      "substring substr",
      "text int4 -> text; text int4 int4 -> text; bytea int4 -> bytea; bytea int4 int4 -> bytea"),
  SUBSTRING_REGEX("substring", "text text -> text"),
  OVERLAY("overlay", "text text int4 -> text; text text int4 int4 -> text"),
  LEFT("left", "text int4 -> text"),
  RIGHT("right", "text int4 -> text"),
  /** The string, then the substring. */
  STRPOS("strpos position", "text text -> int4"),
  BTRIM("btrim", "text -> text; text text -> text"),
  LTRIM("ltrim", "text -> text; text text -> text"),
  RTRIM("rtrim", "text -> text; text text -> text"),
  LPAD("lpad", "text int4 -> text; text int4 text -> text"),
  RPAD("rpad", "text int4 -> text; text int4 text -> text"),
  REPLACE("replace", "text text text -> text"),
  TRANSLATE("translate", "text text text -> text"),
  REPEAT("repeat", "text int4 -> text"),
  REVERSE("reverse", "text -> text"),
  SPLIT_PART("split_part", "text text int4 -> text"),
  STARTS_WITH("starts_with ^@", "text text -> bool"),
  ASCII("ascii", "text -> int4"),
  CHR("chr", "int4 -> text"),
  MD5("md5", "text -> text; bytea -> text"),
  HASHTEXT("hashtext", "text -> int4"),
  SHA256("sha256", "bytea -> bytea"),
  /** The first 128 bits of the HMAC-SHA-256 of the second argument, with the first as its key. */
  KEYED_HASH("keyed_hash", "text text -> uuid"),
  /** Iceberg's bucket transform: the value, then the bucket count. */
  PARTITION_BUCKET("partition_bucket", ""),
  TO_HEX("to_hex", "int4 -> text; int8 -> text"),
  QUOTE_IDENT("quote_ident", "text -> text"),
  QUOTE_LITERAL("quote_literal", "text -> text"),
  ENCODE("encode", "bytea text -> text"),
  DECODE("decode", "text text -> bytea"),

  /** The string, then a pattern whose escape character is a backslash. */
  LIKE("~~ like", "text text -> bool"),
  ILIKE("~~*", "text text -> bool"),
  /** Rewrites a LIKE pattern with the given escape character to one with a backslash. */
  LIKE_ESCAPE("like_escape", "text text -> text"),
  /** Rewrites a SIMILAR TO pattern to a regular expression. */
  SIMILAR_TO_ESCAPE("similar_to_escape", "text -> text; text text -> text"),
  REGEXP_LIKE("~ regexp_like", "text text -> bool; text text text -> bool"),
  REGEXP_ILIKE("~*", "text text -> bool"),
  REGEXP_REPLACE("regexp_replace", "text text text -> text; text text text text -> text"),
  REGEXP_SUBSTR(
      "regexp_substr",
      "text text -> text; text text int4 -> text; text text int4 int4 -> text;"
          + "text text int4 int4 text -> text; text text int4 int4 text int4 -> text"),
  REGEXP_MATCH("regexp_match", "text text -> text_array; text text text -> text_array"),
  /** Returns for each row of {@code regexp_matches} the text of its array. */
  REGEXP_MATCH_TEXTS("regexp_match_texts", "text text -> text_array; text text text -> text_array"),
  REGEXP_SPLIT_TO_ARRAY(
      "regexp_split_to_array", "text text -> text_array; text text text -> text_array"),
  REGEXP_COUNT(
      "regexp_count", "text text -> int4; text text int4 -> int4; text text int4 text -> int4"),

  NOW("now transaction_timestamp current_timestamp", "-> timestamptz"),
  CURRENT_DATE("current_date", "-> date"),
  LOCALTIMESTAMP("localtimestamp", "-> timestamp"),
  LOCALTIME("localtime current_time", "-> time"),
  CLOCK_TIMESTAMP("clock_timestamp", "-> timestamptz"),
  EXTRACT(
      "extract",
      "text date -> numeric; text time -> numeric; text timestamp -> numeric; text timestamptz -> numeric; text interval -> numeric"),
  DATE_PART(
      "date_part",
      "text date -> float8; text time -> float8; text timestamp -> float8; text timestamptz -> float8; text interval -> float8"),
  DATE_TRUNC(
      "date_trunc",
      "text timestamp -> timestamp; text timestamptz -> timestamptz; text timestamptz text -> timestamptz; text interval -> interval"),
  DATE_BIN(
      "date_bin",
      "interval timestamp timestamp -> timestamp; interval timestamptz timestamptz -> timestamptz"),
  AGE(
      "age",
      "timestamp timestamp -> interval; timestamptz timestamptz -> interval; timestamp -> interval; timestamptz -> interval"),
  MAKE_DATE("make_date", "int4 int4 int4 -> date"),
  MAKE_TIME("make_time", "int4 int4 float8 -> time"),
  MAKE_TIMESTAMP("make_timestamp", "int4 int4 int4 int4 int4 float8 -> timestamp"),
  MAKE_TIMESTAMPTZ(
      "make_timestamptz",
      "int4 int4 int4 int4 int4 float8 -> timestamptz; int4 int4 int4 int4 int4 float8 text -> timestamptz"),
  MAKE_INTERVAL(
      "make_interval",
      "int4 -> interval; int4 int4 -> interval; int4 int4 int4 -> interval; int4 int4 int4 int4 -> interval;"
          + "int4 int4 int4 int4 int4 -> interval; int4 int4 int4 int4 int4 int4 -> interval; int4 int4 int4 int4 int4 int4 float8 -> interval"),
  TO_CHAR(
      "to_char",
      "timestamp text -> text; timestamptz text -> text; interval text -> text; N text -> text"),
  /** Returns the text of the result of {@code to_number}. */
  TO_NUMBER_TEXT("to_number_text", "text text -> text"),
  TO_DATE("to_date", "text text -> date"),
  TO_TIMESTAMP("to_timestamp", "float8 -> timestamptz; text text -> timestamptz"),
  /** {@code AT TIME ZONE}: the zone, then the value. */
  TIMEZONE(
      "timezone",
      "text timestamp -> timestamptz; text timestamptz -> timestamp; interval timestamp -> timestamptz; interval timestamptz -> timestamp"),
  JUSTIFY_DAYS("justify_days", "interval -> interval"),
  JUSTIFY_HOURS("justify_hours", "interval -> interval"),
  JUSTIFY_INTERVAL("justify_interval", "interval -> interval"),

  STRING_TO_ARRAY("string_to_array", "text text -> text_array"),
  PARSE_IDENT("parse_ident", "text -> text_array"),

  // ArrayCalls resolves these, so they have no signatures.
  ARRAY("array", ""),
  ARRAY_ELEMENT("array_element", ""),
  ARRAY_CAT("array_cat", ""),
  ARRAY_TO_STRING("array_to_string", ""),
  CARDINALITY("cardinality", ""),
  /** The array, then an array of the operand. */
  EQUALS_ANY("equals_any", ""),
  /** Returns a value as the text of an array spells it. */
  FORMAT_ARRAY_ELEMENT("format_array_element", ""),
  ARRAY_SLICE("array_slice", ""),
  ARRAY_CONTAINS("@>", ""),
  ARRAY_OVERLAPS("&&", ""),
  /** The array, an array of the sought element, and optionally the first subscript. */
  ARRAY_POSITION("array_position", ""),
  /** The array, an array of the sought element, and an array of its replacements. */
  ARRAY_REPLACE("array_replace", ""),
  /** Returns a bytea that compares as the array or jsonb does. */
  SORT_KEY("sort_key", ""),

  JSON_MEMBER("->", "J text -> J; J int4 -> J"),
  JSON_MEMBER_TEXT("->>", "J text -> text; J int4 -> text"),
  JSON_PATH("#>", "J text_array -> J"),
  JSON_PATH_TEXT("#>>", "J text_array -> text"),
  JSONB_CONTAINS("@> jsonb_contains", "jsonb jsonb -> bool"),
  JSONB_EXISTS("? jsonb_exists", "jsonb text -> bool"),
  JSONB_EXISTS_ANY("?| jsonb_exists_any", "jsonb text_array -> bool"),
  JSONB_EXISTS_ALL("?& jsonb_exists_all", "jsonb text_array -> bool"),
  JSONB_CONCAT("||", "jsonb jsonb -> jsonb"),
  JSONB_DELETE("-", "jsonb text -> jsonb; jsonb text_array -> jsonb; jsonb int4 -> jsonb"),
  JSONB_DELETE_PATH("#-", "jsonb text_array -> jsonb"),
  JSONB_SET("jsonb_set", "jsonb text_array jsonb -> jsonb; jsonb text_array jsonb bool -> jsonb"),
  JSONB_INSERT(
      "jsonb_insert", "jsonb text_array jsonb -> jsonb; jsonb text_array jsonb bool -> jsonb"),
  JSONB_PRETTY("jsonb_pretty", "jsonb -> text"),
  // JsonCalls resolves these.
  JSON_TYPEOF("json_typeof", ""),
  JSON_ARRAY_LENGTH("json_array_length", ""),
  JSON_OBJECT_SIZE("json_object_size", ""),
  /** An object, and the number of a member from 1. */
  JSON_KEY_AT("json_key_at", ""),
  /** An object or an array, and the number of a member from 1. */
  JSON_VALUE_AT("json_value_at", ""),
  JSON_STRIP_NULLS("json_strip_nulls", ""),
  /** Converts to a number or a boolean. It is not a Cast, because JSON's null becomes NULL. */
  JSONB_CAST("jsonb_cast", ""),
  TO_JSON("to_json", ""),
  JSON_BUILD_ARRAY("json_build_array", ""),
  JSON_BUILD_OBJECT("json_build_object", ""),
  /** The names and the values of the row's fields, in turn. */
  ROW_TO_JSON("row_to_json", ""),

  /** An explicit cast that is NULL where it fails. */
  TRY_CAST("try_cast", ""),
  GEN_RANDOM_UUID("gen_random_uuid", "-> uuid"),
  /** Returns an empty string, which is the text of PostgreSQL's {@code void}. */
  PG_SLEEP("pg_sleep", "float8 -> text");

  private final String names;
  private final String signatures;

  ScalarFunction(String names, String signatures) {
    this.names = names;
    this.signatures = signatures;
  }

  /** Returns the function's main name, or the operator's symbol. */
  public String getSqlName() {
    return getNames().getFirst();
  }

  public boolean isOperator() {
    return !Character.isLetter(names.charAt(0));
  }

  /** Returns whether two evaluations on the same arguments in one statement may differ. */
  public boolean isVolatile() {
    return this == RANDOM || this == CLOCK_TIMESTAMP || this == GEN_RANDOM_UUID || this == PG_SLEEP;
  }

  /**
   * Returns whether a call with {@code argumentCount} arguments depends on the time of its
   * transaction.
   */
  public boolean readsTransactionTime(int argumentCount) {
    return this == NOW
        || this == CURRENT_DATE
        || this == LOCALTIMESTAMP
        || this == LOCALTIME
        || (this == AGE && argumentCount == 1);
  }

  /** Returns whether the result is NULL whenever an argument is. */
  public boolean isStrict() {
    return switch (this) {
      case GREATEST,
          LEAST,
          CONCAT,
          CONCAT_WS,
          FORMAT,
          ARRAY,
          ARRAY_CAT,
          ARRAY_TO_STRING,
          ARRAY_POSITION,
          JSON_BUILD_ARRAY,
          JSON_BUILD_OBJECT,
          ROW_TO_JSON,
          STRING_TO_ARRAY,
          FORMAT_ARRAY_ELEMENT ->
          false;
      default -> true;
    };
  }

  public List<String> getNames() {
    return List.of(names.split(" "));
  }

  public List<Signature> getSignatures() {
    return signatures.isEmpty() ? List.of() : Signature.parseAll(this, signatures);
  }
}
