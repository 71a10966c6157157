package io.wharf.sql.resolution;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Signature;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Resolves functions and operators by name and argument types, with the steps of PostgreSQL's "Type
 * Conversion" chapter.
 */
public final class FunctionCatalog {
  private static final Map<String, List<Signature>> SIGNATURES_BY_NAME = new HashMap<>();

  /** The functions and operators that see the trailing spaces of a {@code char(n)}. */
  private static final Set<String> PADDING_SENSITIVE_NAMES =
      Set.of("~~", "~~*", "~", "~*", "octet_length");

  static {
    for (ScalarFunction function : ScalarFunction.values()) {
      List<Signature> signatures = function.getSignatures();
      for (String name : function.getNames()) {
        SIGNATURES_BY_NAME.computeIfAbsent(name, _ -> new ArrayList<>()).addAll(signatures);
      }
    }
  }

  private FunctionCatalog() {}

  /** Returns the call with coerced arguments, or throws 42883 or 42725. */
  public static Expression resolveFunction(String name, List<Expression> arguments) {
    Expression arrayCall = ArrayCalls.findFunction(name, arguments);
    Expression call = arrayCall != null ? arrayCall : JsonCalls.findFunction(name, arguments);
    return call != null ? call : resolveCall(name, arguments, false);
  }

  /** Resolves a prefix or infix operator, including the comparisons. */
  public static Expression resolveOperator(String symbol, List<Expression> operands) {
    if (operands.size() == 1) {
      return symbol.equals("+")
              && TypeCategory.of(operands.getFirst().type().kind()) == TypeCategory.NUMERIC
          ? operands.getFirst()
          : resolveCall(symbol, operands, true);
    }
    for (ComparisonOperator operator : ComparisonOperator.values()) {
      if (operator.getSymbol().equals(symbol)) {
        return resolveComparison(operator, operands.getFirst(), operands.getLast());
      }
    }
    return switch (symbol) {
      case "<@" -> resolveOperator("@>", operands.reversed());
      case "@>", "&&" ->
          hasArray(operands)
              ? ArrayCalls.resolveSetTest(symbol, operands)
              : resolveCall(symbol, operands, true);
      case "!=" -> resolveOperator("<>", operands);
      case "!~", "!~*", "!~~", "!~~*" ->
          new Expression.Not(resolveCall(symbol.substring(1), operands, true));
      case "||" ->
          hasArray(operands)
              ? ArrayCalls.concatenate(operands)
              : resolveCall(symbol, convertConcatenationOperands(operands), true);
      default -> resolveCall(symbol, operands, true);
    };
  }

  private static boolean hasArray(List<Expression> operands) {
    return operands.stream().anyMatch(operand -> operand.type().isArray());
  }

  public static Expression resolveComparison(
      ComparisonOperator operator, Expression left, Expression right) {
    List<Expression> operands =
        Coercions.coerceComparisonOperands(operator.getSymbol(), List.of(left, right));
    return new Comparison(operator, operands.getFirst(), operands.getLast());
  }

  /** Converts one operand of any type to text, if the other is a string. */
  private static List<Expression> convertConcatenationOperands(List<Expression> operands) {
    List<TypeKind> kinds = getKinds(operands);
    boolean hasString =
        kinds.contains(TypeKind.TEXT)
            || kinds.contains(TypeKind.VARCHAR)
            || (kinds.contains(TypeKind.UNKNOWN)
                && !kinds.contains(TypeKind.BYTEA)
                && !kinds.contains(TypeKind.JSONB));
    return hasString ? Lists.mapAll(operands, FunctionCatalog::convertToString) : operands;
  }

  private static Expression convertToString(Expression operand) {
    return operand.type().isString()
        ? BlankPadding.removePadding(operand)
        : Coercions.coerce(operand, Type.TEXT, CastContext.EXPLICIT);
  }

  private static Expression resolveCall(String name, List<Expression> arguments, boolean operator) {
    Signature signature =
        selectSignature(
            name,
            name.equals("quote_literal")
                ? Collections.nCopies(arguments.size(), TypeKind.TEXT)
                : getKinds(arguments),
            operator);
    ScalarFunction function = signature.function();
    if (function == ScalarFunction.GREATEST || function == ScalarFunction.LEAST) {
      List<Expression> coerced = Coercions.coerceToCommonType(function.name(), arguments);
      return new Call(
          function, coerced, ComparisonKeys.requireComparable(coerced.getFirst()).type());
    }
    List<Expression> coerced = new ArrayList<>(arguments.size());
    for (int i = 0; i < arguments.size(); i++) {
      coerced.add(
          i < signature.parameters().size()
              ? coerceArgument(
                  i == 0 && PADDING_SENSITIVE_NAMES.contains(name)
                      ? BlankPadding.padToLength(arguments.get(i))
                      : arguments.get(i),
                  signature.parameters().get(i))
              : Coercions.resolveUnknown(arguments.get(i)));
    }
    return new Call(
        function,
        coerced,
        signature.result() == TypeKind.DECIMAL
            ? NumericResultTypes.getResultType(function, coerced)
            : Type.of(signature.result()));
  }

