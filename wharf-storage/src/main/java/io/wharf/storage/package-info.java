/** Object stores, and ranged reads of their objects. */
@NullMarked
package io.wharf.storage;

import org.jspecify.annotations.NullMarked;
