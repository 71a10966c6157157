package io.wharf.tests.sequences;

import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One line of a script. Lines in upper case are SQL, in which '$' is the directory of files and '#'
 * the erase domain.
 */
record Command(Kind kind, Matcher match) {
  /** Precedes a statement that a second session commits, on the other coordinator. */
  static final String CONCURRENT_PREFIX = "concurrently ";

  enum Kind {
    CREATE("CREATE TABLE <table> \\(id bigint, customer bigint\\).*"),
    CREATE_LIKE("CREATE TABLE <table> \\(LIKE <source>\\b.*"),
    CREATE_AS("CREATE TABLE <table> .*AS SELECT \\* FROM <source><filter>"),
    CREATE_VIEW("CREATE VIEW \\w+ AS SELECT 1"),
    RENAME("ALTER TABLE <source> RENAME TO <table>"),
    DROP("DROP TABLE <table>"),
    SET_ERASE_KEY("ALTER TABLE <table> SET \\(erase_key = 'customer'\\)"),
    INSERT("INSERT INTO <table> VALUES (?<rows>.*)"),
    INSERT_SELECT("INSERT INTO <table> SELECT \\* FROM <source><filter>"),
    DELETE("DELETE FROM <table><filter>"),
    TRUNCATE("TRUNCATE <table>"),
    ADD_FILES("ALTER TABLE <table> ADD FILES '\\$/<path>'"),
    COPY_FROM("COPY <table> FROM '\\$/<path>' \\(FORMAT parquet\\)"),
    COPY_TO("COPY <table> TO '\\$/<path>' \\(FORMAT parquet\\)"),
    ERASE("ERASE FROM <table> WHERE customer = (?<key>\\d+)"),
    ERASE_LIKE("ERASE FROM <table> LIKE <source>"),
    JOIN_DOMAIN("ALTER TABLE <table> SET \\(erase_key = 'customer', erase_domain = '#'\\)"),
    EXTEND_DOMAIN("ALTER ERASE DOMAIN # ADD ERASURES FROM <table>"),
    ERASE_DOMAIN("ERASE FROM DOMAIN # WHERE VALUE = (?<key>\\d+)(?<table>)"),
    RESTORE("RESTORE TABLE <table> TO VERSION AS OF <version>"),
    TIME_TRAVEL("SELECT \\* FROM <table> FOR VERSION AS OF <version>"),
    OPTIMIZE("OPTIMIZE <table>( PURGE)?"),
    VACUUM("VACUUM .*"),
    BEGIN("BEGIN"),
    SAVEPOINT("SAVEPOINT p"),
    ROLLBACK_TO("ROLLBACK TO p"),
    ROLLBACK("ROLLBACK"),
    COMMIT("COMMIT"),
    WRITE_FILE("write <path> (?<rows>.*)"),
    COPY_FILE("copy (?<source>\\S+) <path>"),
    MOVE_FILE("move (?<source>\\S+) <path>"),
    LABEL_VERSION("label <version>"),
    DOCUMENTED_REBUILD("rebuild <table>"),
    DBT_RUN("dbt <table> from <source>"),
    RESTART("restart( from checkpoint)?");

    private final String syntax;

    Kind(String syntax) {
      this.syntax = syntax;
    }

    private Pattern compilePattern() {
      return Pattern.compile(
          syntax
              .replaceAll("(?<!\\?)<(table|source)>", "(?<$1>\\\\w+)")
              .replace("<path>", "(?<path>[\\w./]*)")
              .replace("<version>", "(?<version>@\\d+)")
              .replace("<filter>", "( WHERE id % 2 = (?<parity>[01]))?"));
    }
  }

  private static final Map<Kind, Pattern> PATTERNS =
      Stream.of(Kind.values()).collect(Collectors.toMap(kind -> kind, Kind::compilePattern));

  static Command parseLine(String line) {
    for (Kind kind : Kind.values()) {
      Matcher match = PATTERNS.get(kind).matcher(line);
      if (match.matches()) {
        return new Command(kind, match);
      }
    }
    throw new IllegalArgumentException("unknown command: " + line);
  }

  String getText() {
    return match.group();
  }

  String getTable() {
    return match.group("table");
  }

  String getSource() {
    return match.group("source");
  }

  String getPath() {
    return match.group("path");
  }

  String getVersionLabel() {
    return match.group("version");
  }

  long getKey() {
    return Long.parseLong(match.group("key"));
  }

  List<Row> getRows() {
    return Row.parseList(match.group("rows"));
  }

  /** Returns whether the statement's optional WHERE clause selects {@code row}. */
  boolean selectsRow(Row row) {
    String parity = match.group("parity");
    return parity == null || row.id() % 2 == Long.parseLong(parity);
  }
}
