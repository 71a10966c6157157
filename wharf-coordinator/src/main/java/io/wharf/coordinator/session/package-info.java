/** Client sessions: statement dispatch, settings and transactions. */
@NullMarked
package io.wharf.coordinator.session;

import org.jspecify.annotations.NullMarked;
