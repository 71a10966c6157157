package io.wharf.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.SessionCommand.IsolationLevel;
import io.wharf.sql.ast.SessionCommand.TransactionModes;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ParserTest {
  @Test
  void appliesPostgresPrecedence() {
    assertSameTree("a OR b AND NOT c = d IS NULL", "a OR (b AND (NOT ((c = d) IS NULL)))");
    assertSameTree("a - b - c * d ^ e ^ f", "(a - b) - (c * ((d ^ e) ^ f))");
    assertSameTree("-a ^ b", "(-a) ^ b");
    assertSameTree("-1::text", "-(1::text)");
    assertSameTree("a || b + c LIKE d || e", "(a || (b + c)) LIKE (d || e)");
    assertSameTree("a BETWEEN b AND c AND d", "(a BETWEEN b AND c) AND d");
    assertSameTree("a = b NOT IN (c)", "a = (NOT (b IN (c)))");
    assertSameTree("a + b AT TIME ZONE c", "a + timezone(c, b)");
    assertSameTree("a<-1 AND b!=c--comment", "(a < (-1)) AND (b <> c)");
  }

  @Test
  void decodesLiteralsAndIdentifiers() {
    assertSameTree("E'\\101\\x42\\u00e9\\'\\t'", "'ABé''\t'");
    assertSameTree("E'\\ud83d\\ude00\\xc3\\xa9'", "'😀é'");
    assertSameTree("$tag$a$$'b$tag$", "'a$$''b'");
    assertSameTree("'a'\n  'b'", "'ab'");
    assertSameTree("0xF + 0b1_1 + 1_000", "15 + 3 + 1000");
    assertSameTree("MiXeD.\"a\"\"B\"", "\"mixed\" /* a /* nested */ comment */ . \"a\"\"B\"");
  }

  @Test
  void parsesSessionCommands() {
    assertThat(
            Parser.parse(
                """
                ; BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY;; SET LOCAL TIME ZONE 'Asia/Tokyo';
                SET Wharf.Read_Mode TO DEFAULT; SET search_path = "$user", public; SET extra_float_digits = -1;
                SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE; SHOW TRANSACTION ISOLATION LEVEL;
                ROLLBACK WORK TO SAVEPOINT a; RESET ALL; END"""))
        .containsExactly(
            new SessionCommand.Begin(
                new TransactionModes(IsolationLevel.REPEATABLE_READ, true), "BEGIN"),
            new SessionCommand.SetVariable("timezone", List.of("Asia/Tokyo"), true),
            new SessionCommand.SetVariable("wharf.read_mode", List.of(), false),
            new SessionCommand.SetVariable("search_path", List.of("$user", "public"), false),
            new SessionCommand.SetVariable("extra_float_digits", List.of("-1"), false),
            new SessionCommand.SetTransaction(new TransactionModes(null, false), true),
            new SessionCommand.ShowVariable("transaction_isolation"),
            new SessionCommand.RollbackToSavepoint("a"),
            new SessionCommand.ResetVariable(null),
            new SessionCommand.Commit());
  }

  @Test
  void reportsTheTokenAndPositionOfASyntaxError() {
    assertThatThrownBy(() -> Parser.parse("SELECT 1; SELECT 1 + From t"))
        .hasMessage("syntax error at or near \"From\"")
        .isInstanceOfSatisfying(
            WharfException.class, error -> assertThat(error.getPosition()).isEqualTo(22));
  }

  @Test
  void refusesDeepNestingBeforeTheStackOverflows() {
    for (String prefix :
        List.of("(", "NOT ", "(SELECT ", "abs(", "* FROM (SELECT ", "1 UNION (SELECT ", "CASE ")) {
      assertThatThrownBy(() -> Parser.parse("SELECT " + prefix.repeat(100_000)))
          .isInstanceOfSatisfying(
              WharfException.class,
              error -> assertThat(error.getSqlState()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX));
    }
  }

  @Test
  void givesASqlStateForRandomCharacters() {
    String alphabet = "''\"\"$$\\\\eEuUx0019._-+*/(), \n:a\0é";
    SplittableRandom random = new SplittableRandom(1);
    int parsedCount = 0;
    for (int iteration = 0; iteration < 50_000; iteration++) {
      StringBuilder sql = new StringBuilder(random.nextBoolean() ? "SELECT " : "SELECT E'");
      random
          .ints(random.nextInt(12), 0, alphabet.length())
          .forEach(index -> sql.append(alphabet.charAt(index)));
      try {
        parsedCount += Parser.parse(sql.toString()).size();
      } catch (WharfException e) {
        assertThat(e.getPosition()).as("%s", sql).isBetween(1, sql.length() + 1);
      }
    }
    assertThat(parsedCount).isPositive();
  }

  private static void assertSameTree(String actual, String expected) {
    assertThat(describeTree(actual)).isEqualTo(describeTree(expected));
  }

  private static String describeTree(String expression) {
    return Parser.parseExpressions(expression).toString().replaceAll("position=\\d+", "");
  }
}
