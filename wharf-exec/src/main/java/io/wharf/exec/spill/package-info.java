/** What operators need to exceed memory: budgets, temporary files and hash partitioning. */
@NullMarked
package io.wharf.exec.spill;

import org.jspecify.annotations.NullMarked;
