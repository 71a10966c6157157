package io.wharf.sql.function;

import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions that exist only with an OVER clause, and their type rules. */
public enum WindowFunction {
  ROW_NUMBER,
  RANK,
  DENSE_RANK,
  PERCENT_RANK,
  CUME_DIST,
  NTILE,
  LAG,
  LEAD,
  FIRST_VALUE,
  LAST_VALUE,
  NTH_VALUE,
  // The forms with IGNORE NULLS, which SQL cannot call by name.
  LAG_IGNORE_NULLS,
  LEAD_IGNORE_NULLS,
  FIRST_VALUE_IGNORE_NULLS,
  LAST_VALUE_IGNORE_NULLS,
  NTH_VALUE_IGNORE_NULLS;

  /** Returns null if the function takes no IGNORE NULLS. */
  public @Nullable WindowFunction findNullSkippingForm() {
    return Stream.of(values())
        .filter(form -> form.name().equals(name() + "_IGNORE_NULLS"))
        .findFirst()
        .orElse(null);
  }

  public boolean ignoresNulls() {
    return compareTo(LAG_IGNORE_NULLS) >= 0;
  }

  /** Returns null if no window function has the lower-case {@code name}. */
  public static @Nullable WindowFunction find(String name) {
    for (WindowFunction function : values()) {
      if (!function.ignoresNulls() && function.getSqlName().equals(name)) {
        return function;
      }
    }
    return null;
  }

  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Returns the types of a call with arguments of {@code argumentTypes}, or throws 42883. The
   * default of {@code lag} and {@code lead} takes the type of the value, so the caller first
   * converts both to their common type.
   */
  public ResolvedSignature resolve(List<Type> argumentTypes) {
    int count = argumentTypes.size();
    Type value =
        count == 0 ? Type.TEXT : ResolvedSignature.resolveUnknown(argumentTypes.getFirst());
    boolean hasOffset = count >= 2 && convertsToBigint(argumentTypes.get(1));
    ResolvedSignature signature =
        switch (this) {
          case ROW_NUMBER, RANK, DENSE_RANK ->
              count == 0 ? ResolvedSignature.of(Type.BIGINT) : null;
          case PERCENT_RANK, CUME_DIST -> count == 0 ? ResolvedSignature.of(Type.DOUBLE) : null;
          case NTILE ->
              count == 1 && convertsToBigint(argumentTypes.getFirst())
                  ? ResolvedSignature.of(Type.INTEGER, Type.BIGINT)
                  : null;
          case LAG, LEAD, LAG_IGNORE_NULLS, LEAD_IGNORE_NULLS ->
              count == 1 || (hasOffset && count <= 3)
                  ? new ResolvedSignature(
                      List.copyOf(List.of(value, Type.BIGINT, value).subList(0, count)), value)
                  : null;
          case FIRST_VALUE, LAST_VALUE, FIRST_VALUE_IGNORE_NULLS, LAST_VALUE_IGNORE_NULLS ->
              count == 1 ? ResolvedSignature.of(value, value) : null;
          case NTH_VALUE, NTH_VALUE_IGNORE_NULLS ->
              count == 2 && hasOffset ? ResolvedSignature.of(value, value, Type.BIGINT) : null;
        };
    if (signature == null) {
      throw ResolvedSignature.createUndefinedError(getSqlName(), argumentTypes);
    }
    return signature;
  }

  private static boolean convertsToBigint(Type type) {
    return type.isInteger() || type.kind() == TypeKind.UNKNOWN;
  }
}
