package io.wharf.vector;

import org.jspecify.annotations.Nullable;

/** Values of {@link io.wharf.type.PhysicalType#INT128}. */
public record Int128Column(long[] high, long[] low, boolean @Nullable [] nulls)
    implements ColumnVector {}
