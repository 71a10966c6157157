package io.wharf.type;

/**
 * The in-memory representations. Kernels are written once for each of these, not for each SQL type.
 */
public enum PhysicalType {
  LONG,
  DOUBLE,
  INT128,
  BYTES
}
