package io.wharf.sql.resolution;

import static java.util.Objects.requireNonNull;

import io.wharf.type.TypeKind;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** PostgreSQL's groups of types for overload resolution. */
enum TypeCategory {
  NUMERIC(
      TypeKind.SMALLINT,
      TypeKind.INTEGER,
      TypeKind.BIGINT,
      TypeKind.DECIMAL,
      TypeKind.REAL,
      TypeKind.DOUBLE),
  STRING(TypeKind.VARCHAR, TypeKind.TEXT),
  DATETIME(TypeKind.TIME, TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ),
  TIMESPAN(TypeKind.INTERVAL),
  BOOLEAN(TypeKind.BOOLEAN),
  BINARY(TypeKind.BYTEA),
  UUID(TypeKind.UUID),
  JSON(TypeKind.JSON, TypeKind.JSONB),
  ARRAY(
      Arrays.stream(TypeKind.values())
          .filter(kind -> kind.getElementKind() != null)
          .toArray(TypeKind[]::new)),
  UNKNOWN(TypeKind.UNKNOWN);

  private static final Map<TypeKind, TypeCategory> BY_KIND = new EnumMap<>(TypeKind.class);

  static {
    for (TypeCategory category : values()) {
      category.kinds.forEach(kind -> BY_KIND.put(kind, category));
    }
  }

  /** From the narrowest to the preferred type. */
  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<TypeKind> kinds;

  TypeCategory(TypeKind... kinds) {
    this.kinds = List.of(kinds);
  }

  static TypeCategory of(TypeKind kind) {
    return requireNonNull(BY_KIND.get(kind));
  }

  static boolean isPreferred(TypeKind kind) {
    return of(kind).kinds.getLast() == kind;
  }

  /** Unlike {@link #of}, this accepts the kinds that occur only in optimized plans. */
  boolean contains(TypeKind kind) {
    return kinds.contains(kind);
  }

  int getRank(TypeKind kind) {
    return kinds.indexOf(kind);
  }
}
