/** The requests that observe or control nodes and sessions. */
@NullMarked
package io.wharf.protocol.admin;

import org.jspecify.annotations.NullMarked;
