/** The requests that make a node rewrite, index, adopt or verify files. */
@NullMarked
package io.wharf.protocol.maintenance;

import org.jspecify.annotations.NullMarked;
