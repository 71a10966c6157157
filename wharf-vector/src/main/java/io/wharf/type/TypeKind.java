package io.wharf.type;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** SQL types without their modifiers, with PostgreSQL's names. */
public enum TypeKind {
  /** An untyped literal or parameter. It never reaches execution. */
  UNKNOWN("unknown", PhysicalType.BYTES),
  /** 0 or 1. */
  BOOLEAN("boolean", PhysicalType.LONG),
  SMALLINT("smallint", PhysicalType.LONG),
  INTEGER("integer", PhysicalType.LONG),
  BIGINT("bigint", PhysicalType.LONG),
  /** A double that is exactly a float. */
  REAL("real", PhysicalType.DOUBLE),
  DOUBLE("double precision", PhysicalType.DOUBLE),
  /** The unscaled value: LONG up to 18 digits, else INT128 in two's complement. */
  DECIMAL("numeric", PhysicalType.INT128),
  /** UTF-8, ordered by bytes. */
  VARCHAR("character varying", PhysicalType.BYTES),
  /** UTF-8, ordered by bytes. */
  TEXT("text", PhysicalType.BYTES),
  BYTEA("bytea", PhysicalType.BYTES),
  /** Days since 1970-01-01. */
  DATE("date", PhysicalType.LONG),
  /** Microseconds since midnight. */
  TIME("time without time zone", PhysicalType.LONG),
  /** Microseconds since 1970-01-01 00:00. */
  TIMESTAMP("timestamp without time zone", PhysicalType.LONG),
  /** Microseconds since 1970-01-01 00:00 UTC. */
  TIMESTAMPTZ("timestamp with time zone", PhysicalType.LONG),
  /** Months and days in the high word, microseconds in the low word: see {@link Intervals}. */
  INTERVAL("interval", PhysicalType.INT128),
  /** The first eight bytes in the high word, ordered as unsigned. */
  UUID("uuid", PhysicalType.INT128),

  /** Valid JSON, as it was written. */
  JSON("json", PhysicalType.BYTES),
  /** JSON in the form that PostgreSQL prints: with distinct, sorted keys and plain numbers. */
  JSONB("jsonb", PhysicalType.BYTES),
  // An array has one dimension and is held as its text output.
  BOOLEAN_ARRAY(BOOLEAN),
  SMALLINT_ARRAY(SMALLINT),
  INTEGER_ARRAY(INTEGER),
  BIGINT_ARRAY(BIGINT),
  REAL_ARRAY(REAL),
  DOUBLE_ARRAY(DOUBLE),
  DECIMAL_ARRAY(DECIMAL),
  VARCHAR_ARRAY(VARCHAR),
  TEXT_ARRAY(TEXT),
  BYTEA_ARRAY(BYTEA),
  DATE_ARRAY(DATE),
  TIME_ARRAY(TIME),
  TIMESTAMP_ARRAY(TIMESTAMP),
  TIMESTAMPTZ_ARRAY(TIMESTAMPTZ),
  INTERVAL_ARRAY(INTERVAL),
  UUID_ARRAY(UUID),
  JSON_ARRAY(JSON),
  JSONB_ARRAY(JSONB),

  /**
   * An inexact numeric within an optimized plan: see {@link DecimalFloat}. It is never bound,
   * returned or stored.
   */
  DECFLOAT("decfloat", PhysicalType.INT128);

  private final String sqlName;
  private final PhysicalType physicalType;
  private final @Nullable TypeKind elementKind;

  TypeKind(String sqlName, PhysicalType physicalType) {
    this.sqlName = sqlName;
    this.physicalType = physicalType;
    this.elementKind = null;
  }

  TypeKind(TypeKind elementKind) {
    this.sqlName = elementKind.sqlName + "[]";
    this.physicalType = PhysicalType.BYTES;
    this.elementKind = elementKind;
  }

  /** Returns the kinds that SQL statements and clients can see. */
  public static List<TypeKind> listVisibleKinds() {
    return Arrays.stream(values()).filter(kind -> kind != DECFLOAT).toList();
  }

  /** Returns null unless this is the kind of an array. */
  public @Nullable TypeKind getElementKind() {
    return elementKind;
  }

  public String getSqlName() {
    return sqlName;
  }

  PhysicalType getPhysicalType() {
    return physicalType;
  }
}
