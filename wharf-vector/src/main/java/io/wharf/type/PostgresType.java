package io.wharf.type;

import java.util.UUID;

/**
 * A type's entry in PostgreSQL's {@code pg_type}.
 *
 * @param length that of a binary value, or -1 if it varies
 */
public record PostgresType(int oid, String name, int length, int arrayOid) {
  private static final int MODIFIER_OFFSET = 4;

  public static PostgresType of(TypeKind kind) {
    TypeKind elementKind = kind.getElementKind();
    if (elementKind != null) {
      PostgresType element = of(elementKind);
      return new PostgresType(element.arrayOid, "_" + element.name, -1, 0);
    }
    return switch (kind) {
      case BOOLEAN -> new PostgresType(16, "bool", 1, 1000);
      case BYTEA -> new PostgresType(17, "bytea", -1, 1001);
      case BIGINT -> new PostgresType(20, "int8", 8, 1016);
      case SMALLINT -> new PostgresType(21, "int2", 2, 1005);
      case INTEGER -> new PostgresType(23, "int4", 4, 1007);
      case TEXT -> new PostgresType(25, "text", -1, 1009);
      case REAL -> new PostgresType(700, "float4", 4, 1021);
      case DOUBLE -> new PostgresType(701, "float8", 8, 1022);
      case UNKNOWN -> new PostgresType(705, "unknown", -1, 0);
      case VARCHAR -> new PostgresType(1043, "varchar", -1, 1015);
      case DATE -> new PostgresType(1082, "date", 4, 1182);
      case TIME -> new PostgresType(1083, "time", 8, 1183);
      case TIMESTAMP -> new PostgresType(1114, "timestamp", 8, 1115);
      case TIMESTAMPTZ -> new PostgresType(1184, "timestamptz", 8, 1185);
      case INTERVAL -> new PostgresType(1186, "interval", 16, 1187);
      case DECIMAL -> new PostgresType(1700, "numeric", -1, 1231);
      case UUID -> new PostgresType(2950, "uuid", 16, 2951);
      case JSON -> new PostgresType(114, "json", -1, 199);
      case JSONB -> new PostgresType(3802, "jsonb", -1, 3807);
      default -> throw new IllegalArgumentException("kind " + kind + " has no pg_type entry");
    };
  }

  /** Returns {@code atttypmod}, which is -1 for a type without modifiers. */
  public static int getModifier(Type type) {
    if (type.isArray()) {
      return getModifier(type.getElementType());
    }
    if (type.isRounded()) {
      return type.precision();
    }
    if (type.precision() == 0 || type.isUnconstrained()) {
      return -1;
    }
    return MODIFIER_OFFSET
        + (type.kind() == TypeKind.DECIMAL
            ? (type.precision() << 16) | type.scale()
            : type.precision());
  }
}
