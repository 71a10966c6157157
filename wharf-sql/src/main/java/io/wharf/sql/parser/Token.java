package io.wharf.sql.parser;

import java.util.Set;

/**
 * A lexical unit.
 *
 * @param text folded to lower case for a WORD; without quotes and escapes for a quoted token
 * @param start the index of the first character in the parsed text
 * @param end the index after the last character
 */
record Token(Kind kind, String text, int start, int end) {
  enum Kind {
    /** A keyword or an unquoted identifier. */
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /** Returns whether this is the keyword, operator or punctuation {@code expected}. */
  boolean is(String expected) {
    return kind != Kind.STRING && kind != Kind.QUOTED_IDENTIFIER && text.equals(expected);
  }

  boolean isKeywordIn(Set<String> keywords) {
    return kind == Kind.WORD && keywords.contains(text);
  }

  /** Returns whether this token can be a name where even reserved keywords can. */
  boolean isLabel() {
    return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
  }

  boolean isFunctionName() {
    return isLabel() && !isKeywordIn(Keywords.RESERVED);
  }

  /** Returns whether this token can name a column or a table. */
  boolean isIdentifier() {
    return isFunctionName() && !isKeywordIn(Keywords.FUNCTION_NAME_ONLY);
  }

  int position() {
    return start + 1;
  }
}
