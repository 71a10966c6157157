package io.wharf.sql.plan;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * The rows of a Values node that are known to hold only constants of their columns' types. Those of
 * a long INSERT are most of its plan, and no optimizer pass has to visit them again.
 */
final class ConstantRows extends AbstractList<List<Expression>> implements RandomAccess {
  private final List<List<Expression>> rows;

  private ConstantRows(List<List<Expression>> rows) {
    this.rows = rows;
  }

  /** Returns {@code rows}, as an instance of this class if there are several and they qualify. */
  static List<List<Expression>> markIfConstant(
      List<List<Expression>> rows, List<Variable> outputs) {
    if (rows instanceof ConstantRows constants) {
      return hasOnlyConstants(constants.getFirst(), outputs) ? constants : constants.rows;
    }
    return rows.size() > 1 && rows.stream().allMatch(row -> hasOnlyConstants(row, outputs))
        ? new ConstantRows(List.copyOf(rows))
        : rows;
  }

  private static boolean hasOnlyConstants(List<Expression> row, List<Variable> outputs) {
    int index = 0;
    while (index < Math.min(row.size(), outputs.size())
        && row.get(index) instanceof Expression.Constant constant
        && constant.type().equals(outputs.get(index).type())) {
      index++;
    }
    return index == row.size() && index == outputs.size();
  }

  @Override
  public List<Expression> get(int index) {
    return rows.get(index);
  }

  @Override
  public int size() {
    return rows.size();
  }
}
