package io.wharf.tests.differential.combination;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * SQL for one session, written as {@code session [flags] [refusals]: sql [=> modelSql]}.
 *
 * <p>{@code t@3} is the table at mark 3, {@code t@1..3} its changes between two marks, {@code @3}
 * that mark's version, {@code VERSION #3} that of the commit between marks 2 and 3, and {@code
 * $FILES} a directory.
 *
 * @param sql empty if Wharf has nothing to do
 * @param modelSql empty if the model has nothing to do, and the statement must succeed
 * @param refusals the SQLSTATEs with which Wharf may refuse the statement, and change nothing
 */
record Statement(
    int sessionIndex, Set<Flag> flags, List<String> refusals, String sql, String modelSql)
    implements Step {
  enum Flag {
    /** The constants are sent as parameters. */
    PARAMETERS,
    /** The order of the rows is compared. */
    ORDERED
  }

  private static final String MODEL_SEPARATOR = " =>";

  static Statement of(int sessionIndex, String sql) {
    return new Statement(sessionIndex, Set.of(), List.of(), sql, sql);
  }

  static Statement parse(String line) {
    String[] parts = line.split(":", 2);
    List<String> words = List.of(parts[0].split(" "));
    String[] texts = parts[1].split(MODEL_SEPARATOR, 2);
    Map<Boolean, List<String>> options =
        words.stream().skip(1).collect(Collectors.partitioningBy(word -> word.matches("[a-z]+")));
    return new Statement(
        Integer.parseInt(words.getFirst()),
        options.get(true).stream()
            .map(word -> Flag.valueOf(word.toUpperCase(Locale.ROOT)))
            .collect(Collectors.toSet()),
        options.get(false),
        texts[0].strip(),
        texts[texts.length - 1].strip());
  }

  Statement withModel(String newModelSql) {
    return withSql(sql, newModelSql);
  }

  Statement withoutModel() {
    return withModel("");
  }

  Statement withSql(String newSql, String newModelSql) {
    return new Statement(sessionIndex, flags, refusals, newSql, newModelSql);
  }

  Statement withFlag(Flag flag) {
    Set<Flag> newFlags = EnumSet.of(flag);
    newFlags.addAll(flags);
    return new Statement(sessionIndex, newFlags, refusals, sql, modelSql);
  }

  Statement withSession(int newSessionIndex) {
    return new Statement(newSessionIndex, flags, refusals, sql, modelSql);
  }

  Statement allowRefusals(List<String> sqlStates) {
    return new Statement(
        sessionIndex,
        flags,
        Stream.concat(refusals.stream(), sqlStates.stream()).distinct().toList(),
        sql,
        modelSql);
  }

  boolean isQuery() {
    return sql.startsWith("SELECT")
        || (sql.startsWith("WITH") && !sql.contains(" RETURNING "))
        || sql.startsWith("(");
  }

  boolean isWrite() {
    return !isQuery() && !sql.isEmpty();
  }

  boolean usesParameters() {
    return flags.contains(Flag.PARAMETERS);
  }

  @Override
  public String format() {
    return Stream.of(
                Stream.of(String.valueOf(sessionIndex)),
                flags.stream().sorted().map(flag -> flag.name().toLowerCase(Locale.ROOT)),
                refusals.stream())
            .flatMap(Function.identity())
            .collect(Collectors.joining(" "))
        + ": "
        + sql
        + (modelSql.equals(sql) ? "" : (MODEL_SEPARATOR + " " + modelSql).stripTrailing());
  }
}
