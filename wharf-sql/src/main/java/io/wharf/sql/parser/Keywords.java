package io.wharf.sql.parser;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The keyword categories of PostgreSQL 17 that restrict where a word can be a name. */
public final class Keywords {
  static final Set<String> RESERVED =
      splitWords(
          """
          all analyse analyze and any array as asc asymmetric both case cast check collate column
          constraint create current_catalog current_date current_role current_time current_timestamp
          current_user default deferrable desc distinct do else end except false fetch for foreign
          from grant group having in initially intersect into lateral leading limit localtime
          localtimestamp not null offset on only or order placing primary references returning select
          session_user some symmetric system_user table then to trailing true union unique user using
          variadic when where window with""");

  /** Keywords that can name a function or a type, but not a column or a table. */
  static final Set<String> FUNCTION_NAME_ONLY =
      splitWords(
          """
          authorization binary collation concurrently cross current_schema freeze full ilike inner is
          isnull join left like natural notnull outer overlaps right similar tablesample verbose""");

  /** Keywords that can name an output column only after AS. */
  static final Set<String> REQUIRING_AS =
      splitWords(
          """
          array as char character create day except fetch filter for from grant group having hour
          intersect into isnull limit minute month notnull offset on order over overlaps precision
          returning second to union varying where window with within without year""");

  private Keywords() {}

  /** Returns the words that cannot be a column name without quotes. */
  public static List<String> listReservedWords() {
    return Stream.concat(RESERVED.stream(), FUNCTION_NAME_ONLY.stream()).sorted().toList();
  }

  static Set<String> splitWords(String words) {
    return Set.of(words.split("\\s+", -1));
  }
}
