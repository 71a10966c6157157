package io.wharf.tests.differential;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Expressions with placeholders, separated by semicolons. {@code {i}} is an operand of the type
 * with that letter; {@code {ilf}} is one of any of those types; {@code {*}} has the template's own
 * type; and all {@code {=}} of a template have one random type.
 */
public final class Templates {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([a-z*=]+)}");

  /**
   * By result type: expressions that cannot fail on ordinary values, so that the order of
   * evaluation cannot show.
   */
  static final Map<SqlType, List<String>> TOTAL =
      groupByType(
          """
      * CASE WHEN {b} THEN {*} ELSE {*} END; CASE {=} WHEN {=} THEN {*} WHEN {=} THEN {*} END; coalesce({*}, {*}); nullif({*}, {*}); greatest({*}, {*}); least({*}, {*})
      b {=} = {=}; {=} <> {=}; {=} < {=}; {=} >= {=}; {=} IS NULL; {=} IS NOT NULL; {=} IS DISTINCT FROM {=}; {=} IS NOT DISTINCT FROM {=}
      b {b} AND {b}; {b} OR {b}; {b} OR {b}; {b} OR {b} AND {b}; NOT {b}; NOT ({b} OR {b}); {b} IS TRUE; {b} IS NOT FALSE; {b} IS UNKNOWN
      b {=} BETWEEN {=} AND {=}; {=} NOT BETWEEN SYMMETRIC {=} AND {=}; {=} IN ({=}, {=}, {=}); {=} NOT IN ({=}, {=}); {silnwrf} <= ANY (ARRAY[{silnw}, {silnw}]); {dpz} <= ANY (ARRAY[{dpz}, {dpz}]); {t} <= ANY (ARRAY[{t}, {t}])
      b {silnwrf} = {silnwrf}; {silnwrf} <= {silnwrf}; {dpz} > {dpz}; {dpz} = {dpz}; ({i}, {=}) < ({i}, {=}); ({i}, {=}) IN (({i}, {=}), ({i}, {=}))
      b {t} LIKE 'a%'; {t} NOT LIKE '%b_'; {t} ILIKE '%B%'; {t} ~ '^[ak].'; starts_with({t}, {t}); {p}::date <= {d}; {i} + 1 > {i}; {n}::int = {i}
      b ({d}, {d}) OVERLAPS ({d}, {d}); ({p}, {v}) OVERLAPS ({p}, {p})
      b {b} AND random() < 2; random() > 2 OR {b}
      i {i} + floor(random())::int
      s ({i} % 100)::int2; -{s}
      i {i} + {si}; {i} - {i}; {i} % 1000 * {s}; {i} / 3; {i} % 5; {i} / nullif({i}, 0); -{i}; abs({i}); length({t}); {d} - {d}; {b}::int; {i} & {i}; extract(month FROM {dpz})::int; strpos({t}, {t})
      l {l} + {sil}; {i}::int8; {l} % 7; {l} / 2; {l} % 1000 * {i}
      r -{r}; abs({r}); {s}::float4
      f {f} + {rfi}; {f} - {f}; {f} * 2; {i}::float8 / 4; floor({f}); {r}::float8
      n {n} + {ni}; {n} - {n}; {n} * {s}; round({n}, 1); {i}::numeric(12,2); abs({n}); {n} % 3; round({n} / 8, 2)
      w {w} + {wnl}; -{w}; {n}::numeric(30,4); trunc({w}, 2); {w} % 1000 * {s}
      t {t} || {t}; {t} || {i}; reverse({t}); substr({t}, 2, 3); left({t}, {s}); {ildpzbum}::text; concat({t}, {i}); replace({t}, 'a', {t}); to_char({p}, 'YYYY-MM')
      y {y} || {y}
      d {d} + {s}; {pz}::date; date_trunc('month', {d})::date
      m {p}::time
      p {p} + {v}; {d} - {v}; {dz}::timestamp; date_trunc('day', {p}); {z} AT TIME ZONE 'Asia/Kolkata'
      z {z} + {v}; {dp}::timestamptz; date_trunc('month', {z})
      v -{v}
      o ({i} % 1000)::numeric(12,0)
      c {c} || {t}
      k ARRAY[{z}]
      b {z} = ANY ({k}::timestamptz[]); {k} @> {k}
          j {j} -> {ti}; {j} #> {x}; {j} || {j}; to_jsonb({biltdpzuax}); jsonb_build_object('a', {itjx}, 'b', {j}); jsonb_build_array({ltja}, {b}); jsonb_strip_nulls({j})
          a ARRAY[{i}, {i}]; {a} || {a}; array_append({a}, {i}); ({a})[{s}:2]; array_remove({a}, {i})
          x ARRAY[{t}]; array_prepend({t}, {x}); array_replace({x}, {t}, {t}); {a}::text[]; string_to_array({t}, ' ')
          b {j} @> {j}; jsonb_exists({j}, {t}); jsonb_exists_any({j}, {x}); {a} @> {a}; {x} && {x}; {silnf} = ANY ({a}::int4[]); {t} <> ALL ({x}::text[])
          i cardinality({ax}); ({a})[{s}]; array_position({x}, {t})
          t {j} ->> {ti}; {j} #>> {x}; jsonb_typeof({j}); {jax}::text; array_to_string({ax}, '-'); ({x})[1]
      """);

  /** By result type: exact aggregates whose result does not depend on the order of their input. */
  public static final Map<SqlType, List<String>> AGGREGATES =
      groupByType(
          """
      b bool_and({b}); bool_or({b})
      s min({s}); bit_or({s})
      i min({i}); max({i}); bit_xor({i}); bit_and({i})
      l count(*); count(*); count({=}); sum({si}); sum({i}); max({l}); regr_count({f}, {i})
      r min({r}); max({r})
      f sum({f}); min({f}); max({f})
      n sum({n}); min({n}); max({n})
      w sum({wl}); min({w}); max({w})
      t min({t}); max({t})
      d min({d}); max({d})
      m min({m}); max({m})
      p min({p}); max({p})
      z min({z}); max({z})
      v min({v}); max({v})
      """);

  static final List<String> INEXACT_AGGREGATES =
      splitTemplates(
          """
      avg({silnwrfv}); avg({in}); sum({v}); stddev_samp({inf}); stddev_pop({in}); var_samp({inf}); var_pop({sn}); covar_pop({in}, {if}); covar_samp({i}, {n}); regr_avgx({i}, {n}); regr_sxx({i}, {i})
      """);

  /** Single operations, which get edge values and may fail. */
  static final List<String> PARTIAL =
      splitTemplates(
          """
      {silrfnw} + {silrfnw}; {silrfnw} - {silrfnw}; {sil} * {silrfnw}; ({rfn} * {rfn})::float8; {sil} / {sil}; {rf} / {silrfn}; {silnw} % {silnw}; -{silrfnwv}; abs({silrfnw}); sign({fnw})
      {sil} & {sil}; {sil} | {sil}; {sil} # {sil}; ~{sil}; {sil} << {si}; {sil} >> {si}; gcd({il}, {il}); div({nw}, {nwi}); mod({sil}, {sil}); to_hex({il})
      {silrfnw} < {silrfnw}; {silrfnw} = {silrfnw}; {=} <= {=}; {dpz} < {dpz}; greatest({silrfnw}, {silrfnw}); coalesce({dpz}, {dpz}); nullif({silfn}, {silfn})
      round({ifnw}); ceil({lfnw}); floor({rfnw}); trunc({fnw}); round({nw}, 1); round({nw}, -2); trunc({nw}, {s} % 9); round({nw}, {s} % 9); width_bucket({f}, {f}, {f}, {s}); width_bucket({n}, {n}, {n}, {s})
      sqrt({fi}); cbrt({f}); exp({f}); ln({f}); log({f}); power({f}, {fi}); {si} ^ {si}; sin({f}); acos({f}); atan2({f}, {f}); tanh({f}); cosh({f}); degrees({f}); radians({f})
      {nw} / {silnw} AS inexact; {sil} / {n} AS inexact; sqrt({nw}) AS inexact; ln({nw}) AS inexact; log({nw}) AS inexact
      {silrfnwt}::int2; {bsilrfnwt}::int4; {silrfnwt}::int8; {silrfnwt}::float4; {silrfnwt}::float8; {silnwt}::numeric(6,1); {silnw}::numeric; {it}::bool; {=}::text; {=}::varchar(3); {t}::uuid; {t}::bytea
      {dpz}::date; {dpz}::timestamp; {dpz}::timestamptz; {pzv}::time; {m}::interval; {v}::text::interval; {z}::text::timestamptz; {f}::text::float8
      {t} || {=}; concat({=}, {t}, {b}); concat_ws({t}, {=}, {t}); format('%s %L %I', {i}, {t}, {t}); length({ty}); octet_length({ty}); substr({t}, {si}); substr({ty}, {si}, {si}); left({t}, {si}); right({t}, {s})
      overlay({t} PLACING {t} FROM {s} FOR {s}); position({t} IN {t}); btrim({t}, {t}); ltrim({t}); rtrim({t}, {t}); lpad({t}, {s}, {t}); rpad({t}, {s}); replace({t}, {t}, {t}); translate({t}, {t}, {t})
      repeat({t}, {s}); reverse({t}); split_part({t}, {t}, {si}); starts_with({t}, {t}); ascii({t}); chr({si}); quote_ident({t}); quote_literal({t}); md5({ty}); sha256({y}); encode({y}, 'base64'); encode({y}, 'escape'); decode({t}, 'hex')
      {t} LIKE {t} ESCAPE ''; {t} ILIKE '%A_'; {t} SIMILAR TO '(a|b)%'; {t} ~* 'B$'; regexp_replace({t}, '(.)(b|$)', '\\2\\1', 'g'); regexp_match({t}, '(a)?(b.)'); regexp_match({t}, 'A.', 'i'); regexp_count({t}, 'a*'); regexp_substr({t}, '[a-c]+'); substring({t} FROM 'a(.)')
      {d} + {s}; {d} - {d}; {d} + {m}; {dpzm} + {v}; {dpzm} - {v}; {pz} - {dpz}; {m} - {m}; {v} + {v}; {v} - {v}; {v} * {sn}; {v} / {sfn}; age({p}, {p}); age({z}, {z}); justify_days({v}); justify_hours({v}); justify_interval({v})
      extract(year FROM {dpzv}); extract(epoch FROM {dpzvm}); extract(second FROM {pzvm}); extract(week FROM {dpz}); extract(isoyear FROM {dpz}); extract(dow FROM {dpz}); extract(doy FROM {dpz}); extract(century FROM {dpzv}); extract(quarter FROM {dpzv})
      extract(hour FROM {dpzvm}); extract(timezone FROM {z}); date_part('milliseconds', {dpzvm}); date_part('decade', {dpzv}); date_trunc('week', {dpz}); date_trunc('quarter', {dpzv}); date_trunc('hour', {pzv}); date_trunc('day', {z}, 'Asia/Tokyo')
      date_bin({v}, {p}, {p}); date_bin('15 min', {z}, {z}); {pz} AT TIME ZONE 'Europe/Berlin'; {pz} AT TIME ZONE 'UTC+3'; make_date({s}, {si}, {si}); make_time({si}, {si}, {f}); make_interval({s}, {s}, {s}, {i})
      to_char({dpz}, 'YYYY-MM-DD HH12:MI:SS.US AM Dy FMMonth DDth IW Q J'); to_char({z}, 'HH24 TZ OF'); to_char({in}, 'FM9,990.00'); to_char({in}, 'S9999.9'); to_date({d}::text, 'YYYY-MM-DD'); to_timestamp({i})
          {j} -> {ti}; {j} #>> {x}; {j} <@ {j}; {j} < {j}; {j} = {j}; {j} || {j}; {j} - {tix}; {j} #- {x}; jsonb_set({j}, {x}, {j}, {b}); jsonb_insert({j}, {x}, {j}, {b}); jsonb_exists_all({j}, {x}); jsonb_array_length({j}); jsonb_pretty({j})
          {j}::int4; {j}::numeric; {j}::float8; {j}::bool; {t}::jsonb; {j}::json -> {ti}; to_jsonb({=}); to_json(ARRAY[{silrftyudmpzv}]); json_build_object({bsfdpzt}, {=}); ARRAY(SELECT jsonb_array_elements_text({j})); (SELECT jsonb_object_agg(key, value) FROM jsonb_each_text({j}))
          {a} <= {a}; {x} > {x}; ({ax})[{si}:{si}]; {a} <@ {a}; {i} < ALL ({a}); {t} >= ANY ({x}); {a}::int2[]; {x}::int4[]; array_position({a}, coalesce({i}, 0), {s}); ARRAY[{f}] < ARRAY[{f}]; ARRAY[{w}] <= ARRAY[{w}]; ARRAY[{v}] = ARRAY[{v}]
      """);

  private Templates() {}

  /** Replaces each placeholder with an operand of its type. */
  public static String expandTemplate(
      String template,
      Choices choices,
      SqlType ownType,
      SqlType sharedType,
      Function<SqlType, String> operand) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    operand.apply(
                        switch (match.group(1)) {
                          case "*" -> ownType;
                          case "=" -> sharedType;
                          case String letters ->
                              SqlType.fromLetter(letters.charAt(choices.nextInt(letters.length())));
                        })));
  }

  private static List<String> splitTemplates(String text) {
    return List.of(text.strip().split("; |\n"));
  }

  /** Each line starts with a type's letter, or with {@code *} for all types. */
  private static Map<SqlType, List<String>> groupByType(String text) {
    return Arrays.stream(SqlType.values())
        .collect(
            Collectors.toMap(
                type -> type,
                type ->
                    text.lines()
                        .filter(line -> line.charAt(0) == type.letter || line.charAt(0) == '*')
                        .flatMap(line -> splitTemplates(line.substring(2)).stream())
                        .toList()));
  }
}
