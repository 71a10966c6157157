package io.wharf.server.protocol;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Decimals;
import io.wharf.type.PostgresType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.Map;
import java.util.stream.Collectors;

/** The types of parameters that clients declare by OID. */
final class TypeOids {
  static final int OID = 26;
  static final int BPCHAR = 1042;

  private static final int INT2VECTOR = 22;
  private static final int OID_ARRAY = 1028;
  private static final int BPCHAR_ARRAY = 1014;
  private static final int CHAR = 18;
  private static final int NAME = 19;

  private static final Map<Integer, TypeKind> KINDS_BY_OID =
      TypeKind.listVisibleKinds().stream()
          .collect(Collectors.toMap(kind -> getOid(Type.of(kind)), kind -> kind));

  private TypeOids() {}

  static int getOid(Type type) {
    return type.variant() == Type.Variant.INT2VECTOR
        ? INT2VECTOR
        : type.equals(Type.OID_ARRAY) ? OID_ARRAY : PostgresType.of(type.kind()).oid();
  }

  /**
   * Returns the type of a parameter that was declared with {@code oid}, where 0 means undeclared.
   */
  static Type getType(int oid) {
    if (oid == OID_ARRAY) {
      return Type.OID_ARRAY;
    }
    if (oid == BPCHAR) {
      return Type.character(0);
    }
    if (oid == BPCHAR_ARRAY) {
      return Type.MIXED_CHARACTER.getListType();
    }
    TypeKind kind =
        switch (oid) {
          case 0 -> TypeKind.UNKNOWN;
          case OID -> TypeKind.BIGINT;
          case CHAR, NAME -> TypeKind.TEXT;
          default -> KINDS_BY_OID.get(oid);
        };
    if (kind == null) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "parameters of the type with OID %d are not supported",
          oid);
    }
    return kind == TypeKind.DECIMAL ? Decimals.DEFAULT_TYPE : Type.of(kind);
  }
}
