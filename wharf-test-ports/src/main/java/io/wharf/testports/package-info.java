/** The reservation of TCP ports for the tests of all modules. The product does not use it. */
@NullMarked
package io.wharf.testports;

import org.jspecify.annotations.NullMarked;
