package io.wharf.exec.scan;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the type as which COPY FROM decodes a Parquet column, before it casts the values.
 *
 * <p>Invariant: a scalar within a nested column converts as in a top-level column, or is refused.
 * The cast of a row, map or list parses the text of each scalar, and so would accept other pairs.
 */
public final class ImportedTypes {
  private ImportedTypes() {}

  /** Returns the type of {@code column} in {@code read_parquet}, which keeps what it means. */
  public static Type inferType(ParquetFooter footer, ParquetColumn column) {
    if (column.hasNullType()) {
      return Type.TEXT;
    }
    if (footer.findDurationUnit(column) != null) {
      return Type.INTERVAL;
    }
    if (footer.hasNestedDuration(column)) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" has a nested duration, which can be read only as a bigint in each file's own unit: list the columns with their types, as in AS s (id bigint, ...)",
          column.getName());
    }
    return hasInt96(column) ? inferInstants(column) : column.getType();
  }

  public static boolean hasInt96(ParquetColumn column) {
    return column.getType().isNested()
        ? column.getChildren().stream().anyMatch(ImportedTypes::hasInt96)
        : column.getType().kind() == TypeKind.TIMESTAMP && column.isReadableAs(Type.TIMESTAMPTZ);
  }

  /** INT96 is an instant in UTC, which a type without a zone would move to the session's zone. */
  private static Type inferInstants(ParquetColumn column) {
    Type stored = column.getType();
    if (!stored.isNested()) {
      return selectScalarType(column, Type.TIMESTAMPTZ);
    }
    return createNestedType(
        stored,
        column.getChildren().stream()
            .map(child -> new Type.Member(child.getName(), inferInstants(child)))
            .toList());
  }

  static Type selectDecodedType(ParquetColumn column, Type target, ZoneId sessionZone) {
    if (!column.getType().isNested()) {
      return selectScalarType(column, target);
    }
    if (column.isReadableAs(target)) {
      return target;
    }
    boolean convertsInstants =
        (column.getType().isArray() && target.isArray())
            || sessionZone.normalized().equals(ZoneOffset.UTC);
    Type decoded = selectNestedType(column, target, convertsInstants);
    return decoded.isArray() && target.isJson() ? Type.list(decoded.getElementType()) : decoded;
  }

  /** The target decides what the values mean where the file does not. */
  private static Type selectScalarType(ParquetColumn column, Type target) {
    // Impala omits the annotation of strings. A cast from bytea would load their hex digits.
    if (target.isString() && column.getType().equals(Type.BYTEA)) {
      return Type.TEXT;
    }
    // INT96 is in UTC then, as in an adopted file, whatever the session's time zone.
    return target.kind() == TypeKind.TIMESTAMPTZ && column.isReadableAs(Type.TIMESTAMPTZ)
        ? Type.TIMESTAMPTZ
        : column.getType();
  }

  private static Type selectNestedType(
      ParquetColumn column, Type target, boolean convertsInstants) {
    Type stored = column.getType();
    if (!stored.isNested()) {
      Type decoded = selectScalarType(column, target);
      if (!column.hasNullType() && !decoded.isString()) {
        requireConversion(column, decoded, target, convertsInstants);
      }
      return decoded;
    }
    List<Type.Member> members = new ArrayList<>();
    for (ParquetColumn child : column.getChildren()) {
      List<Type> types =
          listTargets(stored, child.getName(), members.size(), target).stream()
              .map(part -> selectNestedType(child, part, convertsInstants))
              .distinct()
              .toList();
      if (types.size() > 1) {
        throw createMismatchError(child, target, "load it into a map");
      }
      members.add(
          new Type.Member(child.getName(), types.isEmpty() ? child.getType() : types.getFirst()));
    }
    return createNestedType(stored, members);
  }

  private static Type createNestedType(Type stored, List<Type.Member> members) {
    return switch (stored.variant()) {
      case ROW -> Type.row(members);
      case MAP -> Type.map(members.getFirst().type(), members.getLast().type());
      default -> members.getFirst().type().getListType();
    };
  }

  /** Returns the parts of {@code target} that can receive child {@code index} of {@code stored}. */
  private static List<Type> listTargets(Type stored, String name, int index, Type target) {
    List<Type.Member> parts = target.getChildren();
    if (parts.isEmpty() || stored.isList() != target.isList()) {
      return List.of();
    }
    boolean isStruct = stored.variant() == Type.Variant.ROW;
    if (target.variant() != Type.Variant.ROW) {
      return List.of((isStruct ? parts.getLast() : parts.get(index)).type());
    }
    // The keys of a map are the row's field names, and its values may go to any field.
    return !isStruct && index == 0
        ? List.of(Type.TEXT)
        : parts.stream()
            .filter(part -> !isStruct || part.name().equals(name))
            .map(Type.Member::type)
            .toList();
  }

  private static void requireConversion(
      ParquetColumn column, Type decoded, Type target, boolean convertsInstants) {
    if (!Coercions.canCoerce(decoded, target, CastContext.ASSIGNMENT)) {
      throw createMismatchError(column, target, "load it as its stored type");
    }
    if (!convertsInstants
        && decoded.kind() == TypeKind.TIMESTAMPTZ
        && target.kind() != TypeKind.TIMESTAMPTZ
        && Coercions.isDateTime(target)) {
      throw createMismatchError(
          column, target, "load it as its stored type, or set TimeZone to UTC");
    }
  }

  private static WharfException createMismatchError(
      ParquetColumn column, Type target, String remedy) {
    return WharfException.format(
        SqlState.DATATYPE_MISMATCH,
        "nested field \"%s\" is stored as %s, which cannot be converted to %s: %s",
        column.getName(),
        column.getType(),
        target,
        remedy);
  }
}
