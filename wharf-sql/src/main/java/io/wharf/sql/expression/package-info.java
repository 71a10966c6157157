/**
 * Typed scalar expressions. They are immutable records, compared structurally and sent to workers.
 */
@NullMarked
package io.wharf.sql.expression;

import org.jspecify.annotations.NullMarked;
