/** Morsels, the units of parallel work, and their scheduling on a node's CPU slots. */
@NullMarked
package io.wharf.exec.morsel;

import org.jspecify.annotations.NullMarked;