  private static Expression coerceArgument(Expression argument, TypeKind parameter) {
    return switch (parameter) {
      case DECIMAL -> Coercions.coerceToNumeric(argument, CastContext.IMPLICIT);
      case TEXT -> convertToString(argument);
      default -> Coercions.coerce(argument, Type.of(parameter), CastContext.IMPLICIT);
    };
  }

  private static List<TypeKind> getKinds(List<Expression> arguments) {
    List<TypeKind> kinds = new ArrayList<>(arguments.size());
    arguments.forEach(argument -> kinds.add(argument.type().kind()));
    return kinds;
  }

  private static Signature selectSignature(String name, List<TypeKind> kinds, boolean operator) {
    // An operator's unknown operand is first assumed to have the type of the other one.
    List<TypeKind> exactKinds =
        operator && kinds.size() == 2 && kinds.contains(TypeKind.UNKNOWN)
            ? Collections.nCopies(2, kinds.get(1 - kinds.indexOf(TypeKind.UNKNOWN)))
            : kinds;
    List<Signature> candidates = new ArrayList<>();
    for (Signature signature : SIGNATURES_BY_NAME.getOrDefault(name, List.of())) {
      if (!signature.variadic() && signature.parameters().equals(exactKinds)) {
        return signature;
      }
      // Otherwise jsonb - text would win over arithmetic for two literals.
      boolean guessesJsonb =
          signature.function() == ScalarFunction.JSONB_DELETE
              && kinds.getFirst() == TypeKind.UNKNOWN;
      if (acceptsArguments(signature, kinds) && !guessesJsonb) {
        candidates.add(signature);
      }
    }
    if (candidates.isEmpty()) {
      throw new WharfException(
          SqlState.UNDEFINED_FUNCTION, describeFailure(name, kinds, operator, "does not exist"));
    }
    retainBest(candidates, kinds, (argument, parameter) -> argument == parameter);
    retainBest(
        candidates,
        kinds,
        (argument, parameter) ->
            argument == parameter
                || (TypeCategory.isPreferred(parameter)
                    && TypeCategory.of(argument) == TypeCategory.of(parameter)));
    retainBest(
        candidates,
        kinds,
        (argument, parameter) -> argument == TypeKind.UNKNOWN && parameter == TypeKind.TEXT);
    if (hasOneCategoryForEachUnknown(candidates, kinds)) {
      retainBest(
          candidates,
          kinds,
          (argument, parameter) ->
              argument == TypeKind.UNKNOWN && TypeCategory.isPreferred(parameter));
    }
    // Last, unknown arguments are assumed to have the type of the known ones, if those agree.
    List<TypeKind> knownKinds =
        kinds.stream().filter(kind -> kind != TypeKind.UNKNOWN).distinct().toList();
    if (candidates.size() > 1 && knownKinds.size() == 1) {
      candidates.removeIf(
          signature ->
              !acceptsArguments(
                  signature, Collections.nCopies(kinds.size(), knownKinds.getFirst())));
    }
    if (candidates.size() != 1) {
      throw new WharfException(
          SqlState.AMBIGUOUS_FUNCTION, describeFailure(name, kinds, operator, "is not unique"));
    }
    return candidates.getFirst();
  }

  private static boolean acceptsArguments(Signature signature, List<TypeKind> kinds) {
    List<TypeKind> parameters = signature.parameters();
    if (signature.variadic()
        ? kinds.size() <= parameters.size()
        : kinds.size() != parameters.size()) {
      return false;
    }
    for (int i = 0; i < parameters.size(); i++) {
      if (Coercions.findRequiredContext(kinds.get(i), parameters.get(i)) != CastContext.IMPLICIT) {
        return false;
      }
    }
    return true;
  }

  /** Keeps the candidates with the most arguments that satisfy {@code criterion}. */
  private static void retainBest(
      List<Signature> candidates, List<TypeKind> kinds, BiPredicate<TypeKind, TypeKind> criterion) {
    List<Signature> best = new ArrayList<>();
    int bestScore = -1;
    for (Signature candidate : candidates) {
      int score = 0;
      for (int i = 0; i < candidate.parameters().size(); i++) {
        score += criterion.test(kinds.get(i), candidate.parameters().get(i)) ? 1 : 0;
      }
      if (score > bestScore) {
        best.clear();
        bestScore = score;
      }
      if (score == bestScore) {
        best.add(candidate);
      }
    }
    candidates.clear();
    candidates.addAll(best);
  }

  private static boolean hasOneCategoryForEachUnknown(
      List<Signature> candidates, List<TypeKind> kinds) {
    List<TypeKind> firstParameters = candidates.getFirst().parameters();
    for (Signature candidate : candidates) {
      for (int i = 0; i < firstParameters.size(); i++) {
        if (kinds.get(i) == TypeKind.UNKNOWN
            && TypeCategory.of(candidate.parameters().get(i))
                != TypeCategory.of(firstParameters.get(i))) {
          return false;
        }
      }
    }
    return true;
  }

  private static String describeFailure(
      String name, List<TypeKind> kinds, boolean operator, String failure) {
    List<String> words = new ArrayList<>(kinds.stream().map(TypeKind::getSqlName).toList());
    if (!operator) {
      return "function " + name + "(" + String.join(", ", words) + ") " + failure;
    }
    words.add(words.size() - 1, name);
    return "operator " + failure + ": " + String.join(" ", words);
  }
}
