package io.wharf.sql.ast;

import java.util.List;

/**
 * A type as written, with multi-word spellings reduced to PostgreSQL's internal names.
 *
 * @param array whether the name is followed by {@code []}
 * @param members the types in the parentheses of ROW, MAP or ARRAY
 */
public record TypeName(
    String name, List<Integer> modifiers, boolean array, int position, List<Member> members) {
  /**
   * A field of a row, the key or value of a map, or the element of a list. Only a field has a name.
   */
  public record Member(String name, TypeName type) {}

  public TypeName getElementType() {
    return new TypeName(name, modifiers, false, position, members);
  }
}
