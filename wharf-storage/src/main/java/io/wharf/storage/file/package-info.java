/** The descriptors of a table's data files and of their deletion vectors. */
@NullMarked
package io.wharf.storage.file;

import org.jspecify.annotations.NullMarked;
