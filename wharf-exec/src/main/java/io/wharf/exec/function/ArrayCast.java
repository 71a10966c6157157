package io.wharf.exec.function;

import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Variable;
import io.wharf.text.ArrayCodec;
import io.wharf.text.TextBuffer;
import io.wharf.text.TextCodec;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;

/** Casts an array by casting each of its elements. */
final class ArrayCast implements RowFunction {
  private final Type sourceType;
  private final Type targetType;
  private final ColumnBuilder elements;
  private final RowKernel elementCast;
  private final ArrayCodec codec;
  private final ColumnBuilder element;

  ArrayCast(Expression.Cast cast, EvaluationContext context) {
    sourceType = cast.operand().type().getElementType();
    targetType = cast.type().getElementType();
    elements = new ColumnBuilder(sourceType);
    element = new ColumnBuilder(sourceType);
    elementCast =
        RowKernel.createForCast(
            new Expression.Cast(
                new Variable(0, "element", sourceType), targetType, cast.explicit()),
            context);
    codec = new ArrayCodec(new TextCodec(context.timeZone()));
  }

  /**
   * Returns whether the cast parses the elements' texts instead, so that each numeric keeps its own
   * scale.
   */
  static boolean convertsText(Type source, Type target) {
    Type from = source.getElementType();
    Type to = target.getElementType();
    return from.equals(to)
        || (from.kind() == TypeKind.DECIMAL && to.holdsAnyString())
        || (to.kind() == TypeKind.DECIMAL && from.getPhysicalType() != PhysicalType.DOUBLE);
  }

  @Override
  public void apply(Invocation call) {
    elements.reset();
    int count =
        codec.parseElements(
            sourceType, call.getData(0), call.getStart(0), call.getEnd(0), elements);
    ColumnVector values = elements.getView();
    TextBuffer text = call.startBuffer();
    text.appendByte('{');
    for (int index = 0; index < count; index++) {
      // One element at a time, since a kernel limits the total size of its results.
      element.reset();
      element.appendRow(values, index);
      codec.appendElement(targetType, elementCast.apply(1, element.getView()), 0, text);
    }
    text.appendByte('}');
    call.returnBuffer();
  }
}
