package io.wharf.sql.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The types of one aggregate or window function call.
 *
 * @param argumentTypes the types that the caller converts the arguments to, by implicit casts
 */
public record ResolvedSignature(List<Type> argumentTypes, Type resultType) {
  static ResolvedSignature of(Type resultType, Type... argumentTypes) {
    return new ResolvedSignature(List.of(argumentTypes), resultType);
  }

  /** Returns the type that a polymorphic parameter takes for an argument of {@code type}. */
  static Type resolveUnknown(Type type) {
    return type.kind() == TypeKind.UNKNOWN ? Type.TEXT : type;
  }

  static WharfException createUndefinedError(String functionName, List<Type> argumentTypes) {
    return WharfException.format(
        SqlState.UNDEFINED_FUNCTION,
        "function %s(%s) does not exist",
        functionName,
        argumentTypes.stream()
            .map(type -> type.kind().getSqlName())
            .collect(Collectors.joining(", ")));
  }
}
