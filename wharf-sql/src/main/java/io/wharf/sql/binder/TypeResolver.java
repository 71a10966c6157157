package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.resolution.BlankPadding;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.List;
import java.util.regex.Pattern;

/** Maps type names to types. */
final class TypeResolver {

  private static final int MAX_VARCHAR_LENGTH = 10_485_760;
  private static final Pattern UNSUPPORTED_TYPES =
      Pattern.compile(
          "jsonpath|xml|(small|big)?serial[248]?|timetz|(var)?bit|money|inet|cidr|macaddr8?|point|line"
              + "|lseg|box|path|polygon|circle|tsvector|tsquery|record|reg[a-z]+|[a-z0-9]+range");

  private TypeResolver() {}

  /** Returns the type of a column. */
  static Type resolveType(TypeName type) {
    try {
      if (type.array()) {
        Type element = resolveType(type.getElementType());
        if (type.name().equals("oid")) {
          return Type.OID_ARRAY;
        }
        if (element.isBlankPadded() && element.precision() > 0) {
          throw new WharfException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "arrays of char(n) are not supported: use varchar(n)");
        }
        return element.isBlankPadded() ? element.getArrayType() : element.getListType();
      }
      if (!type.members().isEmpty()) {
        return resolveNestedType(type);
      }
      return switch (type.name()) {
        case "numeric" -> resolveNumeric(type);
        case "varchar" -> resolveVarchar(type);
        case "bpchar" -> Type.character(resolveVarchar(type).precision());
        case "time" -> resolveSecondPrecision(type, Type.TIME);
        case "timestamp" -> resolveSecondPrecision(type, Type.TIMESTAMP);
        case "timestamptz" -> resolveSecondPrecision(type, Type.TIMESTAMPTZ);
        case "interval" -> resolveSecondPrecision(type, Type.INTERVAL);
        default -> checkModifierCount(type, 0, resolvePlainType(type.name()));
      };
    } catch (WharfException e) {
      throw e.withPosition(type.position());
    }
  }

  /** Returns the type of a parameter of PREPARE or of a function, which ignores modifiers. */
  static Type resolveParameterType(TypeName type) {
    if (type.array() && type.name().equals("bpchar")) {
      return BlankPadding.MIXED_ARRAY;
    }
    return type.name().equals("unknown")
        ? Type.UNKNOWN
        : resolveType(
            new TypeName(type.name(), List.of(), type.array(), type.position(), type.members()));
  }

  /** Converts {@code operand} as CAST does. */
  static Expression castTo(Expression operand, TypeName typeName) {
    Type type = resolveType(typeName);
    if (type.kind() == TypeKind.DECIMAL && typeName.modifiers().isEmpty()) {
      Expression number = Coercions.coerceToNumeric(operand, CastContext.EXPLICIT);
      return number.type().variant() != Type.Variant.DECLARED
          ? number
          : Coercions.coerce(
              number, number.type().withVariant(Type.Variant.DERIVED), CastContext.EXPLICIT);
    }
    if (type.equals(Type.character(0))) {
      return Coercions.coerce(operand, Type.MIXED_CHARACTER, CastContext.EXPLICIT);
    }
    if (typeName.name().equals("char") && !type.isArray()) {
      // The catalog's one-character type.
      Expression text =
          operand.type().isInteger()
              ? FunctionCatalog.resolveFunction("chr", List.of(operand))
              : operand;
      return Coercions.coerce(
          Coercions.coerce(text, Type.varchar(1), CastContext.EXPLICIT),
          type,
          CastContext.EXPLICIT);
    }
    if (type.isArray()
        && type.kind() == operand.type().kind()
        && typeName.modifiers().isEmpty()
        && !operand.type().equals(BlankPadding.MIXED_ARRAY)) {
      // An array of numerics keeps the scale of its elements.
      return operand;
    }
    return Coercions.coerce(operand, type, CastContext.EXPLICIT);
  }

  private static Type resolveNestedType(TypeName name) {
    List<Type.Member> members =
        Lists.mapAll(
            name.members(),
            member -> new Type.Member(member.name(), resolveMemberType(member.type())));
    Type first = members.getFirst().type();
    Type type =
        switch (name.name()) {
          case "array" -> first.getListType();
          case "map" -> Type.map(first, members.getLast().type());
          default -> Type.row(members);
        };
    if (type.getChildren().stream().map(Type.Member::name).distinct().count() < members.size()) {
      throw WharfException.format(
          SqlState.DUPLICATE_COLUMN, "type %s repeats the name of a field", type);
    }
    // One level remains for a following [].
    if ((type.variant() == Type.Variant.MAP && first.isNested())
        || type.computeNestingDepth() >= Type.MAX_NESTING_DEPTH) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "type %s has a map with nested keys, or %d levels",
          type,
          Type.MAX_NESTING_DEPTH);
    }
    SelectBinder.checkColumnCount(type.countDescendants());
    return type;
  }

  private static Type resolveMemberType(TypeName name) {
    if (name.name().matches("jsonb?|bpchar")) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "type %s cannot be part of a row, map or array(...) type",
          name.name());
    }
    return resolveType(name);
  }

  private static Type resolvePlainType(String name) {
    return switch (name) {
      case "bool" -> Type.BOOLEAN;
      case "int2" -> Type.SMALLINT;
      case "int4" -> Type.INTEGER;
      case "int8", "oid" -> Type.BIGINT;
      case "float4" -> Type.REAL;
      case "float8" -> Type.DOUBLE;
      case "text", "name", "char" -> Type.TEXT;
      case "bytea" -> Type.BYTEA;
      case "date" -> Type.DATE;
      case "uuid" -> Type.UUID;
      case "json" -> Type.JSON;
      case "jsonb" -> Type.JSONB;
      default ->
          throw UNSUPPORTED_TYPES.matcher(name).matches()
              ? WharfException.format(
                  SqlState.FEATURE_NOT_SUPPORTED, "type \"%s\" is not supported", name)
              : WharfException.format(
                  SqlState.UNDEFINED_OBJECT, "type \"%s\" does not exist", name);
    };
  }

  private static Type resolveNumeric(TypeName type) {
    List<Integer> modifiers = type.modifiers();
    return modifiers.isEmpty()
        ? Decimals.COLUMN_TYPE
        : checkModifierCount(
            type,
            2,
            Type.decimal(modifiers.getFirst(), modifiers.size() > 1 ? modifiers.get(1) : 0));
  }

  private static Type resolveSecondPrecision(TypeName name, Type plainType) {
    Type type = checkModifierCount(name, 1, plainType);
    if (name.modifiers().isEmpty() || name.modifiers().getFirst() >= Type.MAX_SECOND_PRECISION) {
      return type;
    }
    int precision = name.modifiers().getFirst();
    if (precision < 0 || type.equals(Type.INTERVAL)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "type %s(%d) is not supported: use date_trunc",
          name.name(),
          precision);
    }
    return new Type(type.kind(), precision, 0, Type.Variant.ROUNDED, List.of());
  }

  private static Type resolveVarchar(TypeName type) {
    if (type.modifiers().isEmpty()) {
      return Type.VARCHAR;
    }
    int length = type.modifiers().getFirst();
    if (length < 1 || length > MAX_VARCHAR_LENGTH) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "length %d for type varchar must be between 1 and %d",
          length,
          MAX_VARCHAR_LENGTH);
    }
    return checkModifierCount(type, 1, Type.varchar(length));
  }

  private static Type checkModifierCount(TypeName name, int maximumCount, Type type) {
    if (name.modifiers().size() > maximumCount) {
      throw WharfException.format(
          SqlState.SYNTAX_ERROR,
          "type \"%s\" takes at most %d modifiers",
          name.name(),
          maximumCount);
    }
    return type;
  }
}
