package io.wharf.server.protocol;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.UUID;

/** PostgreSQL's identifiers, sizes and modifiers of types. */
final class TypeOids {
  private static final int CHAR = 18;
  private static final int NAME = 19;
  private static final int BPCHAR = 1042;
  private static final int MODIFIER_OFFSET = 4;

  private TypeOids() {}

  static int getOid(TypeKind kind) {
    return switch (kind) {
      case BOOLEAN -> 16;
      case BYTEA -> 17;
      case BIGINT -> 20;
      case SMALLINT -> 21;
      case INTEGER -> 23;
      case TEXT -> 25;
      case REAL -> 700;
      case DOUBLE -> 701;
      case UNKNOWN -> 705;
      case VARCHAR -> 1043;
      case DATE -> 1082;
      case TIME -> 1083;
      case TIMESTAMP -> 1114;
      case TIMESTAMPTZ -> 1184;
      case INTERVAL -> 1186;
      case DECIMAL -> 1700;
      case UUID -> 2950;
    };
  }

  /**
   * Returns the type of a parameter that was declared with {@code oid}, where 0 means undeclared.
   */
  static Type getType(int oid) {
    if (oid == 0) {
      return Type.UNKNOWN;
    }
    if (oid == CHAR || oid == NAME || oid == BPCHAR) {
      return Type.TEXT;
    }
    for (TypeKind kind : TypeKind.values()) {
      if (getOid(kind) == oid) {
        return kind == TypeKind.DECIMAL ? Decimals.DEFAULT_TYPE : Type.of(kind);
      }
    }
    throw WharfException.format(
        SqlState.FEATURE_NOT_SUPPORTED,
        "parameters of the type with OID %d are not supported",
        oid);
  }

  /** Returns the length of a binary value, or -1 if it varies. */
  static int getSize(TypeKind kind) {
    return switch (kind) {
      case BOOLEAN -> 1;
      case SMALLINT -> 2;
      case INTEGER, REAL, DATE -> 4;
      case BIGINT, DOUBLE, TIME, TIMESTAMP, TIMESTAMPTZ -> 8;
      case INTERVAL, UUID -> 16;
      case UNKNOWN, DECIMAL, VARCHAR, TEXT, BYTEA -> -1;
    };
  }

  static int getModifier(Type type) {
    if (type.precision() == 0) {
      return -1;
    }
    return MODIFIER_OFFSET
        + (type.kind() == TypeKind.DECIMAL
            ? (type.precision() << 16) | type.scale()
            : type.precision());
  }
}
