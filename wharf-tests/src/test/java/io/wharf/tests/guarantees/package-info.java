/** Write races and failures with fixed interleavings, observed through the PostgreSQL protocol. */
package io.wharf.tests.guarantees;
