/** Object stores, and the descriptors of the immutable objects that make up a table. */
@NullMarked
package io.wharf.storage;

import org.jspecify.annotations.NullMarked;
