/** Sorting: the in-memory row sorter, the external merge sort and top-N. */
@NullMarked
package io.wharf.exec.sort;

import org.jspecify.annotations.NullMarked;
