package io.wharf.vector;

import org.jspecify.annotations.Nullable;

/** Values of {@link io.wharf.type.PhysicalType#DOUBLE}. */
public record DoubleColumn(double[] values, boolean @Nullable [] nulls) implements ColumnVector {}
