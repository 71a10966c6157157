package io.wharf.exec.function;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RegexMatcherTest {
  private static final List<String> PATTERN_PARTS =
      List.of(
          "a",
          "a",
          "b",
          "B",
          ".",
          "\\.",
          "-",
          "\\d",
          "\\W",
          "\\s",
          "[ab]",
          "[^a]",
          "[a-c1-]",
          "[\\w.]",
          "[a&&b]",
          "[^^]",
          "[[:alpha:]]",
          "[",
          "]",
          "*",
          "*",
          "+",
          "?",
          "?",
          "{2}",
          "{1,2}",
          "{",
          "(",
          "(",
          "(?:",
          ")",
          ")",
          ")?",
          "|",
          "^",
          "$",
          "(a|ab)",
          "(a*)",
          "(b)?");
  private static final String TEXT_CHARACTERS = "aaabbA1.-&^\n";

  private final Random random = new Random(Long.getLong("wharf.regex.seed", 1));

  @Test
  void findsTheSameMatchesAsRe2() {
    int simpleCount = 0;
    for (int round = 0; round < Integer.getInteger("wharf.regex.rounds", 20_000); round++) {
      String pattern =
          random
              .ints(1 + random.nextInt(7), 0, PATTERN_PARTS.size())
              .mapToObj(PATTERN_PARTS::get)
              .collect(Collectors.joining());
      int options =
          Pattern.DOTALL
              | (random.nextBoolean() ? Pattern.LONGEST_MATCH : 0)
              | (random.nextInt(4) == 0 ? Pattern.CASE_INSENSITIVE : 0);
      Pattern reference;
      try {
        reference = Pattern.compile(pattern, options);
      } catch (PatternSyntaxException _) {
        continue;
      }
      simpleCount += SimplePattern.tryCompile(pattern, false, true) == null ? 0 : 1;
      RegexMatcher matcher = new RegexMatcher(pattern, options, null);
      for (int i = 0; i < 10; i++) {
        checkRandomText(matcher, reference);
      }
    }
    assertThat(simpleCount).isGreaterThan(2000);
  }

  @Test
  void choosesTheSameGroupsWithAndWithoutTheBacktracker() {
    List<String> parts =
        List.of(
            "a",
            "b",
            "a?",
            ".*",
            "b*?",
            "^",
            "$",
            "|",
            "(?:ab)?",
            "(a|ab)",
            "(b|ba|)",
            "(a*)",
            "(.*?)",
            "([^b]+)",
            "(b)?",
            "((a|ab)(b*))",
            "(?:(a)b)?",
            "(?:(a?)(ab|b))");
    int groupCount = 0;
    for (int round = 0; round < Integer.getInteger("wharf.regex.rounds", 20_000); round++) {
      String pattern =
          random
              .ints(1 + random.nextInt(5), 0, parts.size())
              .mapToObj(parts::get)
              .collect(Collectors.joining());
      RegexNode tree = RegexParser.parse(pattern, RegexTranslator.Dialect.ASCII, Pattern.DOTALL);
      SubmatchResolver resolver = SubmatchResolver.createIfNeeded(tree, false);
      int options = tree.hasGreediness(RegexNode.Greediness.LAZY) ? 0 : Pattern.LONGEST_MATCH;
      RegexMatcher matcher = new RegexMatcher(pattern, Pattern.DOTALL | options, resolver);
      for (int i = 0; resolver != null && i < 10; i++) {
        String text =
            random
                .ints(random.nextInt(8), 'a', 'c')
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
        if (!matcher.reset(text, true).find(0)) {
          continue;
        }
        int[] expected =
            resolver.findGroups(
                text, matcher.getStart(), matcher.getEnd(), matcher.getGroupCount(), null);
        for (int group = 1; group <= matcher.getGroupCount(); group++, groupCount++) {
          int start = expected[2 * group];
          assertThat(matcher.getGroup(group))
              .as("group %d of %s in %s", group, pattern, text)
              .isEqualTo(start < 0 ? null : text.substring(start, expected[2 * group + 1]));
        }
      }
    }
    assertThat(groupCount).isGreaterThan(50_000);
  }

  @Test
  void stopsBacktrackingThatWouldNotEnd() {
    RegexMatcher matcher = new RegexMatcher("a*".repeat(30) + "b", Pattern.DOTALL, null);
    assertThat(matcher.reset("a".repeat(5000), true).hasMatch()).isFalse();
    assertThat(matcher.reset("a".repeat(5000) + " ab", true).find(0)).isTrue();
    assertThat(matcher.getGroup(0)).isEqualTo("ab");
  }

  private void checkRandomText(RegexMatcher matcher, Pattern reference) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(9), 0, TEXT_CHARACTERS.length())
        .forEach(index -> text.append(TEXT_CHARACTERS.charAt(index)));
    int start = random.nextInt(text.length() / 2 + 1);
    Matcher expected = reference.matcher(text);
    boolean found = matcher.reset(text.toString(), true).find(start);
    assertThat(found)
        .as("%s in %s from %d", reference, text, start)
        .isEqualTo(expected.find(start));
    for (int group = 0; found && group <= expected.groupCount(); group++) {
      assertThat(matcher.getGroup(group))
          .as("group %d of %s in %s from %d", group, reference, text, start)
          .isEqualTo(expected.group(group));
      assertThat(matcher.getEnd()).isEqualTo(expected.end());
    }
  }
}
