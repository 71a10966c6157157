package io.wharf.sql.function;

import io.wharf.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * One overload of a function.
 *
 * @param variadic whether one or more arguments of any type follow those of {@code parameters}
 */
public record Signature(
    ScalarFunction function, List<TypeKind> parameters, boolean variadic, TypeKind result) {
  private static final List<String> INTEGER_NAMES = List.of("int2", "int4", "int8");
  private static final List<String> NUMERIC_NAMES =
      List.of("int2", "int4", "int8", "numeric", "float4", "float8");

  /** Parses the notation that {@link ScalarFunction} describes. */
  static List<Signature> parseAll(ScalarFunction function, String notation) {
    List<Signature> signatures = new ArrayList<>();
    for (String template : notation.split(";", -1)) {
      for (String name :
          template.contains("N")
              ? NUMERIC_NAMES
              : template.contains("I")
                  ? INTEGER_NAMES
                  : template.contains("J") ? List.of("json", "jsonb") : List.of("")) {
        List<String> words = List.of(template.strip().replaceAll("[NIJ]", name).split(" "));
        boolean variadic = words.contains("any...");
        List<TypeKind> parameters = new ArrayList<>();
        for (String word : words.subList(0, words.size() - (variadic ? 3 : 2))) {
          parameters.add(parseKind(word));
        }
        signatures.add(
            new Signature(function, List.copyOf(parameters), variadic, parseKind(words.getLast())));
      }
    }
    return signatures;
  }

  private static TypeKind parseKind(String name) {
    return switch (name) {
      case "bool" -> TypeKind.BOOLEAN;
      case "int2" -> TypeKind.SMALLINT;
      case "int4" -> TypeKind.INTEGER;
      case "int8" -> TypeKind.BIGINT;
      case "float4" -> TypeKind.REAL;
      case "float8" -> TypeKind.DOUBLE;
      case "numeric" -> TypeKind.DECIMAL;
      default -> TypeKind.valueOf(name.toUpperCase(Locale.ROOT));
    };
  }
}
