/** The definitions and segments of materialized views, as coordinators exchange and store them. */
@NullMarked
package io.wharf.protocol.view;

import org.jspecify.annotations.NullMarked;
