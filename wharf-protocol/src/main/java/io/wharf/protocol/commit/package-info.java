/** The requests with which coordinators commit and replicate the log. */
@NullMarked
package io.wharf.protocol.commit;

import org.jspecify.annotations.NullMarked;
